package runner

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/engine"
	"lengthwise/internal/request"
)

const (
	// SidecarDetachTimeout is the time without a leader after which a sidecar stops an attempt. It covers two elections.
	SidecarDetachTimeout = 5 * time.Second
	// ReplicaDetachTimeout is the same for a replica's runner, which has no other purpose than a planned transfer then.
	ReplicaDetachTimeout = 2 * time.Second
	// PinnedDetachTimeout replaces both for a pinned reply, which no later attempt can continue. It covers an outage.
	PinnedDetachTimeout = 10 * time.Minute
	// PinnedIsolationTimeout is the time without output after which a replica that is cut off from the servers ends a
	// pinned reply that it relays. It equals the default stall timeout of such a reply on a silent server.
	PinnedIsolationTimeout = 200 * time.Second
	// tickInterval is the resolution of all timeouts. They count the ticks that this process has
	// executed, not the elapsed time, so that its own pause is no evidence against another process.
	tickInterval = 100 * time.Millisecond
)

// Options configures a Runner.
type Options struct {
	// IsSidecar is set if the runner serves one server, and is lost together with it.
	IsSidecar bool
	// Descriptors, if set, is charged one descriptor per running attempt.
	Descriptors *descriptor.Budget
	// OpenPool returns the pool for a Start from another process. Without it, such a process can only attach.
	OpenPool func(settings *engine.RemoteSettings) *engine.Pool
	// IsAttemptOpen, if set, returns false once the log has closed the attempt, so that no leader will attach to it.
	IsAttemptOpen func(id request.ID, attemptNumber uint32) bool
}

// Status is a snapshot of a Runner's state and counters.
type Status struct {
	// RunningCount is the number of attempts that hold a connection, and DetachedCount of those without a leader.
	RunningCount, DetachedCount int
	// AttemptCount includes the attempts that have ended and that no leader has released.
	// InheritedCount counts those among them that no leader in this process follows.
	AttemptCount, InheritedCount int
	RetainedBytes                int
	// StartCount and AttachCount count successful calls, and ExpiredCount the attempts that no leader came for.
	StartCount, AttachCount, ExpiredCount uint64
	// SessionCount is the number of connected replicas, and PacketCount that of the writes to them.
	SessionCount int
	PacketCount  uint64
}

// shardKey names the scope of a term. A sidecar can outlive a cluster, and the next one counts its terms from 1 again.
type shardKey struct {
	cluster string
	shard   int
}

// Runner holds the latest attempt of each request that it has been given. It is safe for concurrent use.
type Runner struct {
	options    Options
	startTime  time.Time
	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup
	isDraining atomic.Bool
	notice     notice
	// isSlotNeeded is set from a refusal for lack of a slot until the next tick.
	isSlotNeeded atomic.Bool
	// runningCount and occupiedSlotCount rise only under mutex.
	runningCount, occupiedSlotCount atomic.Int64
	packetCount                     atomic.Uint64
	// gatheringCount is the number of GatherBatches calls in progress.
	gatheringCount atomic.Int64
	// incarnation is random and not 0. The keys of sessions are *session.
	incarnation uint64
	sessions    sync.Map
	fences      fenceTable

	// mutex precedes the mutex of an attempt.
	mutex                                 sync.Mutex
	attempts                              map[request.ID]*attempt
	terms                                 map[shardKey]uint64
	startCount, attachCount, expiredCount uint64
}

// New returns a Runner, which the caller must close.
func New(options Options) *Runner {
	runner := &Runner{options: options, attempts: map[request.ID]*attempt{}, terms: map[shardKey]uint64{}}
	runner.ctx, runner.stop = context.WithCancel(context.Background())
	runner.incarnation, runner.startTime = rand.Uint64()|1, time.Now()
	runner.goroutines.Go(func() {
		timing.RunPeriodically(runner.ctx, tickInterval, func() {
			for session := range runner.listSessions {
				session.checkLiveness(getDetachTickCount(options.IsSidecar))
			}
			runner.expireDetachedAttempts()
			runner.limitWithheldOutput()
			runner.repeatNotice()
		})
	})
	return runner
}

// Close stops every attempt and waits until its connection is closed.
func (runner *Runner) Close() {
	runner.mutex.Lock()
	runner.stop()
	runner.mutex.Unlock()
	runner.goroutines.Wait()
}

func getDetachTickCount(isSidecar bool) int {
	if isSidecar {
		return int(SidecarDetachTimeout / tickInterval)
	}
	return int(ReplicaDetachTimeout / tickInterval)
}

// getLossReason returns the reason with which an attempt ends if its runner is lost or shuts down.
func getLossReason(isSidecar bool) request.StopReason {
	if isSidecar {
		return request.StopReason_SERVER_FAILED
	}
	return request.StopReason_LEADER_CHANGED
}

// startAttempt runs job unless the request has had that attempt, and makes follower its receiver.
func (runner *Runner) startAttempt(job job, follower *follower) {
	start := job.start
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	found, isNew := runner.findAttemptLocked(start.Target, follower)
	if isNew {
		if found.end = runner.findRefusal(&job); found.end == nil {
			runner.startCount++
			found.confirmation.initialize(follower)
			found.begin(job)
		} else {
			found.end.IsUnreached, found.end.History = true, start.History
		}
	}
	found.setFollower(follower, uint64(len(start.Output)))
}

func (runner *Runner) findRefusal(job *job) *End {
	switch {
	case runner.isDraining.Load() || runner.ctx.Err() != nil:
		return &End{Reason: getLossReason(runner.options.IsSidecar), Error: "the runner is shutting down"}
	case job.pool == nil:
		return &End{Reason: request.StopReason_SERVER_FAILED, Error: "the runner has no pool for the model"}
	case job.slotCount > 0 && runner.occupiedSlotCount.Load()+job.countNeededSlots() > int64(job.slotCount):
		runner.isSlotNeeded.Store(true)
		return &End{Reason: request.StopReason_SERVER_BUSY, Error: "the server has too few free slots"}
	default:
		return nil
	}
}

// attachAttempt makes follower the receiver of an attempt. An unknown one is recorded as ended, so that a delayed
// Start cannot run it after the leader has replaced it.
func (runner *Runner) attachAttempt(attach *Attach, follower *follower) {
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	found, isNew := runner.findAttemptLocked(attach.Target, follower)
	if isNew {
		found.end, found.isUnknown = newUnknownEnd(), true
	} else if found.job.start != nil {
		runner.attachCount++
	}
	found.setFollower(follower, attach.ByteOffset)
}

func newUnknownEnd() *End {
	return &End{Reason: request.StopReason_LEADER_CHANGED, Error: "the runner does not have the attempt"}
}

// newSupersededEnd ends the stream of a follower that has lost its attempt to another, which may still run it.
func newSupersededEnd() *End {
	return &End{Reason: request.StopReason_LEADER_CHANGED, Error: "the runner serves a later leader", IsRunnerLost: true}
}

// findAttemptLocked answers an outdated target with an unlisted attempt that has ended. isNew is set for an attempt
// that the caller must begin or end.
func (runner *Runner) findAttemptLocked(target *Target, follower *follower) (found *attempt, isNew bool) {
	id := request.ID(target.Id)
	key := shardKey{follower.cluster, id.Shard()}
	created := &attempt{runner: runner, id: id, number: target.AttemptNumber, key: key}
	if target.Term < runner.terms[key] {
		created.end = newSupersededEnd()
		created.end.SupersedingTerm = runner.terms[key]
		return created, false
	}
	if target.Term > runner.terms[key] {
		runner.terms[key] = target.Term
		for _, other := range runner.attempts {
			if other.key == key {
				other.evictFollower()
			}
		}
	}
	switch previous := runner.attempts[id]; {
	case previous == nil:
	case previous.number == target.AttemptNumber:
		return previous, false
	case previous.number > target.AttemptNumber:
		created.end = newUnknownEnd()
		return created, false
	default: // The log has closed the earlier attempt.
		previous.abort("a later attempt has started")
	}
	runner.attempts[id] = created
	return created, true
}

func (runner *Runner) removeAttempt(removed *attempt) {
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	if runner.attempts[removed.id] == removed {
		delete(runner.attempts, removed.id)
	}
}

// visitAttempts calls visit with the mutexes of the runner and of the attempt held.
func (runner *Runner) visitAttempts(visit func(*attempt)) {
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	for _, visited := range runner.attempts {
		visited.mutex.Lock()
		visit(visited)
		visited.mutex.Unlock()
	}
}

func (runner *Runner) expireDetachedAttempts() {
	tickLimit, isSlotNeeded := getDetachTickCount(runner.options.IsSidecar), runner.isSlotNeeded.Swap(false)
	runner.visitAttempts(func(visited *attempt) {
		if visited.follower != nil {
			return
		}
		if visited.detachedTickCount++; visited.detachedTickCount >= tickLimit && !visited.awaitsLeaderLocked() {
			if visited.end == nil {
				runner.expiredCount++
			}
			visited.abortLocked("no leader attached in time")
			delete(runner.attempts, visited.id)
		} else if count := visited.detachedTickCount; runner.options.IsSidecar &&
			(count%tickLimit == 0 || count > tickLimit && isSlotNeeded) {
			runner.reportDetachedLocked(visited, isSlotNeeded)
		}
	})
}

// abortInheritedAttempts ends the attempts that no leader in this process follows. It runs once per tick of an
// isolation. That can only fail a pinned reply, whose connection may be unaffected or may recover.
func (runner *Runner) abortInheritedAttempts(cause string) {
	runner.visitAttempts(func(visited *attempt) {
		visited.isolatedTickCount++
		mayRecover := visited.state.isPinned && visited.isolatedTickCount < int(PinnedIsolationTimeout/tickInterval)
		if visited.isInheritedLocked() && !mayRecover {
			visited.isCutOff = true
			visited.abortLocked(cause)
		}
	})
}

// PreemptAll stops every attempt whose reply a later one can continue.
func (runner *Runner) PreemptAll() {
	runner.visitAttempts(func(visited *attempt) { visited.tryPreemptLocked() })
}

// BeginDrain refuses later starts, and asks the leaders to move their replies.
// Those that stay run to their end. The runner is drained when Status.AttemptCount is 0.
func (runner *Runner) BeginDrain() {
	runner.isDraining.Store(true)
	runner.visitAttempts(func(visited *attempt) {
		if visited.drainLocked(); visited.follower != nil {
			visited.follower.notifyLocked()
		}
	})
}

// hasDetachedAttempts reports whether an attempt of shard holds a connection and has no leader.
func (runner *Runner) hasDetachedAttempts(shard int) (hasDetached bool) {
	runner.visitAttempts(func(visited *attempt) {
		hasDetached = hasDetached || visited.key.shard == shard && visited.end == nil && visited.follower == nil
	})
	return hasDetached
}

// GetStatus returns a snapshot of the runner's state.
func (runner *Runner) GetStatus() (status Status) {
	runner.visitAttempts(func(visited *attempt) {
		if !visited.isUnknown {
			if status.AttemptCount++; visited.isInheritedLocked() {
				status.InheritedCount++
			}
		}
		if visited.end == nil && visited.follower == nil {
			status.DetachedCount++
		}
		status.RetainedBytes += visited.output.getSize()
	})
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	for range runner.listSessions {
		status.SessionCount++
	}
	status.RunningCount, status.PacketCount = int(runner.runningCount.Load()), runner.packetCount.Load()
	status.StartCount, status.AttachCount, status.ExpiredCount = runner.startCount, runner.attachCount, runner.expiredCount
	return status
}
