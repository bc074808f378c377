package registration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
)

// relayInterval is the shortest time between two batches of one replica.
const relayInterval = 250 * time.Millisecond

// The errors of Relay.Submit.
var (
	ErrInvalid     = errors.New("invalid registration")
	ErrUnavailable = errors.New("the replica takes no registrations now")
)

// RelayOptions configures a Relay. All fields are required.
type RelayOptions struct {
	Table *Table
	// AllowsRegistration reports whether the pool of a model has opted in.
	AllowsRegistration func(model string) bool
	// CheckReady returns nil if the replica is connected to a majority of its partition.
	CheckReady func() error
	// ReachesAllPartitions reports whether the renewals that the other partitions receive can arrive.
	ReachesAllPartitions func() bool
	// Broadcast passes payload to HandleMessage on every other replica that is connected. It must not block.
	Broadcast func(payload []byte)
}

// Relay passes the leases that one replica receives to the tables of all. It is safe for concurrent use.
type Relay struct {
	options RelayOptions
	added   chan struct{}

	mutex   sync.Mutex
	pending []Lease
}

// NewRelay returns a Relay. The caller must call Run.
func NewRelay(options RelayOptions) *Relay {
	return &Relay{options: options, added: make(chan struct{}, 1)}
}

// Submit takes all of a sidecar's leases or none. It does not wait for their delivery, which the next renewal repeats.
func (relay *Relay) Submit(leases []Lease) error {
	if len(leases) == 0 || len(leases) > maxBatchSize {
		return fmt.Errorf("%w: found %d leases, expected 1 to %d", ErrInvalid, len(leases), maxBatchSize)
	}
	for index := range leases {
		if err := relay.checkLease(&leases[index]); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	if err := relay.options.CheckReady(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if len(relay.pending) >= maxLeaseCount {
		return fmt.Errorf("%w: %d leases are waiting", ErrUnavailable, len(relay.pending))
	}
	relay.pending = append(relay.pending, leases...)
	wakeup.Send(relay.added)
	return nil
}

func (relay *Relay) checkLease(lease *Lease) error {
	if !relay.options.AllowsRegistration(lease.Model) {
		return fmt.Errorf("model=%.100q, expected a pool with the source {registration: true}", lease.Model)
	}
	if err := lease.Normalize(); err != nil {
		return err
	}
	if relay.options.Table.isFull(*lease) {
		return fmt.Errorf("the cluster has its limit of %d leases", maxLeaseCount)
	}
	return nil
}

// Run delivers the submitted leases until ctx ends.
func (relay *Relay) Run(ctx context.Context) {
	for {
		select {
		case <-relay.added:
		case <-ctx.Done():
			return
		}
		relay.mutex.Lock()
		pending := relay.pending
		relay.pending = nil
		relay.mutex.Unlock()
		for batch := range slices.Chunk(pending, maxBatchSize) {
			payload, _ := json.Marshal(batch) // A Lease always has an encoding.
			relay.options.Broadcast(payload)
			relay.applyLeases(batch)
		}
		timing.Sleep(ctx, relayInterval)
	}
}

// HandleMessage receives the Broadcast of another replica.
func (relay *Relay) HandleMessage(_ string, payload []byte) {
	var leases []Lease
	if json.Unmarshal(payload, &leases) == nil {
		relay.applyLeases(leases)
	}
}

func (relay *Relay) applyLeases(leases []Lease) {
	relay.options.Table.ApplyLeases(time.Now(), leases, relay.options.ReachesAllPartitions())
}
