package httpstream

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// PollInterval is the duration of a cycle, and so the resolution of Pace.BatchInterval.
	PollInterval = 20 * time.Millisecond
	// streamsPerLoop is the load past which another loop starts.
	streamsPerLoop = 1500
)

// poller is one stream's registration with a loop.
type poller struct {
	// mutex is held during poll, which is nil once the registration has ended.
	mutex sync.Mutex
	poll  func(cycle int) (nextCycle int, err error)
	// result receives the error that ended the registration.
	result chan error
	// onEnd, if not nil, is called with mutex held when the registration ends.
	onEnd func()
}

// newPoller takes a function that must not block.
func newPoller(poll func(int) (int, error)) *poller {
	return &poller{poll: poll, result: make(chan error, 1)}
}

// waitForEnd returns the first error of poll or, like an interrupted read,
// os.ErrDeadlineExceeded at the end of ctx. No call is in progress then.
func (poller *poller) waitForEnd(ctx context.Context) error {
	select {
	case err := <-poller.result:
		return err
	case <-ctx.Done():
		poller.end(os.ErrDeadlineExceeded)
		return <-poller.result
	}
}

func (poller *poller) end(err error) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	poller.endLocked(err)
}

func (poller *poller) endLocked(err error) {
	if poller.poll != nil {
		poller.poll = nil
		poller.result <- err
		if poller.onEnd != nil {
			poller.onEnd()
		}
	}
}

// run polls once and returns the cycle of the next poll, or false if the registration has ended.
func (poller *poller) run(cycle int) (int, bool) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if poller.poll == nil {
		return 0, false
	}
	nextCycle, err := poller.poll(cycle)
	if err != nil {
		poller.endLocked(err)
	}
	return nextCycle, err == nil
}

// scheduledPoller keeps the due cycle outside the poller, so that skipping it touches no other memory.
type scheduledPoller struct {
	*poller
	dueCycle int
}

// pollLoop is a goroutine that reads its due streams in turn, which replaces a wake-up per token with one per
// cycle (journal/token-waves.md).
type pollLoop struct {
	// pollGroup.mutex guards these fields.
	added       []scheduledPoller
	streamCount int
	// timer ends the sleep at the start of wakeCycle.
	timer     *time.Timer
	wakeCycle int
	// done is closed when the goroutine has ended.
	done chan struct{}
}

// pollGroup starts loops on demand, up to one per two processors. A loop ends with its last stream.
type pollGroup struct {
	// startTime is the start of cycle 0. Cycles follow the clock, so that a late one delays no later batch.
	startTime     time.Time
	gatherBatches func(poll func())
	phaseCount    atomic.Int64

	mutex    sync.Mutex
	loops    []*pollLoop
	isClosed bool
}

func (group *pollGroup) getCycle(now time.Time) int {
	return int(now.Sub(group.startTime) / PollInterval)
}

// takePhase spreads the batches of the streams over the cycles, unless they are gathered.
func (group *pollGroup) takePhase() int {
	if group.gatherBatches != nil {
		return 0
	}
	return int(group.phaseCount.Add(1) % math.MaxInt32)
}

// addPoller has the poller run in the next cycle, and then in each that it returns.
func (group *pollGroup) addPoller(added *poller) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	var selected *pollLoop
	if index := slices.IndexFunc(group.loops, func(other *pollLoop) bool { return other.streamCount < streamsPerLoop }); index >= 0 {
		selected = group.loops[index]
	} else if len(group.loops) >= max(1, runtime.GOMAXPROCS(0)/2) {
		selected = slices.MinFunc(group.loops, func(left, right *pollLoop) int { return left.streamCount - right.streamCount })
	} else {
		selected = group.startLoopLocked()
	}
	selected.added = append(selected.added, scheduledPoller{poller: added})
	selected.streamCount++
	group.advanceWakeupLocked(selected, group.getCycle(time.Now())+1)
}

func (group *pollGroup) startLoopLocked() *pollLoop {
	started := &pollLoop{done: make(chan struct{}), timer: time.NewTimer(math.MaxInt64), wakeCycle: math.MaxInt}
	group.loops = append(group.loops, started)
	go group.runLoop(started)
	return started
}

// advanceWakeupLocked has the loop run at the start of cycle, unless it runs earlier.
func (group *pollGroup) advanceWakeupLocked(loop *pollLoop, cycle int) {
	if cycle < loop.wakeCycle {
		loop.wakeCycle = cycle
		loop.timer.Reset(time.Until(group.startTime.Add(time.Duration(cycle) * PollInterval)))
	}
}

func (group *pollGroup) runLoop(running *pollLoop) {
	defer close(running.done)
	var pollers []scheduledPoller
	var nextCycle int
	poll := func() { pollers, nextCycle = pollDue(pollers, group.getCycle(time.Now())) }
	for {
		<-running.timer.C
		if pollers = group.collectPollers(running, pollers); group.gatherBatches != nil {
			group.gatherBatches(poll)
		} else {
			poll()
		}
		if !group.scheduleLoop(running, len(pollers), nextCycle) {
			return
		}
	}
}

// collectPollers appends the loop's new pollers. It ends all of them if the group is closed.
func (group *pollGroup) collectPollers(running *pollLoop, pollers []scheduledPoller) []scheduledPoller {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	pollers = append(pollers, running.added...)
	running.added, running.wakeCycle = nil, math.MaxInt
	if group.isClosed {
		for _, scheduled := range pollers {
			scheduled.end(errPollingEnded)
		}
		return nil
	}
	return pollers
}

// scheduleLoop returns false, and retires the loop, if nothing needs it.
func (group *pollGroup) scheduleLoop(running *pollLoop, pollerCount, nextCycle int) bool {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if running.streamCount = pollerCount + len(running.added); running.streamCount == 0 {
		group.loops = slices.DeleteFunc(group.loops, func(other *pollLoop) bool { return other == running })
		running.timer.Stop()
		return false
	}
	group.advanceWakeupLocked(running, nextCycle)
	return true
}

// pollDue runs the pollers that are due. It returns those that remain registered, and the first cycle that one needs.
func pollDue(pollers []scheduledPoller, cycle int) (remaining []scheduledPoller, nextCycle int) {
	remaining, nextCycle = pollers[:0], math.MaxInt
	for _, scheduled := range pollers {
		if scheduled.dueCycle <= cycle {
			var isRegistered bool
			if scheduled.dueCycle, isRegistered = scheduled.run(cycle); !isRegistered {
				continue
			}
		}
		remaining, nextCycle = append(remaining, scheduled), min(nextCycle, scheduled.dueCycle)
	}
	clear(pollers[len(remaining):])
	return remaining, nextCycle
}

// close returns every stream to its own goroutine and waits for the loops.
func (group *pollGroup) close() {
	group.mutex.Lock()
	group.isClosed = true
	for _, running := range group.loops {
		group.advanceWakeupLocked(running, 0)
	}
	loops := slices.Clone(group.loops)
	group.mutex.Unlock()
	for _, running := range loops {
		<-running.done
	}
}
