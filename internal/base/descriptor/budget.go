// Package descriptor divides a process's file descriptors, so that connections
// never take those that the databases, peers and health checks need.
package descriptor

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"
)

const (
	// maxLimit replaces an infinite or unknown RLIMIT_NOFILE.
	maxLimit = 1 << 20
	// minReservedCount covers the databases, peers and listeners under a small limit.
	minReservedCount = 512
	// MaxClientLimit bounds the memory of the clients under a large limit.
	MaxClientLimit = 50_000
)

// Budget shares descriptors between client connections and running generations. An eighth of
// the limit is reserved, and a sixteenth is for idle server connections. It is safe for concurrent use.
type Budget struct {
	limit       int
	sharedCount int64
	semaphore   *semaphore.Weighted
	usedCount   atomic.Int64
}

// NewBudget divides limit descriptors. A limit of 0 selects the process's RLIMIT_NOFILE.
func NewBudget(limit int) *Budget {
	if limit == 0 {
		limit = readProcessLimit()
	}
	reservedCount := max(limit/8, min(minReservedCount, limit/2))
	sharedCount := int64(limit - reservedCount - limit/16)
	return &Budget{limit: limit, sharedCount: sharedCount, semaphore: semaphore.NewWeighted(sharedCount)}
}

// readProcessLimit returns the soft limit, which the Go runtime has raised to the hard limit.
func readProcessLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxLimit
	}
	return int(min(limit.Cur, maxLimit))
}

// GetClientLimit returns the default limit of client connections.
func (budget *Budget) GetClientLimit() int {
	return min(budget.limit*9/16, int(budget.sharedCount)*7/10, MaxClientLimit)
}

// GetRefusalLimit returns the number of connections outside the budget that may receive an error response.
func (budget *Budget) GetRefusalLimit() int { return min(budget.limit/16, 256) }

// GetAdminLimit returns the limit of admin API connections.
func (budget *Budget) GetAdminLimit() int { return budget.limit / 32 }

// GetIdleLimit returns the limit of idle server connections, over all pools.
func (budget *Budget) GetIdleLimit() int { return min(budget.limit/16, 8192) }

// GetDatabaseLimit returns the limit of open files of one database.
func (budget *Budget) GetDatabaseLimit() int { return min(budget.limit/32, 1000) }

// IsNearlyExhausted reports whether the remaining descriptors must be kept for accepted requests.
func (budget *Budget) IsNearlyExhausted() bool {
	return budget.usedCount.Load() >= budget.sharedCount-budget.sharedCount/16
}

// TryAcquire takes a descriptor for a new client connection, unless the budget is nearly exhausted.
func (budget *Budget) TryAcquire() bool {
	isAcquired := !budget.IsNearlyExhausted() && budget.semaphore.TryAcquire(1)
	if isAcquired {
		budget.usedCount.Add(1)
	}
	return isAcquired
}

// Acquire takes a descriptor for an accepted request. It blocks until one is free or ctx ends.
func (budget *Budget) Acquire(ctx context.Context) error {
	err := budget.semaphore.Acquire(ctx, 1)
	if err == nil {
		budget.usedCount.Add(1)
	}
	return err
}

// Release returns one acquired descriptor.
func (budget *Budget) Release() {
	budget.usedCount.Add(-1)
	budget.semaphore.Release(1)
}

// IsExhaustionError reports whether err means that this process or machine has no free descriptor.
func IsExhaustionError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
