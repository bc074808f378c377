package executor

import (
	"context"
	"fmt"
	"net/http"
)

// loadBody reads the body of an inherited request, or aborts the job.
func (job *job) loadBody() {
	ctx, cancel := context.WithTimeout(job.ctx, restartGracePeriod)
	defer cancel()
	var err error
	if job.body, err = job.leader.service.options.Bodies.Load(ctx, job.view.Spec); err != nil {
		job.abort(newServerFailure(http.StatusBadGateway, "prompt_lost", fmt.Sprintf("The request cannot be continued: %v.", err)))
	}
	job.attachBody()
}

// attachBody completes the spec of job.view.
func (job *job) attachBody() {
	if len(job.view.Spec.BodyChunks) > 0 {
		job.view.Summary = job.view.WithSpec(job.view.Spec.WithBody(job.body))
	}
}
