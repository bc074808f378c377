package placement

import "time"

// hysteresis turns noisy evidence into a stable condition. Evidence accumulates in a level between 0 and threshold.
// The condition is active from when the level reaches threshold until it has not done so for hold.
type hysteresis struct {
	threshold, hold time.Duration

	level time.Duration
	// startTime and endTime bound the latest period of activity.
	startTime, endTime time.Duration
}

// addEvidence raises the level by amount, or lowers it if amount is negative.
func (h *hysteresis) addEvidence(now, amount time.Duration) {
	h.level = min(max(h.level+amount, 0), h.threshold)
	if h.level < h.threshold || amount <= 0 {
		return
	}
	if !h.isActive(now) {
		h.startTime = now
	}
	h.endTime = now + h.hold
}

// recordInterval counts an interval for the condition if isEvidence, and otherwise against it.
func (h *hysteresis) recordInterval(now, interval time.Duration, isEvidence bool) {
	if !isEvidence {
		interval = -interval
	}
	h.addEvidence(now, interval)
}

func (h *hysteresis) isActive(now time.Duration) bool { return now < h.endTime }

func (h *hysteresis) reset() { h.level, h.endTime = 0, 0 }
