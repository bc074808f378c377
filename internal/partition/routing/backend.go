// Package routing serves the client operations of a cluster with several partitions, in a replica or a front end.
//
// An ID names its partition. A new request goes to the partition that package selection chooses. Its idempotency key
// has a home, which stores either the request or a claim that names the request's partition, so that all copies of a
// call meet there. See journal/key-routing.md for the protocol and the argument for its safety.
package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/executor"
	"lengthwise/internal/partition"
	"lengthwise/internal/partition/selection"
	"lengthwise/internal/request"
)

const (
	// maxViewDelay exceeds the time in which a change reaches the view of a process that reaches the partitions.
	maxViewDelay      = 1500 * time.Millisecond
	viewCheckInterval = 50 * time.Millisecond
)

var errNoServer = errors.New("no reachable partition has an active generation server")

// Partition is the backend of one partition. Its methods are those of api.Backend and router.Router.
type Partition interface {
	GetShardCount() int
	RunCommand(ctx context.Context, command *executor.Command) (*executor.Reply, error)
	SubmitAccept(ctx context.Context, accept *request.Accept) (request.ID, error)
	IsDigestUnused(ctx context.Context, digest request.KeyDigest) (bool, error)
	Forward(ctx context.Context, call *request.ForwardedCall) (*request.ForwardedResult, error)

	AttachRetry(ctx context.Context, spec *request.Spec) (request.ID, bool)
	EndDelivery(id request.ID, isDelivered bool)
	GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error)
	CheckStored(ctx context.Context, caller string, id request.ID) error
	Subscribe(ctx context.Context, caller string, id request.ID) (request.Subscription, error)
	Get(ctx context.Context, caller string, id request.ID) (request.View, error)
	RecordPoll(ctx context.Context, summary *request.Summary)
	Cancel(ctx context.Context, caller string, id request.ID) error
	Release(ctx context.Context, caller string, id request.ID) error
	Delete(ctx context.Context, caller string, id request.ID) error

	NewObjectID(ctx context.Context, caller string) (request.ID, error)
	WriteObjects(ctx context.Context, transaction *request.ObjectTransaction) error
	QueryObjects(ctx context.Context, query *request.ObjectQuery) (*request.ObjectPage, error)
}

// Options configures a Backend.
type Options struct {
	// GetView returns the same pointer until the view changes.
	GetView func() *partition.View
	// GetRemote returns the backend of another partition, also of one that it cannot reach.
	GetRemote func(number uint8) Partition
	// Local is the backend of a replica's own partition, whose number GetLocalNumber returns once it has one.
	// Both are nil in a front end.
	Local          Partition
	GetLocalNumber func() (uint8, bool)
}

// Backend implements api.Backend and executor.Partitions. It starts no goroutine that outlives a call.
type Backend struct {
	options  Options
	layouts  layoutTracker
	prefixes selection.Prefixes
	counters counters
}

// New returns the backend for the partitions of options.GetView.
func New(options Options) *Backend {
	if options.GetLocalNumber == nil {
		options.GetLocalNumber = func() (uint8, bool) { return 0, false }
	}
	backend := &Backend{options: options, layouts: layoutTracker{getView: options.GetView}}
	backend.layouts.current.Store(&snapshot{})
	return backend
}

func (backend *Backend) getPartition(number uint8) Partition {
	if local, hasNumber := backend.options.GetLocalNumber(); hasNumber && number == local {
		return backend.options.Local
	}
	return backend.options.GetRemote(number)
}

// findOwner returns the partition that id names.
func (backend *Backend) findOwner(ctx context.Context, id request.ID) (Partition, error) {
	number := id.Partition()
	isMember := func(current *snapshot) bool { return current.layout.GetState(number) != request.MemberUnknown }
	current := backend.waitForSnapshot(ctx, isMember)
	if !isMember(current) {
		if err := backend.confirmMembers(ctx, current); err != nil {
			return nil, err
		}
		if current = backend.layouts.getSnapshot(""); !isMember(current) {
			return nil, request.ErrNotFound
		}
	}
	switch {
	case !current.layout.HasLeft(number):
		return backend.getPartition(number), nil
	case current.layout.GetState(number) == request.MemberLost,
		int(number) < len(current.Partitions) && current.Partitions[number].State == partition.Fenced:
		return nil, request.ErrResultLost
	default:
		return nil, request.ErrExpired
	}
}

// waitForSnapshot returns the first snapshot that satisfies isSufficient, or the one after maxViewDelay.
func (backend *Backend) waitForSnapshot(ctx context.Context, isSufficient func(*snapshot) bool) *snapshot {
	for delay := time.Duration(0); ; delay += viewCheckInterval {
		current := backend.layouts.getSnapshot("")
		if isSufficient(current) || delay >= maxViewDelay || !timing.Sleep(ctx, viewCheckInterval) {
			return current
		}
	}
}

// confirmMembers returns nil once the key layout has every partition that can have stored a request maxViewDelay ago.
// It reads the layout of a shard in a partition whose configuration names no partition without a number.
func (backend *Backend) confirmMembers(ctx context.Context, current *snapshot) error {
	isUnnumbered := func(name string) bool {
		_, exists := current.Layout.FindName(name)
		return !exists
	}
	for _, status := range current.Partitions {
		if status.IsReachable && !status.HasLeft() && !slices.ContainsFunc(status.Summary.ConfiguredNames, isUnnumbered) {
			if _, err := backend.readKey(ctx, status.Number, request.KeyDigest{}, current.layout); !isOutdatedRoute(err) {
				return err
			}
			return nil
		}
	}
	return fmt.Errorf("the ID names no known partition, but one may be joining: %w", request.ErrUnavailable)
}

// GetKeptBody implements api.Backend.
func (backend *Backend) GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error) {
	owner, err := backend.findOwner(ctx, id)
	if err != nil {
		return nil, err
	}
	return owner.GetKeptBody(ctx, caller, id)
}

// CheckStored implements api.Backend.
func (backend *Backend) CheckStored(ctx context.Context, caller string, id request.ID) error {
	owner, err := backend.findOwner(ctx, id)
	if err != nil {
		return err
	}
	return owner.CheckStored(ctx, caller, id)
}

// Subscribe implements api.Backend.
func (backend *Backend) Subscribe(ctx context.Context, caller string, id request.ID) (request.Subscription, error) {
	owner, err := backend.findOwner(ctx, id)
	if err != nil {
		return nil, err
	}
	return owner.Subscribe(ctx, caller, id)
}

// Get implements api.Backend.
func (backend *Backend) Get(ctx context.Context, caller string, id request.ID) (request.View, error) {
	owner, err := backend.findOwner(ctx, id)
	if err != nil {
		return request.View{}, err
	}
	return owner.Get(ctx, caller, id)
}

// Cancel implements api.Backend.
func (backend *Backend) Cancel(ctx context.Context, caller string, id request.ID) error {
	owner, err := backend.findOwner(ctx, id)
	if err != nil {
		return err
	}
	return owner.Cancel(ctx, caller, id)
}

// Release implements api.Backend.
func (backend *Backend) Release(ctx context.Context, caller string, id request.ID) error {
	owner, err := backend.findOwner(ctx, id)
	if err != nil {
		return err
	}
	return owner.Release(ctx, caller, id)
}

// Delete implements api.Backend.
func (backend *Backend) Delete(ctx context.Context, caller string, id request.ID) error {
	owner, err := backend.findOwner(ctx, id)
	if err != nil {
		return err
	}
	return owner.Delete(ctx, caller, id)
}

// RecordPoll implements api.Backend.
func (backend *Backend) RecordPoll(ctx context.Context, summary *request.Summary) {
	backend.getPartition(request.ID(summary.Id).Partition()).RecordPoll(ctx, summary)
}

// EndDelivery implements api.Backend.
func (backend *Backend) EndDelivery(id request.ID, isDelivered bool) {
	backend.getPartition(id.Partition()).EndDelivery(id, isDelivered)
}

// AttachRetry implements api.Backend. It asks all partitions at once, because the first try's choice depended on their
// load. Equal calls can have left a request in several, and those that it does not take stay available.
func (backend *Backend) AttachRetry(ctx context.Context, spec *request.Spec) (id request.ID, isAttached bool) {
	var (
		calls sync.WaitGroup
		mutex sync.Mutex
	)
	query := &request.Spec{Caller: spec.Caller, Fingerprint: spec.Fingerprint}
	for number, status := range backend.options.GetView().Partitions {
		if !status.IsReachable || status.HasLeft() {
			continue
		}
		calls.Go(func() {
			target := backend.getPartition(uint8(number))
			found, isFound := target.AttachRetry(ctx, query)
			mutex.Lock()
			defer mutex.Unlock()
			if isFound && isAttached {
				target.EndDelivery(found, false)
			} else if isFound {
				id, isAttached = found, true
			}
		})
	}
	calls.Wait()
	return id, isAttached
}

// CheckReady implements api.Backend. It returns nil if a partition other than the process's own can run a request.
// A replica knows more about its own.
func (backend *Backend) CheckReady() error {
	local, hasNumber := backend.options.GetLocalNumber()
	for _, status := range backend.options.GetView().Partitions {
		if !status.IsReachable || status.HasLeft() || hasNumber && status.Number == local {
			continue
		}
		for _, pool := range status.Summary.Pools {
			if pool.SlotCount > 0 {
				return nil
			}
		}
	}
	return errNoServer
}
