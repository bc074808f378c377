package engine

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/engine/stall"
)

func TestStallTimeoutAllowsForStreamInterval(t *testing.T) {
	const fields = `,"stream_interval":64`
	for _, isWarm := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			_, runAtPace := startPacedPool(t, testOptions{}, isWarm)
			chunked := pace{tokenCount: 3, prefill: referencePace.prefill, interval: 64 * 50 * time.Millisecond}
			hang := chunked.changeInterval(1, 2*time.Minute)
			if outcome := runAtPace(newChatRequest(t, fields), hang); !errors.Is(outcome.Err, stall.ErrStalled) {
				t.Errorf("expected ErrStalled within 2 minutes, actual %v", outcome.Err)
			}
			requireSuccess(t, runAtPace(newChatRequest(t, fields), chunked))
		})
	}
}
