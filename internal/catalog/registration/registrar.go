package registration

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
)

const (
	// callTimeout bounds the wait for one replica, and releaseTimeout the delay of a sidecar's exit.
	callTimeout    = 2 * time.Second
	releaseTimeout = 3 * time.Second
	// firstRetryDelay doubles up to RenewalInterval.
	firstRetryDelay = 500 * time.Millisecond
)

// SendFunc passes leases to the Relay of one replica.
type SendFunc func(ctx context.Context, leases []Lease) error

// Registrar holds the leases of the sidecars of one process. All fields are required.
type Registrar struct {
	Leases   []Lease
	Replicas []SendFunc
	Logger   *slog.Logger
}

// Run renews the leases until ctx ends, and then releases them.
func (registrar Registrar) Run(ctx context.Context) {
	var batches sync.WaitGroup
	for batch := range slices.Chunk(registrar.Leases, maxBatchSize) {
		batches.Go(func() {
			registrar.renewLeases(ctx, batch)
			registrar.releaseLeases(context.WithoutCancel(ctx), batch)
		})
	}
	batches.Wait()
}

// renewLeases logs the first success after the start or a failure, and a lasting failure once per renewal.
func (registrar Registrar) renewLeases(ctx context.Context, leases []Lease) {
	retryDelays, hasFailed := timing.NewBackoff(firstRetryDelay, RenewalInterval), false
	for isFirst := true; ; isFirst = false {
		err := registrar.sendLeases(ctx, leases)
		delay := RenewalInterval - rand.N(RenewalInterval/10) // Sidecars that start together drift apart.
		switch {
		case ctx.Err() != nil:
		case err != nil:
			if delay = retryDelays.NextBackOff(); !hasFailed || delay >= RenewalInterval/2 {
				registrar.Logger.Error("cannot register", "pool", leases[0].Model, "error", err)
			}
		case isFirst || hasFailed:
			retryDelays.Reset()
			registrar.Logger.Info("registered", "pool", leases[0].Model, "url", leases[0].URL)
		}
		if hasFailed = err != nil; !timing.Sleep(ctx, delay) {
			return
		}
	}
}

func (registrar Registrar) releaseLeases(ctx context.Context, leases []Lease) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	released := slices.Clone(leases)
	for index := range released {
		released[index].IsReleased = true
	}
	if err := registrar.sendLeases(ctx, released); err != nil {
		registrar.Logger.Warn("cannot release the registration, which will expire", "error", err)
	}
}

// sendLeases tries the replicas in a random order, so that one which fails to relay does not get every renewal.
func (registrar Registrar) sendLeases(ctx context.Context, leases []Lease) (failures error) {
	for _, index := range rand.Perm(len(registrar.Replicas)) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := registrar.Replicas[index](callContext, leases)
		if cancel(); err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
