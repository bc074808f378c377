// Package overload keeps a replica's own CPU from being exhausted by new work.
//
// A Gate bounds the submissions in progress and the streams that follow from them, and adapts both limits to the delay
// of the Go scheduler. The other submissions wait, which costs no CPU, so heartbeats, commits and accepted streams run
// first. Waiting absorbs a burst or a pause; only a queue that persists leads to refusals. See journal/overload.md.
package overload

import (
	"container/list"
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/wakeup"
)

const (
	// targetDelay is the scheduling delay above which the limit falls. It is far below the failure detector's timeouts.
	// A higher one keeps more calls open during an overload, and their goroutines lengthen each collection.
	targetDelay = 20 * time.Millisecond
	// minLimit, or minLimitPerCore for each core in use, keeps new work flowing while the delay has another cause, such
	// as other processes or the refusals themselves.
	minLimit, minLimitPerCore = 32, 64
	// New submissions yield to the accepted streams after a delay over criticalDelay, and to the refusals and
	// handshakes while those have a backlog. The limit is then yieldingLimitPerCore for each core in use, and at least
	// minYieldingLimit. It is not that low otherwise, because smaller batches cost 15% of the throughput.
	criticalDelay                          = 150 * time.Millisecond
	yieldingLimitPerCore, minYieldingLimit = 24, 8
	// A sample within the target adds 1 and a growthDivisor-th to the limit.
	growthDivisor = 64
	// The process is idle from the second consecutive sample within idleDelay. A single one also occurs at saturation.
	idleDelay, minIdleSampleCount = 2 * time.Millisecond, 2
	// Each sample of an idle process makes room for idleAdmissionsPerProcessor waiters, which take a quarter of its
	// interval. A stall therefore lowers the limit only until the process has caught up.
	idleAdmissionsPerProcessor = 4
	// A sample above targetDelay keeps a share of what is in progress. A long delay keeps less, because samples are then rare.
	minKeptShare, maxKeptShare = 0.5, 0.9
	// A standing queue holds a queueDivisor-th of the limit, which replaces the submissions that end together.
	queueDivisor = 2
	// standingWait is the wait after which a submission in a standing queue is refused.
	standingWait = 250 * time.Millisecond
	// maxLimit is far above what any replica has in progress, so a gate that has not seen saturation delays nothing.
	maxLimit = 1 << 14
	// burstDuration is the age from which a queue that has not been empty counts as standing.
	burstDuration = time.Second
	// A standing queue loses drainFactor times the time for which it is empty from that age, and is normal again at 0.
	// Occasional refusals therefore do not sustain the short queue that causes them.
	drainFactor = 3
	// The recent delay is the highest of the samples, each of which loses 1/e of its weight in delayMemory.
	delayMemory = 3 * time.Second
	// A sample counts as at most maxDelayPerCPUTime times the CPU time that was used meanwhile. The rest is a pause.
	maxDelayPerCPUTime = 10
	// starvedDelay is about twice the recent delay at which the limit of streams settles.
	starvedDelay = 250 * time.Millisecond
	// A message and its answer wait for a processor about allowanceFactor times, in both processes together.
	allowanceFactor, maxAllowance = 10, 4 * time.Second
	// saturationHoldTime keeps a replica saturated after its last refusal, so that the last one to recover from an
	// overload does not look impaired and lose its shards.
	saturationHoldTime = 5 * time.Second
	// A queue of maxBurstFactor times the limit is standing at once. It would not empty within burstDuration, and each
	// waiter holds a connection, here and in a proxy. minBurstSizePerProcessor may wait at any limit.
	maxBurstFactor, minBurstSizePerProcessor = 8, 512
	// minRetryBurstSize replaces that minimum for saturationHoldTime after a refusal. A burst then consists of retries,
	// and refusing it a second later would prolong the overload by that second.
	minRetryBurstSize = 256
	// A Client queue below shrinkingShare of its peak ages at a shrinkingAgeDivisor-th of the rate. It will probably
	// empty, whereas its refused calls would return together, as the next burst.
	shrinkingShare, shrinkingAgeDivisor = 0.75, 3
	// maxRefusalsPerSample spreads the refusals of the queue that a burst has left.
	maxRefusalsPerSample = 256
	// maxClockStep is the most that one sample adds to the gate's clock, so that a pause of the process expires nothing.
	maxClockStep = 100 * time.Millisecond
)

// RefusalCause names a refusal for lack of CPU time in the logs and metrics.
const RefusalCause = "cpu"

// ErrSaturated reports that a submission found no capacity.
var ErrSaturated = errors.New("the replica's CPU is saturated")

// Origin tells where a submission entered the cluster.
type Origin int

const (
	// Peer is a submission that another replica has admitted, parsed and forwarded. It goes first, because refusing it
	// wastes that work. It never waits for a Client submission, which may itself be waiting at the peer's gate.
	Peer Origin = iota
	// Client is a submission that has just arrived.
	Client
)

type waiter struct {
	// result has room for the one value that it receives.
	result      chan error
	arrivalTime time.Duration
}

// queue holds the submissions of one Origin.
type queue struct {
	activeCount int
	// waiters holds each *waiter, oldest first.
	waiters list.List
	// backlogAge is the time for which submissions have waited or been refused, up to burstDuration.
	backlogAge  time.Duration
	isStanding  bool
	refusalTime time.Duration
	// peakCount is the most waiters at a sample since backlogAge was 0.
	peakCount int
}

// Gate admits new submissions. A nil Gate admits all.
type Gate struct {
	sampleDelay, readCPUTime func() time.Duration
	// activity wakes Run, which takes no samples while the gate is unused.
	activity                  chan struct{}
	isSaturated, isShortOfCPU atomic.Bool
	recentDelay               atomic.Int64

	mutex  sync.Mutex
	limit  int
	queues [2]queue
	intake intake
	// idleSampleCount counts the consecutive samples within idleDelay.
	idleSampleCount int
	// intakeWait is the longest wait in the intake at the last sample.
	intakeWait time.Duration
	streams    streamLimit
	// isMajorityOverloaded leaves no room for a stream.
	isMajorityOverloaded bool
	retries              retrySchedule
	// now is the gate's clock, which advances with each sample.
	now, lastUseTime, lastWaitTime time.Duration
}

// NewGate returns a gate whose signal is sampleDelay, such as SampleSchedulingDelay. Each call of it must block for a
// few milliseconds. readCPUTime returns the CPU time that the process has used. The caller must call Run.
func NewGate(sampleDelay, readCPUTime func() time.Duration) *Gate {
	gate := &Gate{
		sampleDelay: sampleDelay, readCPUTime: readCPUTime,
		activity: make(chan struct{}, 1),
		limit:    maxLimit, now: burstDuration, streams: streamLimit{processorCount: runtime.GOMAXPROCS(0)},
	}
	gate.intake.startRound(relaxedCredit)
	return gate
}

// Enter waits until the submission may proceed. After a nil result the caller must call Leave.
// The other results are ErrSaturated and the error of ctx.
func (gate *Gate) Enter(ctx context.Context, origin Origin) error {
	if gate == nil {
		return nil
	}
	queue := &gate.queues[origin]
	gate.mutex.Lock()
	gate.recordUse()
	if gate.hasRoom(origin) { // Then nothing waits.
		gate.admit(origin)
		gate.mutex.Unlock()
		return nil
	}
	if gate.refuseIfFull(origin) {
		gate.mutex.Unlock()
		return ErrSaturated
	}
	waiting := &waiter{result: make(chan error, 1), arrivalTime: gate.now}
	element := queue.waiters.PushBack(waiting)
	gate.lastWaitTime = gate.now
	gate.isSaturated.Store(true)
	gate.mutex.Unlock()
	select {
	case err := <-waiting.result:
		return err
	case <-ctx.Done():
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if len(waiting.result) > 0 {
		return <-waiting.result
	}
	queue.waiters.Remove(element)
	return ctx.Err()
}

// RefuseEarly reports whether Enter would refuse a Client submission without a wait, and counts that as a refusal.
func (gate *Gate) RefuseEarly() bool {
	if !gate.IsSaturated() {
		return false
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	return gate.refuseIfFull(Client)
}

func (gate *Gate) refuseIfFull(origin Origin) bool {
	queue := &gate.queues[origin]
	minBurstSize := minBurstSizePerProcessor * gate.streams.processorCount
	if origin == Client && queue.hasRefused(gate.now) {
		minBurstSize = minRetryBurstSize
	}
	if queue.waiters.Len() >= max(maxBurstFactor*gate.limit, minBurstSize) {
		queue.backlogAge, queue.isStanding = burstDuration, true
	}
	// Only the limits of the other replicas bound the Peer queue, because a refusal there wastes their work.
	if origin == Peer || !queue.isStanding {
		return false
	}
	limit := gate.limit
	if !gate.hasStreamRoom() { // The limit of submissions may never have been reached.
		limit = min(limit, gate.getMinLimit())
	}
	if queue.waiters.Len() < limit/queueDivisor {
		return false
	}
	queue.refusalTime = gate.now
	return true
}

// Leave ends a submission that Enter has admitted.
func (gate *Gate) Leave(origin Origin) {
	if gate == nil {
		return
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.queues[origin].activeCount--
	gate.admitWaiters()
}

// IsSaturated reports whether a submission has recently had to wait or was refused, or the process's own work has
// long delayed it. It does not block.
func (gate *Gate) IsSaturated() bool { return gate != nil && gate.isSaturated.Load() }

// IsShortOfCPU reports whether goroutines have recently queued behind the process's own work. It does not block.
func (gate *Gate) IsShortOfCPU() bool { return gate != nil && gate.isShortOfCPU.Load() }

// GetAllowance returns the time that a saturated process's own load may add to an exchange with a peer, or 0 if it is
// not saturated. Timeouts grow by it, because what follows their expiry would add to that load. It does not block.
func (gate *Gate) GetAllowance() time.Duration {
	if !gate.IsSaturated() {
		return 0
	}
	return min(allowanceFactor*time.Duration(gate.recentDelay.Load()), maxAllowance)
}

// IsStarved reports whether the accepted streams are far beyond what the process's CPU time carries. It does not block.
func (gate *Gate) IsStarved() bool { return gate.GetAllowance() >= allowanceFactor*starvedDelay }

// SetStreamLoad replaces the load, and states whether so many replicas are overloaded that the others are no majority.
// It returns whether this replica is overloaded. The caller must repeat it several times a second.
func (gate *Gate) SetStreamLoad(load StreamLoad, isMajorityOverloaded bool) (isOverloaded bool) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.streams.load, gate.isMajorityOverloaded = load, isMajorityOverloaded; load.Count > minStreamLimit {
		gate.recordUse()
	}
	gate.admitWaiters()
	return gate.streams.isExceeded()
}

// Run adapts the limits and refuses overdue waiters until ctx ends.
func (gate *Gate) Run(ctx context.Context) {
	defer gate.stopIntake()
	for {
		select {
		case <-gate.activity:
		case <-ctx.Done():
			return
		}
		startTime, startCPUTime := time.Now(), gate.readCPUTime()
		for isInUse := true; isInUse && ctx.Err() == nil; {
			delay := gate.sampleDelay()
			now, cpuTime := time.Now(), gate.readCPUTime()
			isInUse = gate.addSample(sample{delay: delay, elapsed: now.Sub(startTime), cpuTime: cpuTime - startCPUTime})
			startTime, startCPUTime = now, cpuTime
		}
	}
}

// addSample reports whether the gate is still in use.
func (gate *Gate) addSample(sample sample) bool {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	clockStep := min(sample.elapsed, maxClockStep)
	gate.now += clockStep
	keptShare := math.Exp(-clockStep.Seconds() / delayMemory.Seconds())
	ownDelay := min(sample.delay, maxDelayPerCPUTime*sample.cpuTime)
	gate.recentDelay.Store(max(int64(keptShare*float64(gate.recentDelay.Load())), int64(ownDelay)))
	if gate.idleSampleCount++; sample.delay > idleDelay {
		gate.idleSampleCount = 0
	}
	sample.idleSampleCount = gate.idleSampleCount
	gate.streams.addSample(sample)
	gate.retries.advanceClock(gate.now)
	gate.adaptLimit(sample)
	gate.intakeWait = gate.intake.getLongestWait()
	credit := relaxedCredit
	if gate.isShortOfCPU.Store(gate.streams.isShortOfCPU()); gate.isShortOfCPU.Load() {
		credit = computeCredit(sample.getCoreCount(), gate.intakeWait)
		gate.limit = min(gate.limit, gate.computeYieldingLimit(sample.delay))
	}
	gate.intake.startRound(credit)
	gate.admitWaiters()
	for origin := range gate.queues {
		if gate.queues[origin].waiters.Len() > 0 {
			gate.lastWaitTime = gate.now
		}
		gate.queues[origin].updateBacklog(Origin(origin), gate.now, clockStep)
		gate.queues[origin].refuseOverdue(gate.now)
	}
	if gate.intake.hasWaiters() {
		gate.lastWaitTime = gate.now
	}
	hasRefused := gate.queues[Client].hasRefused(gate.now)
	gate.isSaturated.Store(gate.now-gate.lastWaitTime < burstDuration || hasRefused || gate.streams.isBusy())
	if gate.countActive() > 0 || gate.intake.hasWaiters() || gate.lastWaitTime == gate.now {
		gate.lastUseTime = gate.now
	}
	if !gate.isInUse() {
		gate.intake.startRound(relaxedCredit)
		gate.limit, gate.retries = maxLimit, retrySchedule{}
		gate.streams.forgetSamples()
		gate.recentDelay.Store(0)
		gate.isSaturated.Store(false)
		gate.isShortOfCPU.Store(false)
	}
	return gate.isInUse()
}

func (gate *Gate) adaptLimit(sample sample) {
	switch activeCount := gate.countActive(); {
	case sample.delay <= targetDelay:
		gate.limit = min(gate.limit+1+gate.limit/growthDivisor, maxLimit)
	case activeCount > gate.getMinLimit():
		share := min(max(math.Sqrt(float64(targetDelay)/float64(sample.delay)), minKeptShare), maxKeptShare)
		gate.limit = int(share * float64(min(gate.limit, activeCount)))
	}
	gate.limit = max(gate.limit, gate.getMinLimit())
	if sample.idleSampleCount >= minIdleSampleCount { // The submissions in progress are waiting for other processes.
		gate.limit = max(gate.limit, gate.countActive()+idleAdmissionsPerProcessor*gate.streams.processorCount)
	}
}

func (gate *Gate) getMinLimit() int {
	return max(minLimit, int(minLimitPerCore*gate.streams.meanCoreCount))
}

// computeYieldingLimit returns the submissions that more urgent work leaves room for.
func (gate *Gate) computeYieldingLimit(delay time.Duration) int {
	hasBacklog := gate.intakeWait >= backlogWait && gate.queues[Client].isStanding
	// A refusal is an answer, but a handshake that waits for too long is a failure. Past maxOrderedWait it is too late.
	if wait := gate.intake.handshakes.getLongestWait(); hasBacklog && wait >= criticalHandshakeWait && wait < maxOrderedWait {
		return 1
	}
	if hasBacklog || delay > criticalDelay {
		return max(int(yieldingLimitPerCore*gate.streams.meanCoreCount), minYieldingLimit)
	}
	return maxLimit
}

func (gate *Gate) recordUse() {
	if !gate.isInUse() {
		wakeup.Send(gate.activity)
	}
	gate.lastUseTime = gate.now
}

func (gate *Gate) isInUse() bool { return gate.now-gate.lastUseTime < burstDuration }

func (gate *Gate) countActive() int {
	return gate.queues[Peer].activeCount + gate.queues[Client].activeCount
}

func (gate *Gate) hasRoom(origin Origin) bool {
	if !gate.hasStreamRoom() {
		return false
	}
	if origin == Peer {
		return gate.queues[Peer].activeCount < gate.limit
	}
	return gate.countActive() < gate.limit
}

func (gate *Gate) hasStreamRoom() bool {
	return !gate.isMajorityOverloaded && gate.streams.countRoom() > 0
}

// admit counts the submission as a stream until the next SetStreamLoad.
func (gate *Gate) admit(origin Origin) {
	gate.queues[origin].activeCount++
	gate.streams.load.Count++
	gate.retries.counts.admissionCount++
}

func (gate *Gate) admitWaiters() {
	for origin := range gate.queues {
		queue := &gate.queues[origin]
		for queue.waiters.Len() > 0 && gate.hasRoom(Origin(origin)) {
			gate.admit(Origin(origin))
			queue.waiters.Remove(queue.waiters.Front()).(*waiter).result <- nil
		}
	}
}

// hasRefused reports a refusal within saturationHoldTime before now.
func (queue *queue) hasRefused(now time.Duration) bool {
	return queue.refusalTime > 0 && now-queue.refusalTime < saturationHoldTime
}

// updateBacklog follows a step of the gate's clock to now. A Peer submission has a timeout, so it gets no extra time.
func (queue *queue) updateBacklog(origin Origin, now, clockStep time.Duration) {
	waiterCount := queue.waiters.Len()
	if queue.peakCount = max(queue.peakCount, waiterCount); queue.backlogAge == 0 {
		queue.peakCount = waiterCount
	}
	isShrinking := waiterCount > 0 && float64(waiterCount) < shrinkingShare*float64(queue.peakCount)
	switch {
	case origin == Client && isShrinking && !queue.isStanding:
		queue.backlogAge = min(queue.backlogAge+clockStep/shrinkingAgeDivisor, burstDuration)
	case waiterCount > 0 || queue.isStanding && queue.refusalTime >= now-clockStep:
		queue.backlogAge = min(queue.backlogAge+clockStep, burstDuration)
	case queue.isStanding:
		queue.backlogAge = max(queue.backlogAge-drainFactor*clockStep, 0)
	default:
		queue.backlogAge = 0
	}
	queue.isStanding = queue.backlogAge == burstDuration || queue.isStanding && queue.backlogAge > 0
}

// refuseOverdue runs at every sample, because refusals in larger batches delay other goroutines and return in waves.
func (queue *queue) refuseOverdue(now time.Duration) {
	if !queue.isStanding {
		return
	}
	for range maxRefusalsPerSample {
		oldest := queue.waiters.Front()
		if oldest == nil || now-oldest.Value.(*waiter).arrivalTime < standingWait {
			break
		}
		queue.refusalTime = now
		queue.waiters.Remove(oldest).(*waiter).result <- ErrSaturated
	}
}
