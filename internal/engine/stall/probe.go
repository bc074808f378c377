package stall

import (
	"context"
	"time"
)

// serverProbe is the state of a server's one-token requests. Engines admit requests in order, so an answer shows
// that the server generates and that its earlier requests have a slot. Times are values of Detector.now, or 0.
type serverProbe struct {
	// sendTime belongs to the last probe, and answeredSendTime to the last one that got its token.
	sendTime, answeredSendTime time.Duration
	// unansweredSendTime belongs to the last one that timed out.
	unansweredSendTime time.Duration
	// cancel ends the running probe. It is nil while there is none.
	cancel context.CancelFunc
}

// startDueProbe sends a probe if its answer, or the lack of one, would change the stream's timeout.
func (detector *Detector) startDueProbe(ctx context.Context, stream *Stream, assessment *assessment) {
	server, probe := stream.server, &stream.server.probe
	// The probe is sent as late as its result can precede an abort.
	delay := max(assessment.expected, assessment.baseTimeout-minTimeout+evidenceDelay)
	if assessment.moveTime > 0 {
		delay = min(delay, assessment.moveTime-minTimeout+evidenceDelay)
	}
	if probe.cancel != nil || stream.idleDuration < delay || stream.isTokenDue() || stream.abortFailsRequest() ||
		!detector.model.HasPrefillSample() {
		return
	}
	mayBeQueued := stream.isPrefilling() && !stream.hasSlot() && !stream.precedesProbe(probe.sendTime)
	hasCounter := stream.usesCounter() && server.counter.isCurrent(detector.now) // A probe's token would look like progress.
	mayBeHung := !hasCounter && server.idleDuration >= delay && (probe.sendTime == 0 || detector.now-probe.sendTime >= minTimeout)
	if (mayBeQueued || mayBeHung) && stream.canProbe() {
		detector.startProbe(ctx, stream)
	}
}

func (detector *Detector) startProbe(ctx context.Context, stream *Stream) {
	attempt, probe := &stream.attempt, &stream.server.probe
	ctx, cancel := context.WithCancel(ctx)
	probe.sendTime, probe.cancel = detector.now, cancel
	detector.checks.Go(func() {
		defer cancel()
		err := detector.options.GenerateToken(ctx, attempt.Server, attempt.IsChat)
		detector.mutex.Lock()
		defer detector.mutex.Unlock()
		if probe.cancel = nil; err == nil {
			probe.answeredSendTime = probe.sendTime
		} else if ctx.Err() == nil && detector.now-probe.sendTime >= unstreamedProbeInterval {
			probe.unansweredSendTime = probe.sendTime
		}
	})
}

// isProbeOverdue reports whether the stream's server does not answer a probe although it has a free slot. Other clients may
// hold that slot, and their progress is invisible, so this is evidence only until the request has stalled once.
func (detector *Detector) isProbeOverdue(stream *Stream) bool {
	probe := &stream.server.probe
	return probe.cancel != nil && stream.countEarlierStalls() == 0 && stream.canProbe() &&
		detector.now-probe.sendTime >= addMargin(detector.model.EstimatePrefill(0).Upper)-evidenceDelay
}

func (stream *Stream) canProbe() bool {
	return stream.attempt.Evidence != nil && stream.attempt.Evidence.HasFreeSlot()
}

// precedesProbe reports whether the stream's request reached the server before a probe with sendTime.
func (stream *Stream) precedesProbe(sendTime time.Duration) bool {
	return sendTime >= stream.startTime+evidenceDelay
}

// hasSlot reports whether the engine is known to have taken the request from its queue. A proxy may send
// an opening event of its own, so such an event counts only where no token need follow it.
func (stream *Stream) hasSlot() bool {
	return stream.precedesProbe(stream.server.probe.answeredSendTime) || stream.attempt.MayBuffer && stream.hasOpeningEvent.Load()
}
