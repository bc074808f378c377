package cell

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/scheduling/capacity"
)

// Each server has a delay: the time that a short reply is expected to lose there through slow tokens or stalls.
// It is 0 within a dead band, so equal servers are placed by load alone. journal/placement-by-speed.md has the figures.

const (
	// speedWindow is the time constant of speedState, in the time for which the server decodes.
	speedWindow = 10 * time.Second
	// minSpeedWeight is the decoding time below which a server's speed is unknown.
	minSpeedWeight = 2 * time.Second
	// minSlowRatio is the dead band of the ratio of two servers' token intervals.
	minSlowRatio = 1.5
	// minStreamRatio is the part of a server's streams that another must have had to be compared with it.
	// Streams slow each other, so an emptier server says nothing about the hardware.
	minStreamRatio = 0.75
	// shortReplyTokenCount converts a difference of token intervals to a delay.
	shortReplyTokenCount = 128
	// samplingPeriod is the number of grants for each one that measures an idle slow server again.
	samplingPeriod = 50
)

// speedState holds exponentially decaying sums of one server's reports outside of prefills. Each report is divided by
// the number of streams, so weight is a time in seconds, and tokenCount is what one stream has produced in that time.
type speedState struct {
	weight, tokenCount, streamTime float64
	sampleTime                     time.Time
	// delay is the part of the server's delay that its token interval causes.
	delay time.Duration
}

func (speed *speedState) getTokenInterval() float64 { return speed.weight / speed.tokenCount }

func (speed *speedState) getStreamCount() float64 { return speed.streamTime / speed.weight }

// speedSampling keeps the speeds of the servers that new jobs avoid from becoming stale.
type speedSampling struct {
	// server counts as fast until its next grant. It is nil for samplingPeriod grants after that.
	server     *server
	grantCount int
}

// isComparable reports whether the server's speed and stalls count in comparisons.
func (server *server) isComparable() bool {
	return server.isActive() && server.state == capacity.StateClosed
}

// recordSpeedSample precedes the update of job.attempt for a report of tokenCount new tokens.
func (cell *Cell) recordSpeedSample(job *job, tokenCount int) {
	server, speed := job.server, &job.server.speed
	if !job.attempt.HasProgressed() || job.attempt.ProgressTime.Before(server.prefillEndTime) || job.ChoiceCount > 1 {
		return
	}
	elapsed, streamCount := cell.now.Sub(job.attempt.ProgressTime).Seconds(), float64(server.capacity.GetRunningCount())
	factor := max(0, 1-elapsed/streamCount/speedWindow.Seconds())
	if cell.now.Sub(speed.sampleTime) > speedWindow && speed.weight > minSpeedWeight.Seconds() {
		factor = minSpeedWeight.Seconds() / speed.weight // One reply can then correct a stale estimate.
	}
	speed.weight = factor*speed.weight + elapsed/streamCount
	speed.tokenCount = factor*speed.tokenCount + float64(tokenCount)/streamCount
	speed.streamTime, speed.sampleTime = factor*speed.streamTime+elapsed, cell.now
}

func (cell *Cell) recordSpeedGrant(server *server) {
	if cell.sampling.grantCount++; server == cell.sampling.server {
		cell.sampling, cell.areDelaysStale = speedSampling{}, true
	}
}

// refreshDelays runs at each tick.
func (cell *Cell) refreshDelays() {
	cell.advanceRecentStalls()
	if cell.now.Sub(cell.lastJobTime) <= TickInterval {
		cell.compareTokenIntervals()
	}
	cell.selectSampledServer()
	cell.areDelaysStale = true
}

// compareTokenIntervals sets each speedState.delay from the fastest server that has had about as many streams or more.
func (cell *Cell) compareTokenIntervals() {
	speeds := make([]*speedState, 0, len(cell.servers))
	for _, server := range cell.servers {
		if server.speed.delay = 0; server.isComparable() && server.speed.weight >= minSpeedWeight.Seconds() {
			speeds = append(speeds, &server.speed)
		}
	}
	slices.SortFunc(speeds, func(left, right *speedState) int { return cmp.Compare(right.getStreamCount(), left.getStreamCount()) })
	comparedCount, minInterval := 0, 0.0
	for _, speed := range speeds {
		for ; comparedCount < len(speeds) && speeds[comparedCount].getStreamCount() >= minStreamRatio*speed.getStreamCount(); comparedCount++ {
			if interval := speeds[comparedCount].getTokenInterval(); comparedCount == 0 || interval < minInterval {
				minInterval = interval
			}
		}
		if interval := speed.getTokenInterval(); interval > minSlowRatio*minInterval {
			speed.delay = time.Duration((interval - minInterval) * shortReplyTokenCount * float64(time.Second))
		}
	}
}

// selectSampledServer selects the idle slow server with the oldest measurement, once a sample is due.
func (cell *Cell) selectSampledServer() {
	sampling := &cell.sampling
	if sampling.server = nil; sampling.grantCount < samplingPeriod {
		return
	}
	for _, server := range cell.servers {
		if server.speed.delay > 0 && len(server.jobs) == 0 &&
			(sampling.server == nil || server.speed.sampleTime.Before(sampling.server.speed.sampleTime)) {
			sampling.server = server
		}
	}
}

// publishDelays passes the servers' delays to the scheduler, if any may have changed.
func (cell *Cell) publishDelays() {
	if !cell.areDelaysStale {
		return
	}
	cell.areDelaysStale = false
	isHostStalled := cell.findStalledHosts()
	for _, server := range cell.servers {
		if stall := &server.stall; stall.missedReportCount < minMissedReportCount && !isHostStalled[server.Host] {
			stall.startTime = time.Time{}
		} else if !stall.isStalled() {
			stall.startTime = cell.now
			stall.countTick() // The silence began a tick ago.
		}
		delay := cell.computeStallDelay(server)
		if server != cell.sampling.server {
			delay += server.speed.delay
		}
		if delay > 0 || server.hasDelay {
			server.hasDelay = delay > 0
			cell.scheduler.SetDelay(server.URL, delay)
		}
	}
}
