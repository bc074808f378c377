package cell

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/scheduler"
)

var (
	startTime   = time.Unix(1000, 0)
	attemptEnds = map[string]AttemptEnd{
		"completed": EndCompleted, "disconnected": EndDisconnected, "busy": EndBusy, "failed": EndFailed,
		"cannot-continue": EndCannotContinue, "context-exceeded": EndContextExceeded,
	}
	checkStatuses = map[string]capacity.CheckStatus{
		"failed": capacity.CheckFailed, "unreachable": capacity.CheckUnreachable, "unanswered": capacity.CheckUnanswered,
	}
	actionNames = map[Action]string{
		ActionRefuse: "refuse", ActionGrant: "grant", ActionPreempt: "preempt", ActionLease: "lease", ActionRevoke: "revoke",
		ActionDecline: "decline", ActionServerProgresses: "server-progresses", ActionServerSuspected: "server-suspected",
	}
)

// TestScenarios runs the scripts in testdata, one for each rule of this package and of package capacity.
// Each "run" starts a new cell with the given servers. Its "show" argument adds "checks", "notices", "outages" or
// "free-slots" to the output.
// The method applyCommand defines the commands. The flag -rewrite updates the expected output.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			run := &scenario{
				t: t, now: startTime, cell: New(scheduler.Options{Seed: 1}, startTime), results: map[string]CheckResult{},
				tokenCounts: map[scheduler.JobID]int{}, tokenIntervals: map[scheduler.JobID]time.Duration{}, tokenTimes: map[scheduler.JobID]time.Time{},
			}
			var urls []string
			data.ScanArgs(t, "servers", &urls)
			data.ScanArgs(t, "slots", &run.slotCount)
			data.MaybeScanArgs(t, "show", &run.shown)
			run.step(run.buildConfigure(urls))
			for line := range strings.Lines(data.Input) {
				if fields := strings.Fields(line); fields[0] != "#" {
					run.applyCommand(fields[0], fields[1:])
				}
			}
			return run.output.String()
		})
	})
}

// scenario plays the sessions and the servers of one cell.
type scenario struct {
	t             *testing.T
	cell          *Cell
	slotCount     int
	shown         string
	now, wakeTime time.Time
	output        strings.Builder
	// results holds each server's answer to a health check. The default passes.
	results     map[string]CheckResult
	tokenCounts map[scheduler.JobID]int
	// tokenIntervals holds the jobs that generate as time advances, and tokenTimes the times of their last tokens.
	tokenIntervals map[scheduler.JobID]time.Duration
	tokenTimes     map[scheduler.JobID]time.Time
}

func (run *scenario) applyCommand(command string, arguments []string) {
	switch command {
	case "start": // start DOWN_SERVER...
		run.step(Start{DownServers: arguments})
	case "start-ejected": // start-ejected EJECTED_SERVER...
		run.step(Start{EjectedServers: arguments})
	case "configure": // configure SERVER[:ATTRIBUTE]...
		run.step(run.buildConfigure(arguments))
	case "advance": // advance DURATION
		run.advanceClock(run.parseDuration(arguments[0]))
	case "health": // health SERVER passed|failed|unreachable|unanswered
		run.results[arguments[0]] = CheckResult{Status: checkStatuses[arguments[1]], Cause: arguments[1]}
	case "generation": // generation SERVER failed|unanswered
		run.results["generation "+arguments[0]] = CheckResult{Status: checkStatuses[arguments[1]], Cause: arguments[1]}
	case "load": // load SERVER USED_TOKENS TOKEN_CAPACITY
		run.results[arguments[0]] = CheckResult{UsedTokenCount: run.parseInteger(arguments[1]), TokenCapacity: run.parseInteger(arguments[2])}
	case "restore-gain": // restore-gain DURATION_PER_TOKEN
		run.step(RestoreCache{Gain: run.parseDuration(arguments[0])})
	case "hold": // hold SERVER...
		run.step(HoldSlots{Servers: arguments})
	case "release": // release closed|adopted
		run.step(ReleaseSlots{IsImmediate: arguments[0] == "adopted"})
	case "release-delay":
		run.printLine("release delay over 200 ms:", run.cell.GetStatus().ReleaseDelay > 200*time.Millisecond)
	case "limits":
		run.printLimits()
	default:
		for id := range strings.SplitSeq(arguments[0], ",") {
			run.applyJobCommand(command, scheduler.JobID(run.parseInteger(id)), arguments[1:])
		}
	}
}

// applyJobCommand runs a command whose first argument is a list of jobs, for one of them.
func (run *scenario) applyJobCommand(command string, id scheduler.JobID, arguments []string) {
	job := scheduler.Job{ID: id, Continuable: true, PromptTokenCount: 100}
	switch command {
	case "submit": // submit JOBS [low-priority] [pinned] [two-choices] [spare] [may-overflow]
		if slices.Contains(arguments, "two-choices") {
			job.ChoiceCount = 2
		}
		job.Yields, job.Continuable = slices.Contains(arguments, "low-priority"), !slices.Contains(arguments, "pinned")
		input := Submit{Job: job, NeedsSpareSlot: slices.Contains(arguments, "spare")}
		if slices.Contains(arguments, "may-overflow") {
			input.OverflowSlotCount = 1
		}
		run.step(input)
	case "adopt": // adopt JOBS SERVER
		run.step(Adopt{job, scheduler.History{RunningOn: arguments[0]}})
	case "lease": // lease LEASES
		run.step(RequestLease{Lease: id})
	case "return": // return LEASES
		run.step(ReturnLease{id})
	case "use": // use JOBS LEASE
		run.step(UseLease{scheduler.JobID(run.parseInteger(arguments[0])), job})
	case "fill": // fill FIRST_JOB COUNT SERVER, with jobs that have no token
		for ; job.ID < id+scheduler.JobID(run.parseInteger(arguments[0])); job.ID++ {
			run.step(Adopt{job, scheduler.History{RunningOn: arguments[1]}})
		}
	case "pin": // pin JOBS
		run.step(Pin{id})
	case "queue": // queue JOBS, which another cell has admitted
		run.step(Adopt{Job: job})
	case "low-priority": // low-priority JOBS
		run.step(SetLowPriority{id, true})
	case "tokens": // tokens JOBS ADDED_COUNT
		run.tokenCounts[id] += run.parseInteger(arguments[0])
		run.step(Progress{{Job: id, TokenCount: run.tokenCounts[id]}})
	case "generate": // generate JOBS TOKEN_INTERVAL
		run.tokenIntervals[id], run.tokenTimes[id] = run.parseDuration(arguments[0]), run.now
	case "mute": // mute JOBS, which are then not reported
		delete(run.tokenIntervals, id)
	case "end": // end JOBS ATTEMPT_END
		delete(run.tokenIntervals, id)
		run.step(EndAttempt{id, attemptEnds[arguments[0]], run.tokenCounts[id]})
	case "remove": // remove JOBS ATTEMPT_END
		delete(run.tokenIntervals, id)
		run.step(RemoveJob{id, attemptEnds[arguments[0]], run.tokenCounts[id]})
	default:
		run.t.Fatalf("unknown command %q", command)
	}
}

func (run *scenario) buildConfigure(servers []string) Configure {
	input := Configure{Scheduler: scheduler.Options{Seed: 1}}
	for _, text := range servers {
		url, attribute, _ := strings.Cut(text, ":")
		server := Server{
			URL: url, Slots: run.slotCount, IsDraining: attribute == "draining", IsPreemptible: attribute == "preemptible",
			IsOutOfService: attribute == "pending" || attribute == "down", NeedsFreeSlot: attribute == "pending",
			NeedsNewEpoch: attribute == "labelled",
		}
		if host, _, hasHost := strings.Cut(url, "/"); hasHost {
			server.Host = host
		}
		if attribute == "described" {
			server.Epoch = 1
		}
		input.Servers = append(input.Servers, server)
	}
	return input
}

func (run *scenario) advanceClock(duration time.Duration) {
	for endTime := run.now.Add(duration); run.now.Before(endTime); {
		reportTime := run.now.Truncate(TickInterval).Add(TickInterval)
		run.now = slices.MinFunc([]time.Time{endTime, run.wakeTime, reportTime}, time.Time.Compare)
		var progress Progress
		for _, id := range slices.Sorted(maps.Keys(run.tokenIntervals)) {
			if count := run.now.Sub(run.tokenTimes[id]) / run.tokenIntervals[id]; run.now.Equal(reportTime) {
				run.tokenCounts[id], run.tokenTimes[id] = run.tokenCounts[id]+int(count), run.tokenTimes[id].Add(count*run.tokenIntervals[id])
				progress = append(progress, JobProgress{Job: id, TokenCount: run.tokenCounts[id]})
			}
		}
		run.step(progress)
	}
}

// step prints the cell's output and answers its health checks at once.
func (run *scenario) step(inputs ...Input) {
	output := run.cell.Step(run.now, inputs...)
	run.wakeTime = output.WakeTime
	for _, event := range output.Events {
		run.printLine(event.Server, event.State, event.Cause)
	}
	for _, decision := range output.Decisions {
		if name := actionNames[decision.Action]; name != "" && (decision.Action < ActionServerProgresses || run.shown == "notices") {
			run.printLine(name, decision.Job, decision.Server)
		} else if decision.Action == ActionServerHasFreeSlot && run.shown == "free-slots" {
			run.printLine("free-slot", decision.Job)
		}
	}
	for _, outage := range output.Outages {
		if run.shown == "outages" {
			run.printLine("outage of", outage.Server, "in epoch", outage.Epoch)
		}
	}
	var results []Input
	for _, check := range output.Checks {
		result := run.results[check.Server]
		if generation, exists := run.results["generation "+check.Server]; exists && check.GenerationTokenCount > 0 {
			result = generation
		}
		if result.Server, result.IsGeneration = check.Server, check.GenerationTokenCount > 0; !check.NeedsLoad {
			result.TokenCapacity = 0
		}
		if results = append(results, result); run.shown == "checks" {
			run.printLine("check", check.Server, map[bool]string{true: "with load"}[check.NeedsLoad]+
				map[bool]string{true: "with a prompt"}[result.IsGeneration])
		} else if run.shown == "outages" && check.NeedsIdentity {
			run.printLine("identify", check.Server)
		}
	}
	if len(results) > 0 {
		run.step(results...)
	}
}

func (run *scenario) printLimits() {
	values := []any{"limits"}
	for _, server := range run.cell.servers {
		if values = append(values, fmt.Sprintf("%s=%d", server.URL, server.limit)); server.tokenBudget > 0 {
			values = append(values, fmt.Sprintf("(%d tokens)", server.tokenBudget))
		}
	}
	run.printLine(values...)
}

func (run *scenario) printLine(values ...any) {
	fmt.Fprintf(&run.output, "%.1fs %s\n", run.now.Sub(startTime).Seconds(), strings.TrimSpace(fmt.Sprintln(values...)))
}

func (run *scenario) parseInteger(text string) int {
	value, err := strconv.Atoi(text)
	if err != nil {
		run.t.Fatal(err)
	}
	return value
}

func (run *scenario) parseDuration(text string) time.Duration {
	value, err := time.ParseDuration(text)
	if err != nil {
		run.t.Fatal(err)
	}
	return value
}
