package api

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

// offerUpdates updates each of streamCount streams once per interval for duration, and returns the
// number of writes and the longest time between two writes of one stream.
func offerUpdates(queue *writeQueue, streamCount int, interval, duration time.Duration) (int, time.Duration) {
	var mutex sync.Mutex
	var writeCount int
	var longestGap time.Duration
	isQueued, writeTimes := make([]bool, streamCount), make([]time.Time, streamCount)
	for step := range streamCount * int(duration/interval) {
		index := step % streamCount
		write := func() {
			mutex.Lock()
			defer mutex.Unlock()
			if !writeTimes[index].IsZero() {
				longestGap = max(longestGap, time.Since(writeTimes[index]))
			}
			isQueued[index], writeTimes[index], writeCount = false, time.Now(), writeCount+1
		}
		mutex.Lock()
		wasQueued, lastWriteTime := isQueued[index], writeTimes[index]
		isQueued[index] = true
		mutex.Unlock()
		if !wasQueued && queue.admitOrEnqueue(write, lastWriteTime) {
			write()
		}
		time.Sleep(interval / time.Duration(streamCount))
	}
	time.Sleep(2 * maxWriteGap)
	mutex.Lock()
	defer mutex.Unlock()
	return writeCount, longestGap
}

func TestWriteQueueBoundsRateAndGap(t *testing.T) {
	const rate, duration, tokenInterval = 1000, 3 * time.Second, 30 * time.Millisecond
	const maxGap = maxWriteGap + writeQueueInterval
	testCases := []struct {
		name                         string
		streamCount                  int
		interval                     time.Duration
		minWriteCount, maxWriteCount int
		maxGap                       time.Duration
	}{
		{"below the rate nothing waits", 25, tokenInterval, 2500, 2500, tokenInterval},
		{"above the rate tokens are joined", 100, tokenInterval, 3000, 3300, 130 * time.Millisecond},
		{"the bound on the gap overrides the rate", 600, tokenInterval, 11000, 16000, maxGap},
		{"a sidecar's batches do not add to the gap", 600, 80 * time.Millisecond, 11000, 16000, maxGap},
	}
	for _, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			var queue writeQueue
			queue.setRate(rate)
			writeCount, longestGap := offerUpdates(&queue, testCase.streamCount, testCase.interval, duration)
			testutil.ExpectInRange(t, testCase.name+": write count", testCase.minWriteCount, testCase.maxWriteCount, writeCount)
			testutil.ExpectInRange(t, testCase.name+": longest gap", 0, testCase.maxGap, longestGap)
		})
	}
}
