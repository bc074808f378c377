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
	// ErrDeleted is the ErrExpired of a request that was deleted, for as long as its tombstone lasts.
	ErrDeleted = fmt.Errorf("%w", ErrExpired)
	// ErrLost reports that every replica has answered, and none has a part of the request.
	ErrLost = errors.New("no replica has the request body")
	// ErrResultLost reports that a finished request is damaged on every replica. Its caller may not have been checked.
	ErrResultLost = errors.New("no replica has an intact copy of the request")
	// ErrKeyConflict reports that an idempotency key was reused with another request body.
	ErrKeyConflict = errors.New("idempotency key already used with a different request body")
	// ErrUnavailable reports that no majority answered. The operation may or may not have taken effect.
	ErrUnavailable = errors.New("no majority of replicas answered")
	// ErrNotSent is the ErrUnavailable of an operation that has had no effect, and will have none.
	ErrNotSent = fmt.Errorf("%w", ErrUnavailable)
)

// CausePool is the cause of a refusal by the scheduler that names no other.
const CausePool = "pool"

// CauseChoiceCount refuses a request with more choices than any server of its pool has slots. A retry cannot succeed.
const CauseChoiceCount = "choice_count"

// CauseNoSpareSlot refuses a low-priority request for lack of spare capacity. That is no sign of an overload.
const CauseNoSpareSlot = "no_spare_slot"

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

// WrapUnavailable marks a non-nil err as ErrUnavailable.
func WrapUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

// OutdatedRouteError reports that a submission stored nothing because its KeyRoute is outdated: the key has a request
// or a claim that the route does not account for, or a shard has a newer layout. It is an ErrUnavailable.
type OutdatedRouteError struct {
	// Layout is that of the shard that has rejected the route.
	Layout KeyLayout
}

func (*OutdatedRouteError) Error() string {
	return "the idempotency key belongs to another partition, which this process does not reach"
}

func (*OutdatedRouteError) Unwrap() error { return ErrUnavailable }

// WrapNotSent marks cause as ErrNotSent.
func WrapNotSent(cause error) error { return fmt.Errorf("%w: %w", ErrNotSent, cause) }
