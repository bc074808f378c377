package runner

import (
	"log/slog"
	"testing"

	"lengthwise/internal/engine"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

var testEvents = request.Output{}.Append(request.TextEvent, []byte(" token"))

// newIdleAttempt returns a running attempt without a generation, whose Sink methods the test calls itself.
func newIdleAttempt(t *testing.T, onUpdate func(*Update)) (*attempt, *follower) {
	pool := engine.NewPool(engine.Options{Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(pool.Close)
	created := &attempt{
		runner: new(Runner), cancel: func() {}, mayPreempt: true, output: newRetainedOutput(position{}),
		job: job{start: &Start{Spec: &request.Spec{Continuable: true}}, pool: pool},
	}
	leader := &follower{observer: Observer{OnUpdate: onUpdate}}
	created.setFollower(leader, 0)
	return created, leader
}

func TestPinAndPreemptionExcludeEachOther(t *testing.T) {
	pinned, leader := newIdleAttempt(t, func(*Update) {})
	pinned.Append(testEvents, 1, true)
	leader.Preempt()
	testutil.ExpectEqual(t, "a pinned attempt is stopping", false, pinned.isStopping)

	preempted, leader := newIdleAttempt(t, func(*Update) {})
	leader.Preempt()
	testutil.ExpectEqual(t, "takes text after a preemption", true, preempted.Append(testEvents, 1, false))
	testutil.ExpectEqual(t, "takes pinning output after a preemption", false, preempted.Append(testEvents, 1, true))
}

func TestLocalTokenAllocatesNothing(t *testing.T) {
	var receivedOffset uint64
	running, leader := newIdleAttempt(t, func(update *Update) { receivedOffset += uint64(len(update.Events)) })
	const tokensPerAcknowledgement = 50
	relayTokens := func() {
		for range tokensPerAcknowledgement {
			running.Append(testEvents, 1, false)
		}
		leader.Acknowledge(receivedOffset)
	}
	testutil.ExpectEqual(t, "allocations", 0, testing.AllocsPerRun(100, relayTokens))
	testutil.ExpectEqual(t, "received bytes", uint64(101*tokensPerAcknowledgement*len(testEvents)), receivedOffset)
}
