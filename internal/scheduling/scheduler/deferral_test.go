package scheduler

import (
	"testing"
	"time"
)

func TestAdmissionWaitsForEvidence(t *testing.T) {
	for name, testCase := range map[string]struct {
		addEvidence    func(f *fixture)
		expectedReason string
	}{
		"plain token":         {func(f *fixture) { f.generateTokens(1, 1) }, ""},
		"reasoning":           {func(f *fixture) { f.Pin(1, f.now) }, ReasonMaxWait},
		"overdue first token": {func(f *fixture) { f.now = f.now.Add(1100 * time.Millisecond) }, ReasonMaxWait},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{}, 1)
			f.admitJobs(100, 1)
			f.checkDecisions("grant 1 s0")
			job, arrivalTime := buildJob(2, 100), f.now
			if !f.ShouldDefer(job, arrivalTime, f.now) {
				t.Fatal("ShouldDefer before the first token: expected true, actual false")
			}
			testCase.addEvidence(f)
			if f.ShouldDefer(job, arrivalTime, f.now) {
				t.Fatal("ShouldDefer after the evidence: expected false, actual true")
			}
			f.checkAdmission(job, testCase.expectedReason)
		})
	}
}

func TestOneSlowPrefillShortensQueue(t *testing.T) {
	f := newFixture(t, Options{}, 1)
	for range poolSampleWindow {
		f.prefill.addSample(0, 0.02)
	}
	f.admitJobs(100, 1)
	f.checkDecisions("grant 1 s0")
	f.now = f.now.Add(3 * time.Second)
	f.generateTokens(1, 1)
	f.admitJobs(100, 2)
	f.checkAdmission(buildJob(3, 100), ReasonMaxWait)
}
