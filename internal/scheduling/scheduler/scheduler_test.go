package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

const testTokenInterval = 30 * time.Millisecond

// fixture drives a Scheduler with a manual clock. Its servers are named s0, s1, and so on.
type fixture struct {
	*Scheduler
	t   testing.TB
	now time.Time
}

func newFixture(t testing.TB, options Options, slotCounts ...int) *fixture {
	now := time.Unix(1000, 0)
	f := &fixture{Scheduler: New(options, now), t: t, now: now}
	for index, slotCount := range slotCounts {
		f.SetServer(fmt.Sprint("s", index), slotCount)
	}
	return f
}

func buildJob(id JobID, predictedTokenCount int) Job {
	job := Job{ID: id, Continuable: true}
	for index, threshold := range predictor.Thresholds {
		if predictedTokenCount > threshold {
			job.Distribution[index] = 1
		}
	}
	return job
}

func (f *fixture) admitJobs(predictedTokenCount int, ids ...JobID) {
	f.t.Helper()
	for _, id := range ids {
		f.checkAdmission(buildJob(id, predictedTokenCount), "")
	}
}

func (f *fixture) checkAdmission(job Job, expectedReason string) {
	f.t.Helper()
	actualReason := ""
	if refusal := f.Admit(job, f.now); refusal != nil {
		actualReason = refusal.Reason
	}
	if actualReason != expectedReason {
		f.t.Fatalf("Admit job %d: expected refusal reason %q, actual %q", job.ID, expectedReason, actualReason)
	}
}

// checkDecisions compares one step with a text such as "grant 1 s0, preempt 2".
func (f *fixture) checkDecisions(expected string) time.Time {
	f.t.Helper()
	decisions := f.Schedule(f.now)
	var parts []string
	for _, grant := range decisions.Grants {
		parts = append(parts, fmt.Sprintf("grant %d %s", grant.Job, grant.Server))
	}
	for _, id := range decisions.Preemptions {
		parts = append(parts, fmt.Sprint("preempt ", id))
	}
	if actual := strings.Join(parts, ", "); actual != expected {
		f.t.Fatalf("Schedule: expected %q, actual %q", expected, actual)
	}
	return decisions.WakeTime
}

// checkDelayedDecisions expects no decision now, and the given ones at the wake time. It returns the delay.
func (f *fixture) checkDelayedDecisions(expected string) time.Duration {
	f.t.Helper()
	delay := f.checkDecisions("").Sub(f.now)
	f.now = f.now.Add(delay)
	f.checkDecisions(expected)
	return delay
}

func (f *fixture) generateTokens(tokenCount int, ids ...JobID) {
	f.now = f.now.Add(time.Duration(tokenCount) * testTokenInterval)
	for _, id := range ids {
		f.ReportProgress(id, f.jobs[id].tokenCount+tokenCount, f.now)
	}
}

// newPreemptingFixture returns a one-slot cell in which job 2 has caused a decision to preempt job 1.
func newPreemptingFixture(t *testing.T, options Options) *fixture {
	f := newFixture(t, options, 1)
	f.admitJobs(300, 1)
	f.checkDecisions("grant 1 s0")
	for range DefaultQuantumTokenCount - 1 {
		f.generateTokens(1, 1)
	}
	f.admitJobs(6000, 2)
	f.checkDecisions("")
	f.generateTokens(1, 1)
	f.checkDecisions("preempt 1")
	return f
}

func TestPreemptedSlotWaitsForReleaseDelay(t *testing.T) {
	for _, configured := range []time.Duration{0, 300 * time.Millisecond} {
		f := newPreemptingFixture(t, Options{ReleaseDelay: configured, MaxWait: time.Minute})
		f.Requeue(1, request.StopReason_PREEMPTED, f.now)
		minDelay := max(configured, testTokenInterval)
		if delay := f.checkDelayedDecisions("grant 2 s0"); delay < minDelay || delay > minDelay+50*time.Millisecond {
			t.Errorf("ReleaseDelay=%s: expected a delay just above %s, actual %s", configured, minDelay, delay)
		}
		f.Finish(2, request.StopReason_FINISHED, f.now)
		f.checkDecisions("grant 1 s0")
	}
}

func TestBusyServerRaisesReleaseDelay(t *testing.T) {
	f := newPreemptingFixture(t, Options{MaxWait: time.Minute})
	f.Requeue(1, request.StopReason_PREEMPTED, f.now)
	delay := f.checkDelayedDecisions("grant 2 s0")
	f.Requeue(2, request.StopReason_SERVER_BUSY, f.now)
	f.checkDelayedDecisions("grant 2 s0")
	if actual := f.GetStatus().ReleaseDelay; actual < delay*3/2 {
		t.Errorf("expected a release delay of about twice %s, actual %s", delay, actual)
	}
}

func TestLossOfServersKeepsShortJobsAdmitted(t *testing.T) {
	f := newFixture(t, Options{}, 100, 100)
	for id := range JobID(450) {
		f.Adopt(buildJob(id, 6000), History{TokenCount: 2000, Age: 3 * time.Minute}, f.now)
	}
	f.now = f.now.Add(time.Hour)
	f.SetServer("s1", 0)
	f.SetOptions(Options{MaxPause: 2 * time.Hour}, f.now)
	f.checkAdmission(buildJob(1000, 6000), ReasonMaxSlowdown)
	job := buildJob(1001, 100)
	for index := findBucket(100); index < findBucket(6000); index++ {
		job.Distribution[index] = 0.03
	}
	f.checkAdmission(job, "")
}

func TestVictimMayFinishInsteadOfPausing(t *testing.T) {
	f := newPreemptingFixture(t, Options{})
	f.Finish(1, request.StopReason_FINISHED, f.now)
	f.checkDecisions("grant 2 s0")
}

func TestPinnedOrUnresponsiveVictimIsReplaced(t *testing.T) {
	f := newFixture(t, Options{}, 3)
	f.admitJobs(8000, 1)
	f.admitJobs(4000, 2)
	f.admitJobs(500, 3)
	f.Schedule(f.now)
	f.generateTokens(300, 1, 2, 3)
	f.admitJobs(100, 4)
	f.checkDecisions("preempt 1")
	f.Pin(1, f.now)
	f.checkDecisions("preempt 2")
	f.checkDelayedDecisions("preempt 3")
}

func TestFailedJobResumesAtOnceOnAnotherServer(t *testing.T) {
	f := newFixture(t, Options{}, 8, 1)
	f.admitJobs(100, 1)
	f.checkDecisions("grant 1 s0")
	f.generateTokens(10, 1)
	f.Requeue(1, request.StopReason_SERVER_FAILED, f.now)
	f.checkDecisions("grant 1 s1")
}

func TestAttemptWithoutTokensIsNoStart(t *testing.T) {
	for _, reason := range []request.StopReason{request.StopReason_SERVER_FAILED, request.StopReason_SERVER_BUSY, request.StopReason_PREEMPTED} {
		f := newFixture(t, Options{}, 1)
		f.admitJobs(100, 1)
		f.checkDecisions("grant 1 s0")
		f.Requeue(1, reason, f.now)
		if status := f.GetStatus(); status.QueuedCount != 1 || status.PausedCount != 0 {
			t.Errorf("reason=%s: expected 1 queued job, actual %+v", reason, status)
		}
	}
}

func TestAdoptedJobKeepsItsDeadline(t *testing.T) {
	f := newFixture(t, Options{}, 1)
	f.Adopt(buildJob(1, 100), History{RunningOn: "s0", TokenCount: 10}, f.now)
	f.Adopt(buildJob(2, 100), History{Age: 4 * time.Second, Waited: 4 * time.Second}, f.now)
	if delay := f.checkDelayedDecisions("preempt 1"); delay > 2500*time.Millisecond {
		t.Errorf("expected a preemption within 2.5s, actual delay %s", delay)
	}
}

func TestPlacementPrefersServerWithPrefix(t *testing.T) {
	for isDisabled, expected := range map[bool]string{
		false: "grant 0 s0, grant 1 s0, grant 2 s1",
		true:  "grant 0 s0, grant 1 s1, grant 2 s0",
	} {
		f := newFixture(t, Options{DisableAffinity: isDisabled}, 2, 2)
		for id := range JobID(3) {
			f.checkAdmission(Job{ID: id, AffinityKey: 7, Continuable: true}, "")
		}
		f.checkDecisions(expected)
	}
}

func TestFCFSQueuesOnlyWithinWorstCaseBound(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		maxWait        time.Duration
		maxTokenCount  int
		expectedReason string
	}{
		{"unbounded reply refuses", DefaultMaxWait, 0, ReasonMaxWait},
		{"bounded reply queues", DefaultMaxWait, 50, ""},
		{"large max_wait queues", 24 * time.Hour, 0, ""},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t, Options{Policy: PolicyFCFS, MaxWait: testCase.maxWait}, 1)
			f.checkAdmission(Job{ID: 1, MaxTokenCount: testCase.maxTokenCount, Continuable: true}, "")
			f.checkDecisions("grant 1 s0")
			for range 10 {
				f.generateTokens(1, 1)
			}
			f.checkAdmission(buildJob(2, 100), testCase.expectedReason)
		})
	}
}

func TestNonContinuableJobCannotTakeLastRotatingSlot(t *testing.T) {
	f := newFixture(t, Options{}, 1)
	f.Adopt(buildJob(1, 6000), History{RunningOn: "s0", TokenCount: 900}, f.now)
	f.checkAdmission(Job{ID: 2}, ReasonMaxPause)
}

func TestAdmissionDoesNotCountOnJobsThatMayPin(t *testing.T) {
	f := newFixture(t, Options{}, 1)
	f.checkAdmission(Job{ID: 1, Continuable: true, MayPin: true}, "")
	f.checkDecisions("grant 1 s0")
	f.checkAdmission(buildJob(2, 100), ReasonMaxWait)
	f.generateTokens(DefaultQuantumTokenCount, 1)
	f.admitJobs(100, 2)
	f.checkDecisions("preempt 1")
}

func TestUnannouncedPinMakesAdmissionExpectMore(t *testing.T) {
	f := newFixture(t, Options{}, 2)
	f.admitJobs(100, 1)
	f.checkDecisions("grant 1 s0")
	f.Pin(1, f.now)
	f.admitJobs(100, 2)
	f.checkAdmission(buildJob(3, 100), ReasonMaxWait)
}

func TestOverloadRefusesLongJobsButAdmitsShortOnes(t *testing.T) {
	f := newFixture(t, Options{}, 4)
	for id := range JobID(13) {
		f.Adopt(buildJob(id, 6000), History{TokenCount: 2000, Age: 3 * time.Minute}, f.now)
	}
	f.checkAdmission(buildJob(100, 6000), ReasonMaxSlowdown)
	f.checkAdmission(buildJob(101, 100), "")
}

func TestPolicyChangeKeepsAdmittedJobsPreemptible(t *testing.T) {
	f := newFixture(t, Options{}, 1)
	f.Adopt(buildJob(1, 6000), History{RunningOn: "s0", TokenCount: 900}, f.now)
	f.admitJobs(100, 2)
	f.SetOptions(Options{Policy: PolicyFCFS, MaxWait: time.Hour}, f.now)
	f.now = f.now.Add(DefaultMaxWait - time.Second)
	f.checkDecisions("preempt 1")
}

func TestParsePolicy(t *testing.T) {
	for name, expected := range map[string]Policy{"": PolicyGittins, "FCFS": PolicyFCFS, "oracle": ""} {
		if actual, err := ParsePolicy(name); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("ParsePolicy(%q): expected %q, actual %q with error %v", name, expected, actual, err)
		}
	}
}

// BenchmarkShortJob measures one admission, grant, progress report and finish in a nearly full cell.
func BenchmarkShortJob(b *testing.B) {
	for _, serverCount := range []int{20, 200, 8000} {
		b.Run(fmt.Sprint("servers=", serverCount), func(b *testing.B) {
			f := newFixture(b, Options{}, slices.Repeat([]int{16}, serverCount)...)
			for id := range JobID(15 * serverCount) {
				f.admitJobs(6000, id+1)
			}
			f.Schedule(f.now)
			job := buildJob(0, 100)
			for b.Loop() {
				f.Admit(job, f.now)
				f.Schedule(f.now)
				f.generateTokens(100, 0)
				f.Finish(0, request.StopReason_FINISHED, f.now)
			}
		})
	}
}
