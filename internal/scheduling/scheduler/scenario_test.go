package scheduler

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/prefix"
)

// TestScenarios runs the scripts in testdata. Each shows one rule, and has another output without it. Every "run" starts
// a new scheduler. The method applyCommand defines the commands. The flag -rewrite updates the expected output.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			pool := newTestPool()
			for line := range strings.Lines(data.Input) {
				if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
					arguments := parseArguments(t, fields[1:])
					pool.applyCommand(fields[0], arguments)
					if len(arguments.named) > 0 {
						t.Fatalf("command %q: unknown arguments %v", line, arguments.named)
					}
				}
			}
			return pool.formatLog()
		})
	})
}

// arguments holds a command's first word, and its other words in the form name or name=value. Reading one removes it.
type arguments struct {
	t     *testing.T
	first string
	named map[string]string
}

func parseArguments(t *testing.T, fields []string) arguments {
	parsed := arguments{t: t, named: map[string]string{}}
	for index, field := range fields {
		if name, value, hasValue := strings.Cut(field, "="); hasValue || index > 0 {
			parsed.named[name] = value
		} else {
			parsed.first = field
		}
	}
	return parsed
}

func takeValue[Value any](arguments arguments, name string, fallback Value, parse func(string) (Value, error)) Value {
	text, isSet := arguments.named[name]
	if !isSet {
		return fallback
	}
	delete(arguments.named, name)
	value, err := parse(text)
	if err != nil {
		arguments.t.Fatalf("argument %s=%s: %v", name, text, err)
	}
	return value
}

func (arguments arguments) takeInteger(name string, fallback int) int {
	return takeValue(arguments, name, fallback, strconv.Atoi)
}

func (arguments arguments) takeFloat(name string, fallback float64) float64 {
	return takeValue(arguments, name, fallback, func(text string) (float64, error) { return strconv.ParseFloat(text, 64) })
}

func (arguments arguments) takeDuration(name string, fallback time.Duration) time.Duration {
	return takeValue(arguments, name, fallback, time.ParseDuration)
}

func (arguments arguments) takeText(name string) string {
	return takeValue(arguments, name, "", func(text string) (string, error) { return text, nil })
}

func (arguments arguments) takeFlag(name string) bool {
	return takeValue(arguments, name, false, func(string) (bool, error) { return true, nil })
}

// listIDs parses a first word such as "3" or "1-4".
func (arguments arguments) listIDs() (ids []JobID) {
	var first, last JobID
	if count, err := fmt.Sscanf(arguments.first, "%d-%d", &first, &last); count == 0 {
		arguments.t.Fatalf("job IDs %q: %v", arguments.first, err)
	}
	for id := first; id <= max(first, last); id++ {
		ids = append(ids, id)
	}
	return ids
}

// takeJob returns a job of the given length. It is predicted to have the length predict, or 6,000 with the probability long.
func (arguments arguments) takeJob() testJob {
	job := testJob{length: arguments.takeInteger("length", 6000), pinsAtFirstToken: arguments.takeFlag("pins")}
	job.Job = Job{
		PromptTokenCount: arguments.takeInteger("prompt", 100), MaxTokenCount: arguments.takeInteger("limit", 0),
		AffinityKey: uint64(arguments.takeInteger("key", 0)), Continuable: !arguments.takeFlag("pinned"),
		MayPin: arguments.takeFlag("may-pin"), LowPriority: arguments.takeFlag("low"), Yields: arguments.takeFlag("yields"),
		ChoiceCount: arguments.takeInteger("choices", 0), Source: arguments.takeText("source"),
		HighPriority: arguments.takeFlag("high"), MaxWait: arguments.takeDuration("max-wait", 0),
	}
	job.hasOpenCall = job.Yields && !job.Continuable
	job.Client = map[string]Client{"stream": ClientAwaitsStream, "background": ClientAwaitsID}[arguments.takeText("client")]
	job.PrefixHashes = hashPrompt(job.AffinityKey, job.PromptTokenCount)
	job.Distribution = buildDistribution(arguments.takeInteger("predict", job.length), arguments.takeFloat("long", 0))
	return job
}

// hashPrompt describes the first tokenCount tokens of the text that key names. The key 0 gives no hashes.
func hashPrompt(key uint64, tokenCount int) (hashes prefix.Hashes) {
	for key != 0 && prefix.CountTokens(len(hashes)+1) <= tokenCount {
		hashes = append(hashes, key<<8+uint64(len(hashes)))
	}
	return hashes
}

func buildDistribution(tokenCount int, longProbability float64) (distribution predictor.Distribution) {
	for index, threshold := range predictor.Thresholds {
		if tokenCount > threshold {
			distribution[index] = 1
		} else if threshold < 6000 {
			distribution[index] = float32(longProbability)
		}
	}
	return distribution
}

func (pool *testPool) applyCommand(command string, arguments arguments) {
	switch command {
	case "options":
		pool.scheduler.SetOptions(Options{
			Policy: Policy(arguments.takeText("policy")), MaxWait: arguments.takeDuration("max-wait", 0),
			MaxPause: arguments.takeDuration("max-pause", 0), MaxSlowdown: arguments.takeFloat("max-slowdown", 0),
			HeadroomFraction: arguments.takeFloat("headroom", 0), ReleaseDelay: arguments.takeDuration("release-delay", 0),
			DisableAffinity: arguments.takeFlag("no-affinity"), DisableCalibration: arguments.takeFlag("no-calibration"),
		}, pool.now)
	case "server": // server NAME
		preferences := map[string]Preference{"probe": PreferenceProbe, "suspect": PreferenceSuspect, "failing": PreferenceFailing}
		pool.scheduler.SetServer(arguments.first, arguments.takeInteger("slots", 1))
		pool.scheduler.SetPlacement(arguments.first, Placement{
			Preference: preferences[arguments.takeText("preference")], TokenBudget: arguments.takeInteger("budget", 0),
			Home: arguments.takeText("home"), UnprovenSlotCount: arguments.takeInteger("unproven", 0),
			IsPreemptible: arguments.takeFlag("preemptible"),
		})
	case "suspend", "resume":
		pool.scheduler.SuspendArrivals(command == "suspend")
	case "adopt-release": // adopt-release SERVER
		pool.scheduler.AdoptRelease(arguments.first, arguments.takeDuration("age", 0), pool.now)
	case "preempt-on": // preempt-on SERVER
		pool.scheduler.PreemptOn(arguments.first, pool.now)
	case "speed":
		pool.prefill, pool.tokenInterval = arguments.takeDuration("prefill", pool.prefill), arguments.takeDuration("token", pool.tokenInterval)
	case "cache": // The servers cache prefixes from now on. With restored, the scheduler knows the gain.
		pool.cachedKeys = map[string][]uint64{}
		if pool.maxCachedKeyCount = arguments.takeInteger("keys", 1000); arguments.first == "restored" {
			pool.scheduler.RestoreCacheGain(pool.prefill / 1000)
		}
	case "gain":
		pool.logText("measured gain %s per token", pool.scheduler.GetMeasuredCacheGain().Round(10*time.Microsecond))
	case "clear-cache": // clear-cache SERVER
		pool.scheduler.ClearCache(arguments.first)
	case "show": // show EVENT,EVENT...
		pool.shownEvents = strings.Split(arguments.first, ",")
	case "advance": // advance DURATION
		arguments.named["duration"] = arguments.first
		pool.advanceClock(arguments.takeDuration("duration", 0))
	case "submit": // submit IDS. With every, the jobs arrive one by one while the following commands run.
		// With keys, they cycle through that many keys.
		job, gap := arguments.takeJob(), arguments.takeDuration("every", 0)
		firstKey, keyCount := job.AffinityKey, arguments.takeInteger("keys", 1)
		for index, id := range arguments.listIDs() {
			job.ID, job.arrivalTime = id, pool.now.Add(time.Duration(index)*gap)
			job.AffinityKey = firstKey + uint64(index%keyCount)
			job.PrefixHashes = hashPrompt(job.AffinityKey, job.PromptTokenCount)
			pool.addArrival(job)
		}
	case "adopt": // adopt IDS
		job, waited := arguments.takeJob(), arguments.takeDuration("waited", 0)
		job.tokenCount = arguments.takeInteger("tokens", 0)
		age := arguments.takeDuration("age", waited+time.Duration(job.tokenCount)*pool.tokenInterval)
		history := History{Age: age, Waited: waited, TokenCount: job.tokenCount, RunningOn: arguments.takeText("on")}
		history.GrantTokenCount = arguments.takeInteger("granted-at", 0)
		job.startTokenCount = history.GrantTokenCount
		for _, job.ID = range arguments.listIDs() {
			pool.adoptJob(job, history)
		}
		return // Like a new cell, the pool collects its jobs before it schedules.
	case "summary": // summary IDS
		pool.logSummary(arguments.first, arguments.listIDs())
	case "status":
		status := pool.scheduler.GetStatus()
		pool.logText("running %d, queued %d, paused %d, headroom %d",
			status.RunningCount, status.QueuedCount, status.PausedCount, status.HeadroomCount)
	default:
		for _, id := range arguments.listIDs() {
			pool.applyJobCommand(command, pool.jobs[id], arguments)
		}
	}
	pool.runStep()
}

func (pool *testPool) applyJobCommand(command string, job *testJob, arguments arguments) {
	switch command {
	case "fail":
		pool.endAttempt(job, request.StopReason_SERVER_FAILED)
	case "busy":
		pool.endAttempt(job, request.StopReason_SERVER_BUSY)
	case "cancel":
		pool.finishJob(job, request.StopReason_PREEMPTED)
	case "hang": // The job neither reports tokens nor confirms a preemption.
		job.isHung = true
	case "pin":
		pool.pinJob(job)
	case "low", "normal":
		pool.scheduler.SetLowPriority(job.ID, command == "low", pool.now)
	case "withhold": // With open, all further tokens are withheld too.
		job.withheldTokenCount, job.hasOpenCall = arguments.takeInteger("tokens", 0), arguments.takeFlag("open")
		pool.scheduler.SetWithheldTokens(job.ID, job.withheldTokenCount, pool.now)
	default:
		arguments.t.Fatalf("unknown command %q", command)
	}
}
