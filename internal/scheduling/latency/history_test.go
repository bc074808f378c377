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
			history.AddTokens(now, step, int(step/tokenInterval), 1)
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

func TestHistoryFollowsServerWithFewerStreams(t *testing.T) {
	var history History
	for now := time.Second; now <= 10*time.Second; now += time.Second {
		for range 16 {
			history.AddTokens(now, time.Second, 30, 16)
		}
	}
	for now := 11 * time.Second; now <= 30*time.Second; now += time.Second {
		history.AddTokens(now, time.Second, 10, 1)
	}
	if actual := history.ComputeSummary().TokenInterval; actual < 67*time.Millisecond {
		t.Errorf("token interval is %s after 20 s at 100 ms, expected at least twice the earlier 33 ms", actual)
	}
}
