package lifecycle

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/openai"
)

var seedCount = flag.Uint64("seeds", 5000, "number of random event orders")

// TestRandomEventOrders disturbs a request at random, and then lets every pending answer arrive. world checks each effect.
// The request must then have exactly one result and no slot. Equal seeds give equal runs.
func TestRandomEventOrders(t *testing.T) {
	visitedStates := map[State]bool{}
	var seed uint64
	defer func() {
		if t.Failed() {
			t.Logf("seed=%d", seed)
		}
	}()
	for seed = range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		world := newWorld(t, &testPool{serverCount: 1 + random.IntN(3), isContinuable: random.IntN(4) > 0}, random.IntN(4) == 0)
		world.spec.Traits = uint32(openai.TraitUnstreamed) * uint32(seed%2)
		for range random.IntN(60) {
			visitedStates[world.machine.GetState()] = true
			actions := world.listAnswers(random)
			if random.IntN(2) == 0 || len(actions) == 0 {
				actions = world.listDisturbances(random)
			}
			actions[random.IntN(len(actions))]()
		}
		world.step(ReaderReturned{})
		for stepCount := 0; world.machine.GetState() != Done; stepCount++ {
			answers := world.listAnswers(random)
			world.require(len(answers) > 0 && stepCount < 100, "the request ends")
			answers[random.IntN(len(answers))]()
		}
		world.require(world.stored.Summary == nil || world.stored.IsFinished(), "an accepted request has a result")
		world.require(world.stored.Summary == nil || !world.isClaimed && world.followedAttempt == 0, "no slot leaks")
	}
	if len(visitedStates) != len(stateNames) {
		t.Errorf("expected all %d states, actual %v", len(stateNames), slices.Sorted(maps.Keys(visitedStates)))
	}
}

// listAnswers returns what a healthy log, cell and runner can do next.
func (world *world) listAnswers(random *rand.Rand) (actions []func()) {
	addAction := func(isPossible bool, action func()) {
		if isPossible && world.machine.GetState() != Done {
			actions = append(actions, action)
		}
	}
	isRunning := world.followedAttempt != 0
	addAction(world.machine.GetState() == Reserving, world.admit)
	addAction(world.applyRecord != nil, world.commit)
	addAction(world.machine.IsAwaitingEndOfLosses(), func() { world.step(LossesEnded{}) })
	addAction(world.isRecovering, world.recoverState)
	addAction(world.isLoadingBody, world.loadBody)
	addAction(world.isClaimed && world.grantedServer == "", func() { world.grant(fmt.Sprint(random.IntN(world.pool.serverCount))) })
	addAction(isRunning, func() { world.addToken(false) })
	addAction(isRunning, func() { world.endAttempt(attemptEnds["finished"]) })
	addAction(world.isStopRequested || world.isPreemptRequested, func() { world.endAttempt(attemptEnds["preempted"]) })
	return actions
}

// listDisturbances returns the faults, the actions of clients and the stale events that are possible now.
func (world *world) listDisturbances(random *rand.Rand) []func() {
	actions := []func(){
		func() { world.step(Preempted{}) },
		func() { world.step(DeadlineExpired{}) },
		func() { world.step(ProfileLost{}) },
		func() { world.step(ServerLeaving{CanMove: random.IntN(2) == 0}) },
		func() { world.step(ReaderReturned{}) },
		func() { world.advanceClock(time.Duration(random.IntN(4000)) * time.Millisecond) },
	}
	addAction := func(isPossible bool, action func()) {
		if isPossible {
			actions = append(actions, action)
		}
	}
	state, isRunning := world.machine.GetState(), world.followedAttempt != 0
	endNames := slices.Sorted(maps.Keys(attemptEnds))
	for range 4 {
		addAction(isRunning, func() { world.endAttempt(attemptEnds[endNames[random.IntN(len(endNames))]]) })
	}
	addAction(isRunning && random.IntN(4) == 0, func() { world.addToken(true) })
	addAction(world.isClaimed && world.grantedServer == "", func() {
		world.grant(slices.Sorted(maps.Keys(serverProfiles))[random.IntN(len(serverProfiles))])
	})
	addAction(world.isPreemptRequested, world.refusePreemption)
	addAction(state == Accepting && random.IntN(8) == 0, world.failStore)
	addAction(state != Reserving && random.IntN(8) == 0, func() { world.step(Aborted{Failure: NewCancelledFailure()}) })
	addAction(world.stored.TokenCount > 0, func() { world.step(ReaderLost{}) })
	addAction(state != Done, func() { world.changeLeader(random) })
	return actions
}

// changeLeader ends the term. The record in flight commits or not.
func (world *world) changeLeader(random *rand.Rand) {
	if world.step(Fenced{}); world.applyRecord != nil && random.IntN(2) == 0 {
		world.commitSilently()
	}
	if world.stored.Summary != nil && !world.stored.IsFinished() {
		world.inherit(random.IntN(2) == 0)
	}
}
