package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
)

// throttlePeriod is the period of the Linux scheduler's CPU quota.
const throttlePeriod = 100 * time.Millisecond

// setPaused stops or resumes all network traffic and log syncs of the process. Its timers go on,
// because the goroutines of one process cannot be stopped. The host still accepts connections.
func (p *process) setPaused(isPaused bool) {
	p.replica.cluster.network.SetPaused(p.replica.Name, isPaused)
	p.disk.setPaused(isPaused)
}

func (r *replica) pauseProcess(*rand.Rand) repairFunc {
	running := r.process
	running.setPaused(true)
	return func() { running.setPaused(false) }
}

// throttleProcess lets the process run for only a part of each period, as a CPU quota does.
func (r *replica) throttleProcess(random *rand.Rand) repairFunc {
	running, runningShare := r.process, drawElement(random, 0.05, 0.15, 0.5)
	period := drawElement(random, throttlePeriod, throttlePeriod, 10*throttlePeriod)
	runningTime := time.Duration(runningShare * float64(period))
	ctx, cancel := context.WithCancel(r.cluster.ctx)
	var throttler sync.WaitGroup
	throttler.Go(func() {
		for timing.Sleep(ctx, runningTime) {
			running.setPaused(true)
			timing.Sleep(ctx, period-runningTime)
			running.setPaused(false)
		}
	})
	return func() {
		cancel()
		throttler.Wait()
	}
}

func drawLinkDelay(random *rand.Rand) time.Duration {
	return drawElement[time.Duration](random, 30, 110, 300) * time.Millisecond
}

func (r *replica) setPeerDelay(delay time.Duration) {
	for _, peerName := range r.listPeerNames() {
		r.cluster.network.SetLinkDelay(r.Name, peerName, delay)
	}
}

func (r *replica) delayPeerLinks(random *rand.Rand) repairFunc {
	roundDelay := r.cluster.roundLinkDelay
	r.setPeerDelay(max(roundDelay, drawLinkDelay(random)))
	return func() { r.setPeerDelay(roundDelay) }
}

// delayAllPeerLinks sets the one-way delay between all replicas. It belongs to the goroutine that runs the rounds.
func (c *cluster) delayAllPeerLinks(delay time.Duration) {
	c.roundLinkDelay = delay
	for _, r := range c.replicas {
		r.setPeerDelay(delay)
	}
}

// delayReads slows the reads of results and bodies, half of the time on a restarted process, which must read them all.
func (r *replica) delayReads(random *rand.Rand) repairFunc {
	if random.IntN(2) == 0 {
		restart := r.killProcess(random)
		restart()
	}
	latency := &r.process.disk.readLatency
	latency.Store(int64(drawElement(random, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second)))
	return func() { latency.Store(0) }
}
