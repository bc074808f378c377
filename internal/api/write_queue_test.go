package api

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

// offerUpdates updates each of streamCount streams every 30 ms for duration, and returns the
// number of writes and the longest time from an update to its write.
func offerUpdates(queue *writeQueue, streamCount int, duration time.Duration) (writeCount int, longestDelay time.Duration) {
	const tokenInterval = 30 * time.Millisecond
	delays := make(chan time.Duration, streamCount*int(duration/tokenInterval+1))
	isQueued := make([]atomic.Bool, streamCount)
	for index := range streamCount * int(duration/tokenInterval) {
		updateTime, isQueued := time.Now(), &isQueued[index%streamCount]
		write := func() {
			isQueued.Store(false)
			delays <- time.Since(updateTime)
		}
		if !isQueued.Swap(true) && queue.admitOrEnqueue(write) {
			write()
		}
		time.Sleep(tokenInterval / time.Duration(streamCount))
	}
	time.Sleep(2 * maxWriteDelay)
	for ; len(delays) > 0; writeCount++ {
		longestDelay = max(longestDelay, <-delays)
	}
	return writeCount, longestDelay
}

func TestWriteQueueBoundsRateAndDelay(t *testing.T) {
	const rate, duration = 1000, 3 * time.Second
	testCases := []struct {
		name                         string
		streamCount                  int
		minWriteCount, maxWriteCount int
		maxDelay                     time.Duration
	}{
		{"below the rate nothing waits", 25, 2500, 2500, 0},
		{"above the rate tokens are joined", 100, 3000, 3200, 100 * time.Millisecond},
		{"the delay bound overrides the rate", 600, 11000, 15000, maxWriteDelay + writeQueueInterval},
	}
	for _, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			var queue writeQueue
			queue.rate.Store(rate)
			writeCount, longestDelay := offerUpdates(&queue, testCase.streamCount, duration)
			testutil.ExpectInRange(t, testCase.name+": write count", testCase.minWriteCount, testCase.maxWriteCount, writeCount)
			testutil.ExpectInRange(t, testCase.name+": longest delay", 0, testCase.maxDelay, longestDelay)
		})
	}
}
