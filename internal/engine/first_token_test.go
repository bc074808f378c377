package engine

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestRoleChunkPreventsRelocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, runAtPace := startPacedPool(t, Options{}, false)
		state := newChatRequest(t, "")
		state.RemainingWait = 3 * time.Second
		requireSuccess(t, runAtPace(state, pace{tokenCount: 3, prefill: 9 * time.Second}))
	})
}

func TestUnexpectedlyLongPrefillCompletesByThirdAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, runAtPace := startPacedPool(t, Options{}, true)
		cached, uncached := newChatRequest(t, ""), newChatRequest(t, "")
		cached.Spec.PromptTokenCount, uncached.Spec.PromptTokenCount = 12000, 12000
		requireSuccess(t, runAtPace(cached, referencePace))
		slowPace := pace{tokenCount: 3, prefill: 2 * time.Minute}
		for range 2 {
			testutil.ExpectEqual(t, "is terminal", false, errors.Is(runAtPace(uncached, slowPace).Err, ErrUnresponsive))
		}
		requireSuccess(t, runAtPace(uncached, slowPace))
	})
}
