package stall

import (
	"context"
	"fmt"
	"time"

	"lengthwise/internal/scheduling/latency"
)

// unstreamedProbeInterval is the silence after which a server with an unstreamed request is probed, and probed again.
// A probe that fails after this time has met no refusal, but a lack of an answer.
const unstreamedProbeInterval = 5 * time.Second

// detectUnstreamedStall is detectStall for a request of which the server sends nothing before the whole reply. Its
// silence shows nothing, so a hang shows only in the server's health and in a probe.
func (detector *Detector) detectUnstreamedStall(ctx context.Context, stream *Stream) error {
	attempt, server, probe := &stream.attempt, stream.server, &stream.server.probe
	timeout := applyBackoff(minTimeout, maxLevel, false)
	switch {
	case attempt.Evidence != nil && attempt.Evidence.IsServerSuspected():
		timeout = applyBackoff(minTimeout, 1, false)
	case probe.unansweredSendTime > probe.answeredSendTime &&
		server.idleDuration >= detector.now-probe.unansweredSendTime:
		// The probe may wait behind a long prefill, or behind this request on a server with too few slots.
		level := 1 + countTrue(stream.countEarlierStalls() > 0 || attempt.AlternativeCount == 0)
		timeout = max(applyBackoff(minTimeout, level, false),
			time.Duration(server.largestPromptTokenCount)*latency.MaxPrefillPerToken)
	}
	if stream.idleDuration > timeout {
		return fmt.Errorf("%w: no response for %s", ErrStalled, stream.idleDuration)
	}
	if probe.cancel == nil && min(server.idleDuration, detector.now-probe.sendTime) >= unstreamedProbeInterval &&
		stream.canProbe() {
		detector.startProbe(ctx, stream)
	}
	return nil
}
