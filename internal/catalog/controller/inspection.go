package controller

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/health"
)

const (
	// healthTimeout grows to identificationTimeout for a server that accepts the connection but answers late.
	healthTimeout         = 2 * time.Second
	identificationTimeout = 10 * time.Second
	// descriptionTimeout allows for an engine that compiles its kernels during the first generation.
	descriptionTimeout = 3 * time.Minute
	// A failed description is repeated after a delay that doubles between these bounds.
	minDescriptionDelay = 250 * time.Millisecond
	maxDescriptionDelay = 10 * time.Second
	// rejectionTimeout is the age at which a rejected description is repeated, unless the server reveals its process.
	rejectionTimeout = 20 * time.Second
	// reasonInterval bounds the rate at which a failing server's reason is written to the log.
	reasonInterval = 10 * time.Second
	// slotTimeout is the wait for a free slot after which the server is identified again.
	slotTimeout    = 2 * time.Second
	maxReasonBytes = 400
)

var errNoFreeSlot = errors.New("its description needs a slot, and replies hold all of them")

// inspection brings one entry that is out of service into service, or keeps its reason current.
type inspection struct {
	key  inspectionKey
	stop context.CancelFunc

	pool   *poolState
	prober Prober
	server ServerKey
	// The inspection's goroutine owns these fields, or lends them to an edit for which it waits.
	startTime, reasonTime, descriptionTime time.Time
	lastError                              error
	descriptionDelay                       time.Duration
}

// inspectionKey holds the values of an entry whose change invalidates a running inspection.
type inspectionKey struct {
	uid, revision                    string
	isMember, isDrained, isInService bool
}

// findInspectionKey returns false if the entry needs no inspection. One with a drain, a sidecar's notice or the
// removal of an unlisted server needs it to notice the end of that process.
func findInspectionKey(entry *catalog.Server) (_ inspectionKey, isNeeded bool) {
	if entry == nil || entry.State == catalog.InService && !entry.IsDraining && !entry.Process.IsShuttingDown ||
		entry.Origin.IsRemoved && entry.CountSlots() > 0 {
		return inspectionKey{}, false
	}
	return inspectionKey{
		uid: entry.Origin.UID, revision: entry.Origin.Revision, isMember: entry.IsMember(),
		isDrained: entry.IsDraining || entry.IsLeaving, isInService: entry.State == catalog.InService,
	}, true
}

// updateInspection starts, replaces or ends the inspection of a committed entry, which is nil if it was deleted.
func (pool *poolState) updateInspection(url string, entry *catalog.Server) {
	key, isNeeded := findInspectionKey(entry)
	if running := pool.inspections[url]; running != nil {
		if isNeeded && running.key == key {
			return
		}
		running.stop()
		delete(pool.inspections, url)
	}
	if isNeeded {
		ctx, stop := context.WithCancel(pool.controller.ctx)
		started := &inspection{
			key: key, stop: stop, pool: pool, prober: pool.Prober, server: ServerKey{pool.model, url},
			startTime: time.Now(), descriptionTime: time.Now(),
		}
		pool.inspections[url] = started
		run := started.run
		if key.isInService {
			run = started.waitForExit
		}
		delay := time.Until(pool.findEntryTime(entry))
		pool.controller.goroutines.Go(func() {
			if delay <= 0 || timing.Sleep(ctx, delay) {
				run(ctx)
			}
		})
	}
}

// waitForExit polls a drained server, whose process may be replaced between two health checks of its cell.
func (inspection *inspection) waitForExit(ctx context.Context) {
	for ctx.Err() == nil {
		checkContext, cancel := context.WithTimeout(ctx, healthTimeout)
		err := inspection.prober.CheckHealth(checkContext, inspection.server.URL)
		if cancel(); errors.Is(err, syscall.ECONNREFUSED) {
			inspection.recordFailure(ctx, err)
		}
		inspection.pool.controller.pacer.waitForPoll(ctx, time.Since(inspection.startTime), minPollInterval)
	}
}

func (inspection *inspection) recordFailure(ctx context.Context, err error) {
	inspection.editEntry(ctx, func(_ *catalog.PoolEditor, entry *catalog.Server) {
		inspection.setReason(entry, err, entry.State != catalog.Down)
		inspection.pool.applyFailure(entry, err, time.Since(inspection.startTime))
	})
}

// isRejectionOutdated reports whether another process may have replaced the one whose description was rejected.
func (inspection *inspection) isRejectionOutdated(entry *catalog.Server) bool {
	return entry.State == catalog.Rejected && entry.Process.ProbeOptions != 0 && entry.Process.Identity.Instance == "" &&
		!inspection.key.isDrained && time.Since(inspection.descriptionTime) >= rejectionTimeout
}

func (inspection *inspection) run(ctx context.Context) {
	pacer := inspection.pool.controller.pacer
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		identity, err := inspection.identifyServer(ctx, pacer.selectPermits(isFirst))
		if err == nil && inspection.lastError != nil {
			pacer.wakeOthers()
		}
		if inspection.lastError = err; err != nil {
			inspection.recordFailure(ctx, err)
			pacer.waitForPoll(ctx, time.Since(inspection.startTime), minPollInterval)
			continue
		}
		var needsDescription, isElecting bool
		if !inspection.editEntry(ctx, func(entries *catalog.PoolEditor, entry *catalog.Server) {
			needsDescription = inspection.pool.applyIdentity(entries, entry, identity) ||
				inspection.isRejectionOutdated(entry)
			isElecting = inspection.pool.election.namesByURL[entry.URL] != "" || entries.GetHeader().ProposedModel != ""
		}) {
			return
		}
		switch {
		case needsDescription:
			inspection.describeServer(ctx, identity)
		case isElecting:
			timing.Sleep(ctx, electionTimeout/10)
		default:
			pacer.waitForPoll(ctx, time.Since(inspection.startTime), answeringPollInterval)
		}
	}
}

// editEntry stores what change does to the entry, unless that no longer is the inspection's. It returns false if ctx
// has ended.
func (inspection *inspection) editEntry(ctx context.Context, change func(*catalog.PoolEditor, *catalog.Server)) bool {
	pool := inspection.pool
	return pool.controller.edit(ctx, func(editor *catalog.Editor) {
		entries := editor.EditPool(pool.model)
		entry, exists := entries.FindEntry(inspection.server.URL)
		if key, isNeeded := findInspectionKey(&entry); exists && isNeeded && key == inspection.key {
			change(entries, &entry)
			pool.storeEntry(entries, entry)
		}
	}) == nil
}

func (inspection *inspection) setReason(entry *catalog.Server, err error, isUrgent bool) {
	// A reason is always shown beside its server's URL, so it names only the path of a failed request.
	if reason := strings.ReplaceAll(formatReason(err), entry.URL+"/", "/"); reason != entry.Reason &&
		(isUrgent || time.Since(inspection.reasonTime) >= reasonInterval) {
		entry.Reason, inspection.reasonTime = reason, time.Now()
	}
}

// formatReason bounds a message that may quote a server.
func formatReason(err error) string {
	reason := strings.Join(strings.Fields(err.Error()), " ")
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}

func (inspection *inspection) identifyServer(ctx context.Context, permits permitPool) (profile.Identity, error) {
	if err := permits.Acquire(ctx, 1); err != nil {
		return profile.Identity{}, err
	}
	defer permits.Release(1)
	timeout := healthTimeout
	if errors.Is(inspection.lastError, health.ErrUnanswered) {
		timeout = identificationTimeout
	}
	healthContext, cancelHealth := context.WithTimeout(ctx, timeout)
	defer cancelHealth()
	if err := inspection.prober.CheckHealth(healthContext, inspection.server.URL); err != nil {
		return profile.Identity{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, identificationTimeout)
	defer cancel()
	return inspection.prober.Identify(ctx, inspection.server.URL)
}

// describeServer makes one attempt, and waits before the next if it fails.
func (inspection *inspection) describeServer(ctx context.Context, identity profile.Identity) {
	described, err := inspection.fetchDescription(ctx, identity)
	inspection.descriptionTime = time.Now()
	inspection.editEntry(ctx, func(entries *catalog.PoolEditor, entry *catalog.Server) {
		if err != nil {
			inspection.setReason(entry, err, entry.Reason == "")
		} else {
			inspection.pool.applyDescription(entries, entry, described)
		}
	})
	if err != nil && !errors.Is(err, errNoFreeSlot) {
		inspection.descriptionDelay = min(max(2*inspection.descriptionDelay, minDescriptionDelay), maxDescriptionDelay)
		timing.Sleep(ctx, inspection.descriptionDelay)
	}
}

func (inspection *inspection) fetchDescription(
	ctx context.Context, identity profile.Identity,
) (profile.Description, error) {
	controller, url := inspection.pool.controller, inspection.server.URL
	for deadline := time.Now().Add(slotTimeout); !controller.hasFreeSlot(inspection.server); {
		if !timing.Sleep(ctx, loadInterval) || time.Now().After(deadline) {
			return profile.Description{}, errNoFreeSlot
		}
	}
	permits := controller.pacer.descriptionPermits
	if err := permits.Acquire(ctx, 1); err != nil {
		return profile.Description{}, err
	}
	defer permits.Release(1)
	ctx, cancel := context.WithTimeout(ctx, descriptionTimeout)
	defer cancel()
	return inspection.prober.Describe(ctx, url, identity)
}
