package scheduler

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lengthwise/internal/request"
)

func (f *fixture) applyRandomOperation(random *rand.Rand) {
	id, server := JobID(random.IntN(40)), fmt.Sprint("s", random.IntN(4))
	job := buildJob(id, 1<<random.IntN(14))
	job.Continuable, job.AffinityKey = random.IntN(4) > 0, random.Uint64N(3)
	reason := request.StopReason(1 + random.IntN(5))
	switch random.IntN(16) {
	case 0:
		f.SetServer(server, random.IntN(8))
	case 1:
		f.SetPlacement(server, Placement{Preference(random.IntN(3)), 4000 * random.IntN(3), random.IntN(4) == 0})
	case 2:
		f.RemoveServer(fmt.Sprint("s", random.IntN(16)))
	case 3:
		f.SetOptions(Options{Policy: ListPolicies()[random.IntN(len(ListPolicies()))], HeadroomFraction: 0.2 * random.Float64()}, f.now)
	case 4:
		waited := time.Duration(random.IntN(70)) * time.Second
		f.Adopt(job, History{Age: waited, Waited: waited, TokenCount: 200 * random.IntN(4), RunningOn: []string{"", server}[random.IntN(2)]}, f.now)
	case 5:
		f.Pin(id, f.now)
	case 6, 7:
		f.Requeue(id, reason, f.now)
	case 8, 9, 10:
		f.Finish(id, reason, f.now)
	case 11, 12:
		f.ReportProgress(id, random.IntN(3000), f.now)
	default:
		if refusal := f.Admit(job, f.now); refusal != nil && (refusal.RetryAfter < time.Second || refusal.RetryAfter > time.Minute) {
			f.t.Fatalf("expected a RetryAfter from 1s to 1m, actual %+v", refusal)
		}
	}
}

func (f *fixture) checkStepInvariants() {
	decisions := f.Schedule(f.now)
	if !decisions.WakeTime.IsZero() && !decisions.WakeTime.After(f.now) {
		f.t.Fatalf("expected a wake time after %s, actual %s", f.now, decisions.WakeTime)
	}
	runningCounts := make(map[string]int)
	for _, job := range f.jobs {
		if job.state == stateReserved {
			continue
		}
		if job.attempt.server != nil {
			runningCounts[job.attempt.server.name]++
		} else if job.rankNode.queue == nil && job.deadlineQueue == nil {
			f.t.Fatalf("waiting job %d in state %d is in no queue", job.ID, job.state)
		}
	}
	for _, grant := range decisions.Grants {
		if server := f.servers[grant.Server]; runningCounts[server.name]+server.releasingCount > server.slotCount {
			f.t.Fatalf("grant %+v exceeds the slots of %+v", grant, server)
		}
	}
	for _, id := range decisions.Preemptions {
		if job := f.jobs[id]; !job.Continuable || job.attempt.server == nil {
			f.t.Fatalf("preempted job %d is not continuable or not running", id)
		}
	}
}

func TestRandomOperationsNeverOvercommitOrLeakSlots(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, random := newFixture(t, Options{}, 4, 4, 4), rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				f.now = f.now.Add(time.Duration(random.IntN(3)*random.IntN(100)) * time.Millisecond)
				f.applyRandomOperation(random)
				f.checkStepInvariants()
			}
			for id := range f.jobs {
				f.Finish(id, request.StopReason_PREEMPTED, f.now)
			}
			f.now = f.now.Add(time.Hour)
			if wakeTime := f.checkDecisions(""); !wakeTime.IsZero() || f.freeCount != f.capacity || f.runningCount != 0 {
				t.Errorf("expected an idle cell, actual %+v with wake time %s", f.GetStatus(), wakeTime)
			}
		})
	}
}
