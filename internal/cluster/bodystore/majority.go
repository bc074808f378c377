package bodystore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lengthwise/internal/base/stack"
	"lengthwise/internal/base/timing"
)

const (
	// stragglerTimeout bounds the memory held for replicas that are slower than the majority. Their repair fetches the rest.
	stragglerTimeout = time.Second
	// hedgeDelay is how long a call that only needs a majority waits for the preferred voters alone.
	hedgeDelay = 2 * time.Millisecond
)

// audience tells which voters a call reaches if none fails.
type audience int

const (
	allVoters audience = iota
	// preferredVoters are this replica and those that formed the last majority. The others follow after hedgeDelay.
	preferredVoters
)

// runOnMajority repeats run for each voter until it has succeeded for a majority, both of the voters and of those
// that remain after the pending removals. Calls that are running then get stragglerTimeout.
func (store *Store) runOnMajority(
	ctx context.Context, timeout time.Duration, selected audience, run func(ctx context.Context, voter string) error,
) error {
	ctx, stopRetries := context.WithTimeout(ctx, timeout)
	defer stopRetries()
	voters, remaining := store.options.Cluster.GetVoters(), store.options.Cluster.GetRemainingVoters()
	var confirmed, called, deferred []string
	callContext, stopCalls := context.WithCancel(store.ctx)
	defer func() {
		if len(confirmed) == len(called) {
			stopCalls()
		} else {
			time.AfterFunc(stragglerTimeout, stopCalls)
		}
	}()
	successes, failures := make(chan string, len(voters)), make(chan error, 1)
	startCall := func(voter string) {
		called = append(called, voter)
		go func() {
			stack.Grow()
			if repeatUntilSuccess(ctx, failures, func() error { return run(callContext, voter) }) {
				successes <- voter
			}
		}()
	}
	preferred := store.lastMajority.Load()
	for _, voter := range voters {
		if selected == allVoters || preferred == nil || voter == store.options.Transport.GetName() ||
			slices.Contains(*preferred, voter) {
			startCall(voter)
		} else {
			deferred = append(deferred, voter)
		}
	}
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	var lastError error
	for remainingCount := 0; 2*len(confirmed) <= len(voters) || 2*remainingCount <= len(remaining); {
		select {
		case voter := <-successes:
			if confirmed = append(confirmed, voter); slices.Contains(remaining, voter) {
				remainingCount++
			}
		case <-hedge.C:
			for _, voter := range deferred {
				startCall(voter)
			}
		case lastError = <-failures:
		case <-ctx.Done():
			return fmt.Errorf("%d of %d replicas confirmed: %w", len(confirmed), len(voters), errors.Join(context.Cause(ctx), lastError))
		}
	}
	store.lastMajority.Store(&confirmed)
	return nil
}

// repeatUntilSuccess returns false if ctx ends first. It offers each error to failures.
func repeatUntilSuccess(ctx context.Context, failures chan<- error, run func() error) bool {
	err := run()
	for err != nil && timing.Sleep(ctx, retryInterval) {
		select {
		case failures <- err:
		default:
		}
		err = run()
	}
	return err == nil
}
