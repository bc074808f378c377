package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	// statusClientClosedRequest is the observed status of a call that ended before any response.
	statusClientClosedRequest = 499
	defaultRetryAfter         = time.Second
)

func newError(status int, code, format string, arguments ...any) *openai.Error {
	errorType := openai.TypeInvalidRequest
	switch {
	case status == http.StatusUnauthorized:
		errorType = openai.TypeAuthentication
	case status == http.StatusTooManyRequests:
		errorType = openai.TypeRateLimit
	case status >= http.StatusInternalServerError:
		errorType = openai.TypeServer
	}
	return &openai.Error{Status: status, Type: errorType, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// newCapacityError refuses a call for lack of a local resource. A 429 claims that
// nothing is stored, which without a lookup holds only for a new request with no key.
func (call *call) newCapacityError(code, format string, arguments ...any) *openai.Error {
	status := http.StatusServiceUnavailable
	if call.request.Method == http.MethodPost && call.request.PathValue("id") == "" && call.request.Header.Get(idempotencyKeyHeader) == "" {
		status = http.StatusTooManyRequests
	}
	call.observation.RefusalCause = code
	return newError(status, code, format, arguments...)
}

func (call *call) writeError(err error) error {
	apiError := call.convertError(err)
	if apiError == nil {
		return errAborted
	}
	if apiError.Status == http.StatusTooManyRequests || apiError.Status == http.StatusServiceUnavailable {
		retryAfter := defaultRetryAfter
		if refusal, ok := errors.AsType[*request.RefusedError](err); ok && refusal.RetryAfter > 0 {
			retryAfter = refusal.RetryAfter
		}
		seconds, milliseconds := roundRetryAfter(retryAfter)
		call.writer.Header().Set("Retry-After", strconv.FormatInt(seconds, 10))
		call.writer.Header().Set("Retry-After-Ms", strconv.FormatInt(milliseconds, 10))
	}
	call.observation.ErrorCode = apiError.Code
	if call.observation.RefusalCause != "" && call.observation.Model == "" { // The body was not parsed.
		call.observation.Model = call.server.getSoleModel()
	}
	return call.writeJSON(apiError.Status, call.protocol.EncodeError(apiError))
}

func roundRetryAfter(retryAfter time.Duration) (seconds, milliseconds int64) {
	return int64((retryAfter + time.Second - 1) / time.Second), max(retryAfter.Milliseconds(), 1)
}

// getSoleModel returns "" if there are several models.
func (server *Server) getSoleModel() string {
	if models := server.options.GetModels(); len(models) == 1 {
		return models[0]
	}
	return ""
}

func newRefusalError(refusal *request.RefusedError) *openai.Error {
	return newError(http.StatusTooManyRequests, "overloaded",
		"The request was refused and nothing was stored: %s.", refusal.Reason)
}

// convertError returns nil if err only reports that the client has disconnected.
func (call *call) convertError(err error) *openai.Error {
	if apiError, ok := errors.AsType[*openai.Error](err); ok {
		return apiError
	}
	if refusal, ok := errors.AsType[*request.RefusedError](err); ok {
		if refusal.Cause == request.CauseChoiceCount {
			return newError(http.StatusBadRequest, "too_many_choices", "The request cannot run: %s.", refusal.Reason)
		}
		if refusal.Cause == request.CausePanic {
			return call.newTerminalError(openai.NewInternalFailure())
		}
		call.observation.RefusalCause = cmp.Or(refusal.Cause, request.CausePool)
		return newRefusalError(refusal)
	}
	switch {
	case errors.Is(err, request.ErrNotFound):
		return newError(http.StatusNotFound, "request_not_found", "This caller has no request with the given ID.")
	case errors.Is(err, request.ErrExpired):
		return newError(http.StatusGone, "result_expired", "The request's result has expired or was deleted. It will not run again.")
	case call.request.Method == http.MethodDelete && (errors.Is(err, request.ErrLost) || errors.Is(err, request.ErrResultLost)):
		// Clients and proxies take the 410 of a deletion to mean that the text is gone.
		return newError(http.StatusServiceUnavailable, "unavailable", "The stored request is unreadable, and was not deleted.")
	case errors.Is(err, request.ErrLost) && !errors.Is(err, request.ErrUnavailable):
		return newError(http.StatusGone, "result_lost",
			"No replica has the stored request's input or parameters. It will not run again; send it with a new key.")
	case errors.Is(err, request.ErrResultLost):
		return newError(http.StatusGone, "result_lost",
			"No replica has an intact copy of the request. To run it again, send it with a new key.")
	case errors.Is(err, request.ErrKeyConflict):
		return newError(http.StatusUnprocessableEntity, "idempotency_key_conflict",
			"The Idempotency-Key was already used with a different request body.")
	case call.request.Context().Err() != nil:
		return nil
	case !errors.Is(err, request.ErrUnavailable):
		call.server.options.Logger.Warn("backend call failed", "route", call.observation.Route, "error", err)
	}
	return newError(http.StatusServiceUnavailable, "unavailable", "No majority of replicas answered. "+
		"Retry on any replica, with the same Idempotency-Key, or with X-Request-Id as the key if it is present.")
}

// newTerminalError reports a failed request to a non-streaming call. An SDK retry
// would repeat the stored failure or, without a key, start a second generation.
func (call *call) newTerminalError(failure *request.Failure) *openai.Error {
	call.writer.Header().Set("X-Should-Retry", "false")
	apiError := openai.ConvertFailure(failure)
	isReserved := apiError.Status == http.StatusTooManyRequests || apiError.Status == http.StatusServiceUnavailable
	if isReserved || apiError.Status < http.StatusBadRequest {
		apiError.Status = http.StatusBadGateway
	}
	return apiError
}
