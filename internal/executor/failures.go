package executor

import (
	"fmt"
	"net/http"
	"time"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// abortError is the cause of a job's cancellation that becomes its terminal result.
type abortError struct{ failure *request.Failure }

func (err *abortError) Error() string { return err.failure.Message }

func newCancelledFailure() *request.Failure {
	return &request.Failure{HttpStatus: http.StatusConflict, Type: openai.TypeInvalidRequest, Code: "cancelled", Message: "The request was cancelled."}
}

func newAbandonedFailure(gracePeriod time.Duration) *request.Failure {
	failure := newCancelledFailure()
	failure.Message = fmt.Sprintf("The request was cancelled because it has no Idempotency-Key and no client read it for %s.", gracePeriod)
	return failure
}

func newServerFailure(status uint32, code, message string) *request.Failure {
	return &request.Failure{HttpStatus: status, Type: openai.TypeServer, Code: code, Message: message}
}

func newStartTimeoutFailure(model string, maxWait time.Duration) *request.Failure {
	return newServerFailure(http.StatusGatewayTimeout, "start_timeout",
		fmt.Sprintf("No server of model %q could start the request within max_wait=%s.", model, maxWait))
}

func newUnresponsiveFailure(model string, cause error) *request.Failure {
	return newServerFailure(http.StatusGatewayTimeout, "start_timeout", fmt.Sprintf("No server of model %q started the request: %v.", model, cause))
}

func newServerLostFailure(summary *request.Summary, cause error) *request.Failure {
	return newServerFailure(http.StatusBadGateway, "server_lost",
		fmt.Sprintf("The generation on server %s was interrupted and cannot be continued: %v.", summary.GetLastAttempt().Server, cause))
}

func newAttemptLimitFailure(summary *request.Summary, cause error) *request.Failure {
	return newServerFailure(http.StatusBadGateway, "attempts_exhausted",
		fmt.Sprintf("The generation failed %d times, last on server %s: %v.", summary.FailureCount, summary.GetLastAttempt().Server, cause))
}

func newUnknownModelFailure(model string) *request.Failure {
	return newServerFailure(http.StatusBadGateway, "model_removed", fmt.Sprintf("Model %q is no longer configured.", model))
}
