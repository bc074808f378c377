package latency

import (
	"testing"
	"time"
)

func TestHistoryFollowsOnlyLastingSlowness(t *testing.T) {
	const step, usualPrefill = 150 * time.Millisecond, 100 * time.Millisecond
	var history History
	var now time.Duration
	generate := func(duration, tokenInterval, prefill time.Duration) Summary {
		for end := now + duration; now < end; now += step {
			history.AddTokens(now, step, int(step/tokenInterval))
			history.AddPrefill(now, prefill, usualPrefill)
		}
		return history.ComputeSummary()
	}
	generate(time.Minute, 30*time.Millisecond, usualPrefill)
	brief := generate(3*time.Second, step, 3*time.Second)
	if brief.TokenInterval > 40*time.Millisecond || brief.LatePrefillShare > 0.2 {
		t.Errorf("after 3 s of slowness: expected under 40 ms per token and 20%% late prefills, actual %+v", brief)
	}
	lasting := generate(30*time.Second, step, time.Second)
	if lasting.TokenInterval < 60*time.Millisecond || lasting.LatePrefillShare < 0.7 {
		t.Errorf("after 30 s more: expected over 60 ms per token and 70%% late prefills, actual %+v", lasting)
	}
}
