package engine

import (
	"errors"
	"fmt"
	"net/http"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

var (
	// errContextExceeded and errContinuationRejected mark a 4xx for a request that the server took without a prefix.
	errContextExceeded      = errors.New("the continuation exceeds the context")
	errContinuationRejected = errors.New("the continuation was rejected")
)

// Outcome tells how an attempt ended.
type Outcome struct {
	// Reason is FINISHED, PREEMPTED, SERVER_FAILED or SERVER_BUSY.
	Reason request.StopReason
	// Result is the request's terminal result, a success or a failure, if Reason is FINISHED.
	Result *request.Result
	// FinalOutput holds the withheld events of a finished reply, and FinalTokenCount their
	// tokens. No attempt can continue after them, so they must commit together with Result.
	FinalOutput     request.Output
	FinalTokenCount int
	// Err describes SERVER_FAILED and SERVER_BUSY. It may quote the server's error message.
	Err error
	// Unreached marks an attempt whose request was never sent.
	Unreached bool
	// IsRejected marks a Result that is this server's refusal of the request, which another server may not share.
	// IsMisconfigured is set too if the refusal concerns the gateway's key or path.
	IsRejected, IsMisconfigured bool
	// CannotContinue marks a SERVER_FAILED attempt on a server that does not continue replies as its profile says.
	CannotContinue bool
	// Interrupted marks an attempt that the gateway ended before the server did, so its slot may be freed late.
	Interrupted bool
	// IsContextFull marks a Result that ends with "length" because of this server's context, which another may exceed.
	IsContextFull bool
	// PromptTokenCount is the size of the client's prompt by the server's count, or 0 if it reported none.
	PromptTokenCount uint32
	// TokenLimit is what the attempt has shown of a server with profile.Profile.HidesTokenLimit.
	TokenLimit profile.TokenLimitBound
}

// classifyError maps a connection error, an error response or an error frame to an outcome.
// An error after output is never the request's fault: vLLM labels any exception in a stream 400.
func (pool *Pool) classifyError(attempt *Attempt, cause error, isAfterOutput bool) Outcome {
	serverError, isServerError := errors.AsType[*openai.Error](cause)
	if !isServerError {
		return newFailedOutcome(cause)
	}
	err := fmt.Errorf("status %d: %w", serverError.Status, serverError)
	switch status := serverError.Status; {
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return Outcome{Reason: request.StopReason_SERVER_BUSY, Err: err}
	case status == http.StatusUnauthorized, status == http.StatusForbidden: // The message may quote the key.
		return newRejectedOutcome(newGatewayFailure("upstream_authentication_failed",
			"The generation server refused the gateway's credentials with status %d.", status), true)
	case isAfterOutput, status/100 != 4, status == http.StatusRequestTimeout:
		return newFailedOutcome(err)
	case status == http.StatusNotFound, status == http.StatusMethodNotAllowed:
		return newRejectedOutcome(serverError.BuildFailure(), true)
	case len(listTexts(attempt.Output)) == 0:
		if adapter.IsContextError(serverError) { // Clients shorten a conversation when they see this code.
			serverError.Code = openai.CodeContextExceeded
		}
		return newRejectedOutcome(serverError.BuildFailure(), false)
	case adapter.IsContextError(serverError):
		return newFailedOutcome(fmt.Errorf("%w: %w", errContextExceeded, err))
	default:
		return newFailedOutcome(fmt.Errorf("%w: %w", errContinuationRejected, err))
	}
}

func newRejectedOutcome(failure *request.Failure, isMisconfigured bool) Outcome {
	outcome := newFinishedOutcome(&request.Result{Failure: failure})
	outcome.IsRejected, outcome.IsMisconfigured = true, isMisconfigured
	return outcome
}

func newFinishedOutcome(result *request.Result) Outcome {
	return Outcome{Reason: request.StopReason_FINISHED, Result: result}
}

func newFailedOutcome(err error) Outcome {
	return Outcome{Reason: request.StopReason_SERVER_FAILED, Err: err, Unreached: errors.Is(err, httpstream.ErrUnreached)}
}

func newGatewayErrorOutcome(code, format string, arguments ...any) Outcome {
	return newFinishedOutcome(&request.Result{Failure: newGatewayFailure(code, format, arguments...)})
}

func newGatewayFailure(code, format string, arguments ...any) *request.Failure {
	message := fmt.Sprintf(format, arguments...)
	return &request.Failure{HttpStatus: http.StatusBadGateway, Type: openai.TypeServer, Code: code, Message: message}
}
