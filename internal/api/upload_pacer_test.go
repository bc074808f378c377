package api

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeBodiesArePacedOnlyBesideSmallOnes(t *testing.T) {
	const millisecond = time.Millisecond
	testCases := []struct {
		name                     string
		previousBytes, bodyBytes int
		commitTime, expected     time.Duration
	}{
		{"large after small", 100, 2 << 20, 10 * millisecond, (3 + 2*uploadPauseFactor) * 10 * millisecond},
		{"only large", 2 << 20, 2 << 20, 10 * millisecond, 10 * millisecond},
		{"only small", 100, pacedBodyBytes, 10 * millisecond, 10 * millisecond},
		{"unavailable shard", 100, 2 << 20, 4 * time.Second, 4*time.Second + 2*maxUploadTurn},
	}
	for _, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			pacer, startTime := newUploadPacer(), time.Now()
			submitBody := func(bodyBytes int, commitTime time.Duration) {
				if err := pacer.runSubmission(t.Context(), bodyBytes, func() error { time.Sleep(commitTime); return nil }); err != nil {
					t.Error(err)
				}
			}
			submitBody(testCase.previousBytes, 0)
			var calls sync.WaitGroup
			for range 3 {
				calls.Go(func() { submitBody(testCase.bodyBytes, testCase.commitTime) })
			}
			if calls.Wait(); time.Since(startTime) != testCase.expected {
				t.Errorf("%s: expected 3 submissions in %s, actual %s", testCase.name, testCase.expected, time.Since(startTime))
			}
		})
	}
}
