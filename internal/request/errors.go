package request

import (
	"errors"
	"fmt"
	"time"
)

var (
	// ErrNotFound reports that the caller has no request with the given ID.
	ErrNotFound = errors.New("request not found")
	// ErrExpired reports that the request's result has expired or was deleted.
	ErrExpired = errors.New("request result expired or deleted")
	// ErrLost reports that every replica has answered, and none has a part of the request.
	ErrLost = errors.New("no replica has the request body")
	// ErrResultLost reports that a finished request is damaged on every replica. Its caller may not have been checked.
	ErrResultLost = errors.New("no replica has an intact copy of the request")
	// ErrKeyConflict reports that an idempotency key was reused with another request body.
	ErrKeyConflict = errors.New("idempotency key already used with a different request body")
	// ErrUnavailable reports that no majority answered. The operation may or may not have taken effect.
	ErrUnavailable = errors.New("no majority of replicas answered")
)

// CausePool is the cause of a refusal by the scheduler that names no other.
const CausePool = "pool"

// CauseChoiceCount refuses a request with more choices than any server of its pool has slots. A retry cannot succeed.
const CauseChoiceCount = "choice_count"

// CausePanic refuses a request on which its cell has panicked.
const CausePanic = "panic"

// RefusedError reports that admission refused a request: nothing was stored and nothing will run.
type RefusedError struct {
	// Cause is a metric label, so it has few distinct values. Empty means CausePool.
	Cause      string
	Reason     string
	RetryAfter time.Duration
}

func (err *RefusedError) Error() string {
	return fmt.Sprintf("request refused: %s; retry after %s", err.Reason, err.RetryAfter)
}
