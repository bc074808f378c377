package cell

import (
	"errors"
	"net"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/scheduler"
)

// retryDelay follows a request's repeated failure. When many servers fail at once, it
// lets other requests' reports eject them before this one uses up its attempts.
const retryDelay = 50 * time.Millisecond

type delayedRetry struct {
	id      scheduler.JobID
	dueTime time.Time
}

func (cell *cell) requeueDueRetries() {
	for len(cell.delayedRetries) > 0 && !cell.now.Before(cell.delayedRetries[0].dueTime) {
		cell.scheduler.Requeue(cell.delayedRetries[0].id, request.StopReason_SERVER_FAILED, cell.now)
		cell.delayedRetries = cell.delayedRetries[1:]
	}
}

// findRetryServer returns a generating server for a job that has failed and was granted a server
// without recent tokens. It returns nil to keep the grant. A busy cell has no untested servers.
func (cell *cell) findRetryServer(job *job) *server {
	if !job.ticket.HasFailed || job.server.isGenerating(cell.now) || cell.scheduler.GetLoad() >= scheduler.SpareLoad {
		return nil
	}
	var best *server
	bestFreeCount := 0
	// Only the scheduler knows which slots are still being released.
	for _, usage := range cell.scheduler.GetStatus().Servers {
		if server := cell.servers[usage.Name]; usage.FreeCount > bestFreeCount && server.isServing() && server.isGenerating(cell.now) {
			best, bestFreeCount = server, usage.FreeCount
		}
	}
	return best
}

// relocateUnstartedJobs preempts the jobs without a token on server if checkError shows that it accepts no
// connection. Their own timeouts grow with each failure, and could outlast max_wait.
func (cell *cell) relocateUnstartedJobs(server *server, checkError error) {
	var networkError *net.OpError
	if !errors.As(checkError, &networkError) || networkError.Op != "dial" {
		return
	}
	for _, job := range cell.jobs {
		if job.server == server && job.ticket.TokenCount == 0 && job.ticket.Continuable {
			cell.addDecision(job, &Decision{Action: Decision_PREEMPT})
		}
	}
}
