// Package controller maintains the catalog. It follows the pools' sources, has servers identified and described, and
// applies outage reports and operators' commands.
//
// A Controller lives for one term of the leader that stores the catalog, and is its only writer. Whatever must outlast
// it is in the catalog, so its successor starts from that. One goroutine makes all edits, and commits those that arrive
// during a commit as the next delta. Each server that is out of service has a goroutine that inspects it.
package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/catalog/source"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/partition"
)

const (
	// maxDeltaSize is the number of entries after which a delta is committed. It keeps the log entry below 1 MiB.
	maxDeltaSize = 1024
	tickInterval = 500 * time.Millisecond
)

// ErrStopped reports that the controller's term has ended. An edit may or may not have been stored.
var ErrStopped = errors.New("this replica no longer maintains the catalog")

// Prober examines the servers of one pool. It is safe for concurrent use.
type Prober interface {
	// CheckHealth returns the errors of health.Checker.
	CheckHealth(ctx context.Context, serverURL string) error
	// Identify generates nothing.
	Identify(ctx context.Context, serverURL string) (profile.Identity, error)
	// Describe uses one slot. It fails if the server no longer has identity.
	Describe(ctx context.Context, serverURL string, identity profile.Identity) (profile.Description, error)
	// DescribeOptions returns the configuration on which the result of Describe depends.
	DescribeOptions() string
}

// Pool is a pool of this replica's configuration.
type Pool struct {
	Config  *config.Pool
	Sources []source.Source
	Prober  Prober
	// CheckProfile returns the reason why servers with a profile must get no requests.
	CheckProfile func(profile.Profile) error
	// IsRemoved is set if the pool has left the configuration. It keeps its servers for its accepted requests.
	IsRemoved bool
}

// Options configures a Controller. Only ServersPerCell may be zero.
type Options struct {
	// Name is that of the replica.
	Name string
	// Identity is that of the replica's partition. Without a layout, only one with IsOriginal has servers.
	Identity   partition.Identity
	GetCatalog func() *catalog.Catalog
	// Commit returns once GetCatalog includes delta. An error ends the controller.
	Commit func(ctx context.Context, delta catalog.Delta) error
	// MeasureLoad reads the unfinished requests of all shards.
	MeasureLoad func() Load
	// ListLegacyServers returns the changes of a pool's servers that release 0.4 stored in the live settings.
	ListLegacyServers func(model string) map[string]settings.ServerOverride
	ServersPerCell    int
	Logger            *slog.Logger
}

// Controller is safe for concurrent use.
type Controller struct {
	options    Options
	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup
	requests   chan editRequest
	load       LoadCache
	pacer      *pacer

	// The goroutine of run owns these fields.
	pools map[string]*poolState
	// idleTimes holds the time since which each pool of the catalog that is not configured has had no request.
	idleTimes map[string]time.Time
	holds     holdState
	division  division
}

// editRequest is a change that the goroutine of run makes, unless ctx has ended.
type editRequest struct {
	ctx       context.Context
	apply     func(*catalog.Editor)
	committed chan struct{}
}

// Start returns a Controller that runs until ctx ends. The caller must call SetPools, and finally Close.
func Start(ctx context.Context, options Options) *Controller {
	controller := &Controller{
		options: options, requests: make(chan editRequest), load: LoadCache{Measure: options.MeasureLoad},
		pacer: newPacer(), pools: map[string]*poolState{}, idleTimes: map[string]time.Time{},
		division: division{identity: options.Identity, layout: options.GetCatalog().GetLayout()},
	}
	controller.ctx, controller.stop = context.WithCancel(ctx)
	controller.goroutines.Go(controller.run)
	controller.goroutines.Go(func() {
		timing.RunPeriodically(controller.ctx, tickInterval,
			func() { _ = controller.edit(controller.ctx, controller.runTick) })
	})
	return controller
}

// Close stops the controller and waits for its goroutines.
func (controller *Controller) Close() {
	controller.stop()
	controller.goroutines.Wait()
}

// edit runs apply on the goroutine that owns the controller's state, and returns once its changes are committed.
// After an error, apply may still be running.
func (controller *Controller) edit(ctx context.Context, apply func(*catalog.Editor)) error {
	request := editRequest{ctx, apply, make(chan struct{})}
	for requests := controller.requests; ; requests = nil {
		select {
		case requests <- request:
		case <-request.committed:
			return ctx.Err()
		case <-ctx.Done():
			return ctx.Err()
		case <-controller.ctx.Done():
			return ErrStopped
		}
	}
}

func (controller *Controller) run() {
	defer controller.stop()
	for controller.ctx.Err() == nil {
		editor := controller.options.GetCatalog().NewEditor()
		editor.ServersPerCell = controller.options.ServersPerCell
		applied := controller.applyRequests(editor)
		controller.updateHeldSlots(editor)
		controller.deleteIdlePools(editor)
		controller.division.storeLayout(editor, controller.options.GetCatalog().GetLayout())
		if err := controller.commit(editor.BuildDelta()); err != nil {
			controller.options.Logger.Debug("stopped maintaining the catalog", "reason", err)
			return
		}
		for _, request := range applied {
			close(request.committed)
		}
	}
}

// applyRequests waits until there is work, and then does all that is waiting and fits into one delta.
func (controller *Controller) applyRequests(editor *catalog.Editor) (applied []editRequest) {
	applyRequest := func(request editRequest) {
		if applied = append(applied, request); request.ctx.Err() == nil {
			request.apply(editor)
		}
	}
	if !controller.hasDirtyEntries() {
		select {
		case request := <-controller.requests:
			applyRequest(request)
		case <-controller.ctx.Done():
		}
	}
	for isWaiting := true; isWaiting && len(applied) < maxDeltaSize; {
		select {
		case request := <-controller.requests:
			applyRequest(request)
		default:
			isWaiting = false
		}
	}
	for _, pool := range controller.pools {
		pool.reviseDirtyEntries(editor)
	}
	return applied
}

func (controller *Controller) hasDirtyEntries() bool {
	for _, pool := range controller.pools {
		if len(pool.dirtyURLs) > 0 {
			return true
		}
	}
	return false
}

// commit stores delta, and starts or ends the inspections of the entries that it has changed.
func (controller *Controller) commit(delta catalog.Delta) error {
	if err := controller.ctx.Err(); err != nil || delta.IsEmpty() {
		return err
	}
	previous := controller.options.GetCatalog()
	if err := controller.options.Commit(controller.ctx, delta); err != nil {
		return fmt.Errorf("commit version %d: %w", delta.Version, err)
	}
	logMembers(controller.options.Logger, previous.GetLayout(), delta.Layout)
	for _, model := range slices.Sorted(maps.Keys(delta.Pools)) {
		change := delta.Pools[model]
		logChanges(controller.options.Logger, model, previous.FindPool(model), change)
		if pool := controller.pools[model]; pool != nil {
			for _, url := range slices.Sorted(maps.Keys(change.Servers)) {
				pool.updateInspection(url, change.Servers[url])
			}
		}
	}
	return nil
}

func (controller *Controller) runTick(editor *catalog.Editor) {
	for _, pool := range controller.pools {
		pool.redescribeOutdatedServers(editor)
		pool.completeRemovals(editor)
		pool.expireNotices(editor)
		maps.DeleteFunc(pool.listTimes, func(_ string, listTime time.Time) bool { return time.Since(listTime) > surplusDelay })
	}
	controller.holds.isDue = controller.holds.isDue || controller.holds.hasSurplus
}
