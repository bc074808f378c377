package lifecycle

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cell"
)

// attemptEnds names the ways in which a scenario or an exploration ends an attempt.
var attemptEnds = map[string]*runner.End{
	"finished":      {Reason: request.StopReason_FINISHED, Result: &request.Result{FinishReason: "stop"}},
	"withheld":      {Reason: request.StopReason_FINISHED, Result: &request.Result{}, FinalEvents: tokenEvent, FinalTokenCount: 1},
	"preempted":     {Reason: request.StopReason_PREEMPTED},
	"failed":        {Reason: request.StopReason_SERVER_FAILED, Error: "reset"},
	"crashed":       {Reason: request.StopReason_SERVER_FAILED, Error: "reset", HasServerCrashed: true},
	"unreached":     {Reason: request.StopReason_SERVER_FAILED, Error: "refused", IsUnreached: true},
	"unresponsive":  {Reason: request.StopReason_SERVER_FAILED, Error: "stalled", IsUnresponsive: true},
	"relocated":     {Reason: request.StopReason_SERVER_BUSY, Error: "queued", IsRelocated: true},
	"busy":          {Reason: request.StopReason_SERVER_BUSY, Error: "429"},
	"rejected":      {Reason: request.StopReason_SERVER_FAILED, Error: "400", Rejection: &request.Failure{Code: "bad_request"}},
	"misconfigured": {Reason: request.StopReason_SERVER_FAILED, Error: "401", Rejection: &request.Failure{Code: "bad_key"}, IsMisconfigured: true},
	"sidecar-lost":  {Reason: request.StopReason_SERVER_FAILED, Error: "silent", IsRunnerLost: true},
	"too-long":      {Reason: request.StopReason_SERVER_FAILED, Rejection: &request.Failure{Code: openai.CodeContextExceeded}},
	"context-full":  {Reason: request.StopReason_FINISHED, Result: &request.Result{FinishReason: "length"}, IsContextFull: true},
	"new-turn":      {Reason: request.StopReason_SERVER_FAILED, Error: "new turn", CannotContinue: true},
	"unknown":       {Reason: request.StopReason_LEADER_CHANGED, Error: "unknown attempt"},
	"runner-lost":   {Reason: request.StopReason_LEADER_CHANGED, Error: "silent", IsRunnerLost: true},
}

var slotEndNames = map[cell.AttemptEnd]string{
	cell.EndUnused: "unused", cell.EndCompleted: "completed", cell.EndDisconnected: "disconnected", cell.EndBusy: "busy",
	cell.EndFailed: "failed", cell.EndCannotContinue: "cannot-continue", cell.EndContextExceeded: "context-exceeded",
	cell.EndEvicted: "evicted",
}

// TestScenarios runs the scripts in testdata. Each "run" starts with a new request, and prints every command with the
// state and the effects that follow it, or the last of a line. applyCommand defines the commands.
// The flag -rewrite updates the expected output.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			world := newWorld(t, &testPool{serverCount: 3, isContinuable: !data.HasArg("not-continuable")}, data.HasArg("large-body"))
			data.MaybeScanArgs(t, "servers", &world.pool.serverCount)
			if data.HasArg("unstreamed") {
				world.spec.Traits = uint32(openai.TraitUnstreamed)
			}
			var output strings.Builder
			for line := range strings.Lines(data.Input) {
				fields := strings.Fields(line)
				for command := range strings.SplitSeq(line, ";") {
					world.effects = nil
					words := strings.Fields(command)
					world.applyCommand(words[0], words[1:])
				}
				result := append([]string{world.machine.GetState().String()}, formatEffects(world.effects)...)
				fmt.Fprintf(&output, "%s: %s\n", strings.Join(fields, " "), strings.Join(result, ", "))
			}
			return output.String()
		})
	})
}

func (world *world) applyCommand(command string, arguments []string) {
	switch command {
	case "admit":
		world.admit()
	case "commit": // Applies the record in flight.
		world.commit()
	case "not-stored":
		world.failStore()
	case "grant": // grant SERVER
		world.grant(arguments[0])
	case "preempt":
		world.step(Preempted{})
	case "token": // token [pinned]
		world.addToken(slices.Contains(arguments, "pinned"))
	case "refuse":
		world.refusePreemption()
	case "end": // end KIND
		world.endAttempt(attemptEnds[arguments[0]])
	case "leave": // leave [stranded]
		world.step(ServerLeaving{CanMove: len(arguments) == 0})
	case "profile-lost":
		world.step(ProfileLost{})
	case "losses-ended":
		world.step(LossesEnded{})
	case "cancel":
		world.step(Aborted{Failure: NewCancelledFailure()})
	case "reader-lost":
		world.step(ReaderLost{})
	case "reader-returned":
		world.step(ReaderReturned{})
	case "advance": // advance DURATION
		duration, err := time.ParseDuration(arguments[0])
		if err != nil {
			world.t.Fatal(err)
		}
		world.advanceClock(duration)
	case "fence":
		world.step(Fenced{})
	case "inherit": // inherit [attach]
		world.inherit(slices.Contains(arguments, "attach"))
	case "recover":
		world.recoverState()
	case "load-body":
		world.loadBody()
	default:
		world.t.Fatalf("unknown command %q", command)
	}
}

func formatEffects(effects []Effect) (texts []string) {
	for _, effect := range effects {
		texts = append(texts, strings.Join(slices.DeleteFunc(describeEffect(effect), func(word string) bool { return word == "" }), " "))
	}
	return texts
}

func describeEffect(effect Effect) []string {
	name := strings.TrimPrefix(fmt.Sprintf("%T", effect), "lifecycle.")
	selectWord := func(isPresent bool, word string) string { return map[bool]string{true: word}[isPresent] }
	switch effect := effect.(type) {
	case StoreRequest:
		return []string{name, effect.Server}
	case CommitStart:
		return []string{name, effect.Start.Server, selectWord(!effect.IsUrgent, "deferred")}
	case CommitStop:
		return []string{name, effect.Stop.Reason.String(), selectWord(effect.Stop.Unserved, "unserved"), selectWord(!effect.IsUrgent, "deferred")}
	case CommitFinish:
		return []string{
			name, effect.Finish.Result.Failure.GetCode(), fmt.Sprint("tokens=", effect.Finish.Result.Usage.CompletionTokenCount),
			selectWord(effect.FinalFragment != nil, "with-output"), selectWord(!effect.IsUrgent, "deferred"),
		}
	case ClaimSlot:
		return []string{name, selectWord(effect.IsRunning, "running"), selectWord(effect.IsPinned, "pinned")}
	case ReturnSlot:
		return []string{name, slotEndNames[effect.End]}
	case ReleaseSlot:
		return []string{name, slotEndNames[effect.End]}
	case SetTimer:
		return []string{name, effect.Delay.String()}
	default:
		return []string{name}
	}
}

func TestMeasureWaitRunsFromLastToken(t *testing.T) {
	world := newWorld(t, &testPool{serverCount: 2, isContinuable: true}, false)
	expectWait := func(situation string, expected time.Duration) {
		t.Helper()
		if actual := MeasureWait(world.stored, world.now); actual != expected {
			t.Errorf("%s: expected wait %s, actual %s", situation, expected, actual)
		}
	}
	runCommands := func(script string) {
		for command := range strings.SplitSeq(script, ";") {
			fields := strings.Fields(command)
			world.applyCommand(fields[0], fields[1:])
		}
	}
	runCommands("grant a; admit; commit; advance 8s")
	expectWait("open attempt without output", 8*time.Second)
	runCommands("token; advance 1s")
	expectWait("open attempt with output", 0)
	runCommands("preempt; end preempted; commit; advance 20s")
	expectWait("paused", 20*time.Second)
	runCommands("grant b; commit; advance 1s; preempt; end preempted; commit; advance 9s")
	expectWait("paused again without a token", 30*time.Second)
}

func TestRelocationAfterLongOutputSeparatesFailures(t *testing.T) {
	for tokenCount, expected := range map[int]int{FailureResetTokenCount - 1: 1, FailureResetTokenCount: 0} {
		world := newWorld(t, &testPool{serverCount: 3, isContinuable: true}, false)
		script := "grant a; admit; commit; token; end failed; commit; grant b; commit; " +
			strings.Repeat("token; ", tokenCount) + "end relocated; commit"
		for command := range strings.SplitSeq(script, ";") {
			fields := strings.Fields(command)
			world.applyCommand(fields[0], fields[1:])
		}
		if actual := world.stored.CountSuspectFailures(); actual != expected {
			t.Errorf("after %d tokens: expected %d suspect failures, actual %d", tokenCount, expected, actual)
		}
	}
}
