package engine

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// SweepInterval is the longest time that a swept stream's token waits in its socket, unless it is coalesced.
	SweepInterval = 20 * time.Millisecond
	// streamsPerSweeper is the load past which another sweeper starts.
	streamsPerSweeper = 1500
)

// poller is one stream's registration with a sweeper.
type poller struct {
	// mutex is held during poll, which is nil once the registration has ended.
	mutex sync.Mutex
	poll  func() (delay time.Duration, err error)
	// result receives the error that ended the registration.
	result chan error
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

// scheduledPoller keeps the due sweep outside the poller, so that skipping it touches no other memory.
type scheduledPoller struct {
	*poller
	dueSweep int
	// phase spreads delayed pollers over the sweeps, also when they all become delayed at once.
	phase int
}

// sweeper is a goroutine that reads its streams in turn, once per
// SweepInterval. Tokens are proposed in batches anyway, so this adds little
// delay and replaces a wake-up per token with one per batch (journal/token-waves.md).
type sweeper struct {
	// sweeperGroup.mutex guards these fields.
	added       []scheduledPoller
	streamCount int
	// done is closed when the goroutine has ended.
	done chan struct{}
}

// sweeperGroup starts sweepers on demand, up to one per two processors. A sweeper ends with its last stream.
type sweeperGroup struct {
	runSweep func(sweep func())

	mutex      sync.Mutex
	sweepers   []*sweeper
	addedCount int
	isClosed   bool
}

// pollUntilError calls poll, which must not block, in each sweep after the delay
// that it returns. It returns the first error of poll or ctx. No call is in progress then.
func (group *sweeperGroup) pollUntilError(ctx context.Context, poll func() (time.Duration, error)) error {
	added := &poller{poll: poll, result: make(chan error, 1)}
	group.addPoller(added)
	select {
	case err := <-added.result:
		return err
	case <-ctx.Done():
		added.end(ctx.Err())
		return <-added.result
	}
}

func (group *sweeperGroup) addPoller(added *poller) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	var selected *sweeper
	if index := slices.IndexFunc(group.sweepers, func(other *sweeper) bool { return other.streamCount < streamsPerSweeper }); index >= 0 {
		selected = group.sweepers[index]
	} else if len(group.sweepers) >= max(1, runtime.GOMAXPROCS(0)/2) {
		selected = slices.MinFunc(group.sweepers, func(left, right *sweeper) int { return left.streamCount - right.streamCount })
	} else {
		selected = &sweeper{done: make(chan struct{})}
		group.sweepers = append(group.sweepers, selected)
		go group.runSweeper(selected)
	}
	selected.added = append(selected.added, scheduledPoller{poller: added, phase: group.addedCount})
	group.addedCount++
	selected.streamCount++
}

func (group *sweeperGroup) runSweeper(running *sweeper) {
	defer close(running.done)
	var pollers []scheduledPoller
	ticks := time.Tick(SweepInterval)
	for sweepNumber := 0; ; sweepNumber++ {
		if pollers = group.collectPollers(running, pollers); len(pollers) == 0 {
			return
		}
		group.runSweep(func() { pollers = pollDue(pollers, sweepNumber) })
		if len(pollers) > 0 {
			<-ticks
		}
	}
}

// collectPollers appends the sweeper's new pollers, and retires the sweeper if it has none at all.
func (group *sweeperGroup) collectPollers(running *sweeper, pollers []scheduledPoller) []scheduledPoller {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	pollers = append(pollers, running.added...)
	if group.isClosed {
		for _, scheduled := range pollers {
			scheduled.end(errSweepEnded)
		}
		pollers = nil
	}
	running.added, running.streamCount = nil, len(pollers)
	if len(pollers) == 0 {
		group.sweepers = slices.DeleteFunc(group.sweepers, func(other *sweeper) bool { return other == running })
	}
	return pollers
}

// pollDue runs the pollers that are due and returns those that remain registered.
func pollDue(pollers []scheduledPoller, sweepNumber int) []scheduledPoller {
	remaining := pollers[:0]
	for _, scheduled := range pollers {
		if scheduled.dueSweep <= sweepNumber {
			delay, isRegistered := scheduled.run()
			if !isRegistered {
				continue
			}
			period := max(1, int(delay/SweepInterval))
			scheduled.dueSweep = sweepNumber + period - (sweepNumber+scheduled.phase)%period
		}
		remaining = append(remaining, scheduled)
	}
	clear(pollers[len(remaining):])
	return remaining
}

// close returns every stream to its own goroutine and waits for the sweepers.
func (group *sweeperGroup) close() {
	group.mutex.Lock()
	group.isClosed = true
	sweepers := slices.Clone(group.sweepers)
	group.mutex.Unlock()
	for _, running := range sweepers {
		<-running.done
	}
}
