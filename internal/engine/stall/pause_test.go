package stall

import (
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestProcessPauseCountsAsOneTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := NewDetector(Options{})
		stream := detector.AddStream(Attempt{Server: "a", Abort: func(err error) { t.Errorf("expected no abort, actual %v", err) }})
		stream.SetTokenCount(4)
		detector.checkStreams(t.Context())
		time.Sleep(time.Minute)
		detector.checkStreams(t.Context())
		testutil.ExpectEqual(t, "idle duration", tickInterval, stream.idleDuration)
	})
}
