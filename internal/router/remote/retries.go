package remote

import (
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/executor"
)

const (
	minRetryDelay = time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// retries paces the tries of one operation, for executor.OperationTimeout.
type retries struct {
	delays   *timing.Backoff
	deadline time.Time
}

func newRetries() retries {
	return retries{timing.NewBackoff(minRetryDelay, maxRetryDelay), time.Now().Add(executor.OperationTimeout)}
}

func (retries *retries) getNextDelay() (delay time.Duration, hasTime bool) {
	return retries.delays.NextBackOff(), time.Now().Before(retries.deadline)
}
