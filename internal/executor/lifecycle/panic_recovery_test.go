package lifecycle

import (
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/testing/testutil"
)

// panickingPool fails when the machine asks for its limits.
type panickingPool struct{ *testPool }

func (panickingPool) GetLimits() Limits { panic("malformed pool") }

func (world *world) expectInternalErrorAfter(event Event) {
	effects, err := world.machine.StepIsolated(world.now, event)
	testutil.ExpectErrorContains(world.t, err, "panic")
	for _, effect := range effects {
		world.applyEffect(effect)
	}
	world.commit()
	testutil.ExpectEqual(world.t, "error", "internal_error", world.stored.GetResult().GetFailure().GetCode())
	testutil.ExpectEqual(world.t, "state", Done, world.machine.GetState())
}

func newRunningWorld(t *testing.T) *world {
	world := newWorld(t, &testPool{serverCount: 2, isContinuable: true}, false)
	world.grant("a")
	world.admit()
	world.commit()
	world.addToken(false)
	return world
}

func TestPanicOnStoredOutputFailsRequest(t *testing.T) {
	world := newRunningWorld(t)
	world.endAttempt(attemptEnds["failed"])
	world.commitSilently()
	world.machine.pool = panickingPool{world.pool}
	world.expectInternalErrorAfter(Committed{View: world.stored})
}

func TestEndWithoutResultFailsRequest(t *testing.T) {
	world := newRunningWorld(t)
	world.followedAttempt = 0
	world.expectInternalErrorAfter(AttemptEnded{End: &runner.End{Reason: request.StopReason_FINISHED}, TokenCount: 1})
}
