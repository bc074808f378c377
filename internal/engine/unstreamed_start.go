package engine

import (
	"context"
	"net/http"
	"sync"
	"time"

	"lengthwise/internal/engine/httpstream"
)

// refusalTimeout is the time within which a server refuses a request that it will not run.
const refusalTimeout = 200 * time.Millisecond

// sendRequest returns once the response's header has arrived. Nothing shows the first token of an unstreamed response,
// so such a request counts as started, with one withheld token, once the server has had it for refusalTimeout. A refused
// one keeps its start deadline.
func (stream *stream) sendRequest(ctx context.Context, httpRequest httpstream.Request) (*httpstream.Response, error) {
	if !stream.plan.omitsStream {
		return stream.pool.client.Send(ctx, stream.attempt.Server, httpRequest)
	}
	var start sync.Once
	reportStart := func() { start.Do(func() { stream.sink.SetWithheldTokenCount(1) }) }
	timer, waitForLeader := time.AfterFunc(time.Hour, reportStart), httpRequest.WaitBeforeWrite
	timer.Stop()
	httpRequest.WaitBeforeWrite = func(ctx context.Context) {
		if timer.Stop(); waitForLeader != nil {
			waitForLeader(ctx)
		}
		timer.Reset(refusalTimeout)
	}
	response, err := stream.pool.client.Send(ctx, stream.attempt.Server, httpRequest)
	if timer.Stop(); err == nil && response.Status == http.StatusOK {
		reportStart()
	}
	start.Do(func() {}) // This waits for a running call, because the sink's calls are sequential.
	return response, err
}
