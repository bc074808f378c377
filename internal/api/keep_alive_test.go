package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestKeepAliveIsDueOnlyInTheLastScanOfItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		scanner := newIdleScanner(time.Second)
		go scanner.run(ctx)
		for range 3 { // The scanner sleeps between the streams.
			time.Sleep(2013 * time.Millisecond)
			tracked := scanner.addActivity()
			for range 20 {
				time.Sleep(947 * time.Millisecond)
				tracked.recordWrite()
			}
			testutil.ExpectEqual(t, "signals of a stream that writes every 947 ms", 0, len(tracked.idleSignals))
			for range 3 {
				startTime := time.Now()
				<-tracked.idleSignals
				if silence := time.Since(startTime); silence <= 950*time.Millisecond || silence > time.Second {
					t.Errorf("silence=%s, expected over 950ms and at most 1s", silence)
				}
				testutil.ExpectEqual(t, "remaining scans", 0, tracked.countRemainingScans())
				tracked.recordWrite()
			}
			tracked.isClosed.Store(true)
		}
		time.Sleep(2 * time.Second)
		testutil.ExpectEqual(t, "activities in the wheel", 0, scanner.scanNextBucket())
	})
}
