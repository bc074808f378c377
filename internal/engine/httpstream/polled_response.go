package httpstream

import (
	"time"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/panics"
)

const (
	// maxEmptyPollCount is the number of consecutive empty reads that cost more than waking the stream's goroutine.
	maxEmptyPollCount = 8
	// agePerEndDelay keeps the time between two reads within 2% of a response's age, because its end waits that long.
	// The reads between two flushes serve only to find that end.
	agePerEndDelay = 50
)

// polledResponse decides when a response is read, and when its consumer is flushed. This is the only stage that holds
// tokens back to form batches. See journal/token-budget.md. The mutex of its poller guards it.
type polledResponse struct {
	response *Response
	consumer Consumer
	watcher  endWatcher
	// phase shifts the cycles in which batches end, and startCycle is that of the response's start.
	phase, startCycle int
	// dataCycle is that of the last read that found data.
	dataCycle int
	// batchEndCycle stays in the past while the server has sent no token, so that the next is flushed at once.
	batchEndCycle, flushedTokenCount int
	hasUnflushedData                 bool
	// isReadOften is set if the next read follows within the kernel's delay of an acknowledgement.
	isReadOften bool
}

func countCycles(interval time.Duration) int { return max(1, int(interval/PollInterval)) }

// findNextCycle returns the first cycle after cycle that is a multiple of period in the response's phase.
func (polled *polledResponse) findNextCycle(cycle, period int) int {
	return cycle + period - (cycle+polled.phase)%period
}

// poll reads what has arrived, and returns the cycle of the next call.
func (polled *polledResponse) poll(cycle int) (nextCycle int, err error) {
	if panicError := panics.Catch(func() { nextCycle, err = polled.relayBatch(cycle) }); panicError != nil {
		return 0, panicError
	}
	return nextCycle, err
}

func (polled *polledResponse) relayBatch(cycle int) (nextCycle int, err error) {
	socket, consumer := polled.response.connection.socket, polled.consumer
	if consumer.GetPace().IsSuspended {
		return cycle + 1, nil
	}
	if polled.isReadOften && socket.emptyReadCount <= 1 { // Only a fast stream has a second segment in time.
		nonblocking.DelayAcknowledgement(socket.nonblockingConn)
	}
	err = polled.response.readAvailable(polled.consume)
	pace := consumer.GetPace()
	period := countCycles(pace.BatchInterval)
	switch {
	case err != nil:
		return 0, err
	case pace.IsUrgent:
		return 0, errPollingEnded
	case socket.emptyReadCount == 0:
		polled.dataCycle = cycle
	// Data that is slower than the batches needs none, and has no time left to wait for a cycle.
	case socket.emptyReadCount >= maxEmptyPollCount, period > 1 && cycle-polled.dataCycle >= period:
		return 0, errStreamSparse
	}
	readPeriod := period
	if !pace.IsOld {
		readPeriod = min(period, max(1, (cycle-polled.startCycle)/agePerEndDelay))
	}
	polled.watcher.calibrate(readPeriod)
	if cycle >= polled.batchEndCycle || period == 1 {
		if pace.TokenCount > polled.flushedTokenCount {
			polled.batchEndCycle, polled.flushedTokenCount = polled.findNextCycle(cycle, period), pace.TokenCount
		}
		polled.hasUnflushedData, err = false, consumer.Flush()
	}
	nextCycle = max(polled.batchEndCycle, cycle+1)
	if readPeriod < period {
		nextCycle = min(nextCycle, cycle+readPeriod)
	}
	polled.isReadOften = nextCycle-cycle <= 2
	return nextCycle, err
}

func (polled *polledResponse) consume(fragment []byte) error {
	polled.hasUnflushedData = true
	return polled.consumer.Consume(fragment)
}
