package httpstream

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// PollInterval is the longest time that a polled stream's token waits in its socket, unless it is coalesced.
	PollInterval = 20 * time.Millisecond
	// streamsPerLoop is the load past which another loop starts.
	streamsPerLoop = 1500
)

// poller is one stream's registration with a loop.
type poller struct {
	// mutex is held during poll, which is nil once the registration has ended.
	mutex sync.Mutex
	poll  func() (delay time.Duration, err error)
	// result receives the error that ended the registration.
	result chan error
	// onEnd, if not nil, is called with mutex held when the registration ends.
	onEnd func()
}

// newPoller takes a function that must not block.
func newPoller(poll func() (time.Duration, error)) *poller {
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

// run polls once and returns the least delay before the next poll, or false if the registration has ended.
func (poller *poller) run() (time.Duration, bool) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if poller.poll == nil {
		return 0, false
	}
	delay, err := poller.poll()
	if err != nil {
		poller.endLocked(err)
	}
	return delay, err == nil
}

// scheduledPoller keeps the due cycle outside the poller, so that skipping it touches no other memory.
type scheduledPoller struct {
	*poller
	dueCycle int
	// phase spreads delayed pollers over the cycles, also when they all become delayed at once.
	phase int
}

// pollLoop is a goroutine that reads its streams in turn, once per
// PollInterval. Tokens are proposed in batches anyway, so this adds little
// delay and replaces a wake-up per token with one per batch (journal/token-waves.md).
type pollLoop struct {
	// pollGroup.mutex guards these fields.
	added       []scheduledPoller
	streamCount int
	// done is closed when the goroutine has ended.
	done chan struct{}
}

// pollGroup starts loops on demand, up to one per two processors. A loop ends with its last stream.
type pollGroup struct {
	mutex      sync.Mutex
	loops      []*pollLoop
	addedCount int
	isClosed   bool
}

// addPoller has the poller run in each cycle after the delay that it returns.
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
	selected.added = append(selected.added, scheduledPoller{poller: added, phase: group.addedCount})
	group.addedCount++
	selected.streamCount++
}

func (group *pollGroup) startLoopLocked() *pollLoop {
	started := &pollLoop{done: make(chan struct{})}
	group.loops = append(group.loops, started)
	go group.runLoop(started)
	return started
}

func (group *pollGroup) runLoop(running *pollLoop) {
	defer close(running.done)
	var pollers []scheduledPoller
	ticks := time.Tick(PollInterval)
	for cycleNumber := 0; ; cycleNumber++ {
		var isRetired bool
		if pollers, isRetired = group.collectPollers(running, pollers); isRetired {
			return
		}
		pollers = pollDue(pollers, cycleNumber)
		if len(pollers) > 0 {
			<-ticks
		}
	}
}

// collectPollers appends the loop's new pollers, and retires the loop if nothing needs it.
func (group *pollGroup) collectPollers(running *pollLoop, pollers []scheduledPoller) (all []scheduledPoller, isRetired bool) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	pollers = append(pollers, running.added...)
	if group.isClosed {
		for _, scheduled := range pollers {
			scheduled.end(errPollingEnded)
		}
		pollers = nil
	}
	running.added, running.streamCount = nil, len(pollers)
	if isRetired = len(pollers) == 0; isRetired {
		group.loops = slices.DeleteFunc(group.loops, func(other *pollLoop) bool { return other == running })
	}
	return pollers, isRetired
}

// pollDue runs the pollers that are due and returns those that remain registered.
func pollDue(pollers []scheduledPoller, cycleNumber int) []scheduledPoller {
	remaining := pollers[:0]
	for _, scheduled := range pollers {
		if scheduled.dueCycle <= cycleNumber {
			delay, isRegistered := scheduled.run()
			if !isRegistered {
				continue
			}
			period := max(1, int(delay/PollInterval))
			scheduled.dueCycle = cycleNumber + period - (cycleNumber+scheduled.phase)%period
		}
		remaining = append(remaining, scheduled)
	}
	clear(pollers[len(remaining):])
	return remaining
}

// close returns every stream to its own goroutine and waits for the loops.
func (group *pollGroup) close() {
	group.mutex.Lock()
	group.isClosed = true
	loops := slices.Clone(group.loops)
	group.mutex.Unlock()
	for _, running := range loops {
		<-running.done
	}
}
