package lifecycle

import (
	"cmp"
	"testing"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/fit"
)

const testMaxWait = 10 * time.Second

var tokenEvent = request.Output{}.Append(request.TextEvent, []byte("x"))

type testPool struct {
	serverCount   int
	isContinuable bool
}

func (pool *testPool) GetLimits() Limits {
	return Limits{
		MaxWait: testMaxWait, MaxAttemptCount: 4, MaxCrashCount: 2, ServerCount: pool.serverCount, MaxContextLength: 2000,
	}
}

// serverProfiles gives the servers with these names another profile than 1. That of "described" has the same text.
var serverProfiles = map[string]profile.ID{"short": 2, "revised": 3, "described": 4}

func (pool *testPool) FindProfile(id profile.ID) (profile.Profile, bool) {
	found := profile.Profile{Engine: profile.EngineVLLM, ContextLength: 2000, ContinuesText: pool.isContinuable}
	switch id {
	case serverProfiles["short"]:
		found.ContextLength = 1000
	case serverProfiles["revised"]:
		found.Revision = "2"
	case serverProfiles["described"]:
		found.CanTokenize = true
	}
	return found, id != 0
}

// world plays the log, the cell and the runner of one request. It fails the test if an effect breaks their contracts.
type world struct {
	t       *testing.T
	pool    *testPool
	machine *Machine
	now     time.Duration
	effects []Effect
	spec    *request.Spec

	// stored is the committed state. Its Summary is nil before the acceptance.
	stored request.View
	// applyRecord applies the record in flight, or is nil.
	applyRecord func(entry *request.Entry) bool
	// isClaimed and grantedServer are the cell's view of the request.
	isClaimed     bool
	grantedServer string
	// followedAttempt is the number of the attempt whose end the leader awaits, or 0.
	followedAttempt, lastStartedAttempt       uint32
	isPreemptRequested, isStopRequested       bool
	isRecovering, isLoadingBody, isBodyLoaded bool
	// timerTime is 0 unless a timer is set.
	timerTime time.Duration
}

func newWorld(t *testing.T, pool *testPool, hasLargeBody bool) *world {
	world := &world{t: t, pool: pool, now: time.Second, spec: &request.Spec{Continuable: true}, isClaimed: true, isBodyLoaded: true}
	if hasLargeBody {
		world.spec.BodyChunks = []byte("digest")
	}
	world.machine = New(pool, request.NewView(world.buildEntry(), &request.Accept{Spec: world.spec}, 0))
	return world
}

func (world *world) buildEntry() *request.Entry {
	return &request.Entry{WallTime: world.now.Microseconds(), Clock: world.now.Microseconds()}
}

func (world *world) require(condition bool, rule string) {
	if world.t.Helper(); !condition {
		world.t.Fatalf("expected that %s; actual state %s after effects %v", rule, world.machine.GetState(), formatEffects(world.effects))
	}
}

func (world *world) step(event Event) {
	for _, effect := range world.machine.Step(world.now, event) {
		world.effects = append(world.effects, effect)
		world.applyEffect(effect)
	}
}

func (world *world) applyEffect(effect Effect) {
	switch effect := effect.(type) {
	case StoreRequest:
		world.propose(func(entry *request.Entry) bool {
			world.stored = request.NewView(entry, &request.Accept{
				Spec: world.spec, Server: effect.Server, ProfileId: uint64(effect.Profile),
			}, 1)
			return true
		})
	case CommitStart:
		world.require(effect.Start.Server == world.grantedServer, "an attempt starts in the granted slot")
		isLate := world.stored.StartTime == 0 && measureSince(world.stored.AcceptClock, world.now) >= testMaxWait
		world.require(!isLate, "no first attempt starts after max_wait")
		world.propose(func(entry *request.Entry) bool { return world.stored.ApplyStart(entry, effect.Start) })
	case CommitStop:
		world.propose(func(entry *request.Entry) bool { return world.stored.ApplyStop(entry, effect.Stop) })
	case CommitRestart:
		world.require(fit.CanRestart(world.spec), "only output that no client has received is discarded")
		world.propose(func(*request.Entry) bool {
			world.stored.Output = nil // The store hides it.
			return world.stored.ApplyRestart(effect.Restart)
		})
	case CommitFinish:
		world.require(!world.isClaimed, "a request releases its slot before its result")
		world.propose(func(entry *request.Entry) bool {
			return (effect.FinalFragment == nil || world.stored.ApplyFragment(entry, *effect.FinalFragment)) &&
				world.stored.ApplyFinish(entry, effect.Finish)
		})
	case Recover:
		world.isRecovering = true
	case LoadBody:
		world.require(!world.isClaimed, "a request claims no slot while its body is unavailable")
		world.isLoadingBody = true
	case SetTimer:
		world.timerTime = world.now + effect.Delay
	default:
		world.applyRunnerEffect(effect)
		world.applyCellEffect(effect)
	}
}

func (world *world) applyRunnerEffect(effect Effect) {
	switch effect.(type) {
	case StartAttempt:
		world.require(world.stored.GetStatus() == request.Status_RUNNING && world.applyRecord == nil, "an attempt starts after its commit")
		world.require(world.stored.AttemptCount > world.lastStartedAttempt, "an attempt starts once")
		world.require(world.stored.GetLastAttempt().Server == world.grantedServer, "an attempt holds its slot")
		world.require(!world.stored.Pinned && (world.pool.isContinuable || world.stored.TokenCount == 0), "no attempt follows pinned output")
		own, _ := world.pool.FindProfile(profile.ID(world.stored.ProfileId))
		granted, _ := world.pool.FindProfile(getAttemptProfile(world.stored))
		world.require(world.stored.ProfileId == 0 || own.HasSameText(granted), "no reply has the text of two profiles")
		world.require(world.isBodyLoaded, "an attempt has the body")
		world.followedAttempt, world.lastStartedAttempt = world.stored.AttemptCount, world.stored.AttemptCount
	case AttachAttempt:
		world.require(world.stored.Status == request.Status_RUNNING && world.grantedServer != "", "an attached attempt is open and has a slot")
		world.followedAttempt = world.stored.AttemptCount
	case PreemptAttempt:
		world.require(world.followedAttempt != 0, "only a running attempt is preempted")
		world.isPreemptRequested = true
	case StopAttempt:
		world.require(world.followedAttempt != 0, "only a running attempt is stopped")
		world.isStopRequested = true
	case ReleaseAttempt:
		world.require(world.stored.Status != request.Status_RUNNING, "a runner forgets an attempt only after its end has committed")
	case DetachAttempt:
		world.followedAttempt, world.isPreemptRequested, world.isStopRequested = 0, false, false
	}
}

func (world *world) applyCellEffect(effect Effect) {
	switch effect := effect.(type) {
	case ClaimSlot:
		world.require(!world.isClaimed, "a request has one claim")
		if world.isClaimed = true; effect.IsRunning {
			world.grantedServer = world.stored.GetLastAttempt().Server
		}
	case PinSlot, BindSlot:
		world.require(world.isClaimed, "only a claim is pinned or bound")
	case ReturnSlot, AbandonSlot:
		world.require(world.grantedServer != "" && world.followedAttempt == 0, "a slot is returned once, after its attempt")
		world.grantedServer = ""
	case ReleaseSlot:
		world.require(world.isClaimed && world.followedAttempt == 0, "a claim is released once, after its attempt")
		world.isClaimed, world.grantedServer = false, ""
	}
}

func (world *world) propose(applyRecord func(entry *request.Entry) bool) {
	world.require(world.applyRecord == nil && world.followedAttempt == 0, "a record follows the previous one and all output")
	world.applyRecord = applyRecord
}

func (world *world) admit() { world.step(Admitted{}) }

func (world *world) failStore() {
	world.applyRecord = nil
	world.step(NotStored{})
}

func (world *world) commitSilently() {
	world.require(world.applyRecord(world.buildEntry()), "the log accepts every record")
	world.applyRecord = nil
}

func (world *world) commit() {
	world.commitSilently()
	world.step(Committed{View: world.stored})
}

func (world *world) grant(server string) {
	world.grantedServer = server
	granted := Granted{Server: server, Profile: cmp.Or(serverProfiles[server], 1)}
	if server == "undescribed" { // As under release 0.4.
		granted.Profile = 0
	}
	world.step(granted)
}

func (world *world) addToken(isPinned bool) {
	isPinned = isPinned || !world.pool.isContinuable
	fragment := request.Fragment{Attempt: world.followedAttempt, TokenCount: 1, Pinned: isPinned, Events: tokenEvent}
	if world.require(world.stored.ApplyFragment(world.buildEntry(), fragment), "the log accepts all output"); isPinned {
		world.refusePreemption()
	}
}

func (world *world) refusePreemption() {
	world.isPreemptRequested = false
	world.step(PreemptionRefused{})
}

func (world *world) endAttempt(end *runner.End) {
	world.followedAttempt, world.isPreemptRequested, world.isStopRequested = 0, false, false
	world.step(AttemptEnded{End: end, TokenCount: world.stored.TokenCount, HasOutput: world.stored.IsBound()})
}

func (world *world) advanceClock(duration time.Duration) {
	if world.now += duration; world.timerTime != 0 && world.timerTime <= world.now {
		world.timerTime = 0
		world.step(DeadlineExpired{})
	}
}

// inherit starts the next term, which has lost the record in flight.
func (world *world) inherit(canAttach bool) {
	world.applyRecord, world.isClaimed, world.grantedServer, world.timerTime = nil, false, "", 0
	world.isLoadingBody, world.isBodyLoaded = false, len(world.spec.BodyChunks) == 0
	world.machine = NewInherited(world.pool, request.View{Summary: world.stored.Summary, TokenCount: world.stored.TokenCount})
	world.step(Inherited{CanAttach: canAttach})
}

func (world *world) recoverState() {
	world.isRecovering = false
	world.step(Recovered{View: world.stored})
}

func (world *world) loadBody() {
	world.isLoadingBody, world.isBodyLoaded = false, true
	world.step(BodyLoaded{})
}
