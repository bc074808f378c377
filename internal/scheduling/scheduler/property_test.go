package scheduler

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lengthwise/internal/request"
)

func applyRandomOperation(t *testing.T, scheduler *Scheduler, random *rand.Rand, now time.Time) {
	id, server := JobID(random.IntN(40)), fmt.Sprint("s", random.IntN(4))
	job := Job{
		ID: id, Distribution: buildDistribution(1<<random.IntN(14), 0), PromptTokenCount: random.IntN(3) * random.IntN(3000),
		MaxTokenCount: random.IntN(2) * random.IntN(3000), AffinityKey: random.Uint64N(3),
		Continuable: random.IntN(4) > 0, MayPin: random.IntN(8) == 0, LowPriority: random.IntN(8) == 0,
		ChoiceCount: 1 + random.IntN(4)*(random.IntN(8)/7), Client: Client(random.IntN(3)), Yields: random.IntN(8) == 0,
		HighPriority: random.IntN(8) == 0, MaxWait: time.Duration(random.IntN(8)/7) * time.Second / 2,
	}
	job.PrefixHashes = hashPrompt(job.AffinityKey, job.PromptTokenCount)
	reason := request.StopReason(random.IntN(6))
	switch random.IntN(21) {
	case 0:
		scheduler.SetServer(server, random.IntN(8))
	case 1:
		scheduler.SetPlacement(server, Placement{
			Preference: Preference(random.IntN(4)), TokenBudget: 4000 * random.IntN(3),
			UnprovenSlotCount: random.IntN(2) * random.IntN(4),
			IsPreemptible:     random.IntN(4) == 0,
		})
	case 2:
		scheduler.RemoveServer(fmt.Sprint("s", random.IntN(16)))
	case 3:
		maxWait := time.Duration(random.IntN(3)) * time.Second
		scheduler.SetOptions(Options{Policy: ListPolicies()[random.IntN(2)], MaxWait: maxWait, HeadroomFraction: 0.2 * random.Float64()}, now)
	case 4:
		waited := time.Duration(random.IntN(70)) * time.Second
		history := History{Age: waited, Waited: waited, TokenCount: 200 * random.IntN(4), RunningOn: []string{"", server}[random.IntN(2)]}
		scheduler.Adopt(job, history, now)
	case 5:
		scheduler.Pin(id, now)
	case 6, 7:
		scheduler.Requeue(id, reason, now)
	case 8, 9, 10:
		scheduler.Finish(id, reason, now)
	case 11, 12:
		scheduler.ReportProgress(id, random.IntN(3000), now)
	case 13:
		scheduler.SetLowPriority(id, random.IntN(2) == 0, now)
	case 14:
		scheduler.SetWithheldTokens(id, random.IntN(2)*random.IntN(300), now)
	case 16:
		scheduler.ReportCachedFraction(id, random.Float64())
	case 17:
		scheduler.SuspendArrivals(random.IntN(4) == 0)
	case 15:
		scheduler.PreemptOn(server, now)
	default:
		if refusal := scheduler.Submit(job, 0, now); refusal != nil && (refusal.RetryAfter < time.Second || refusal.RetryAfter > time.Minute) {
			t.Fatalf("expected a RetryAfter from 1s to 1m, actual %+v", refusal)
		}
	}
}

func checkStepInvariants(t *testing.T, scheduler *Scheduler, now time.Time) {
	decisions := scheduler.Schedule(now)
	if !decisions.WakeTime.IsZero() && !decisions.WakeTime.After(now) {
		t.Fatalf("expected a wake time after %s, actual %s", now, decisions.WakeTime)
	}
	runningCounts := make(map[string]int)
	for _, job := range scheduler.jobs {
		if !job.isAccepted && scheduler.now > job.waitStartTime+scheduler.options.MaxWait+reviewInterval {
			t.Fatalf("job %d has no decision after max_wait=%s", job.ID, scheduler.options.MaxWait)
		}
		switch {
		case job.state == stateReserved:
			if job.attempt.server.overcommitNode.queue == nil {
				t.Fatalf("the server of reserved job %d is in no queue", job.ID)
			}
		case job.attempt.server != nil:
			runningCounts[job.attempt.server.name] += job.ChoiceCount
		case job.awaitedServer != nil:
			if job.choiceNode.queue == nil || job.rankNode.queue != nil || job.awaitedServer.awaitedNode.queue == nil {
				t.Fatalf("job %d awaits a server, but is ready or would never select another", job.ID)
			}
		case job.rankNode.queue == nil:
			t.Fatalf("waiting job %d in state %d is in no queue", job.ID, job.state)
		}
	}
	for _, grant := range decisions.Grants {
		server, job := scheduler.servers[grant.Server], scheduler.jobs[grant.Job]
		if !job.isAccepted || runningCounts[server.name]+server.releasingCount > server.slotCount {
			t.Fatalf("grant %+v with %d tokens violates the limits of %+v", grant, job.tokenCount, server)
		}
	}
	for _, id := range decisions.Preemptions {
		if job := scheduler.jobs[id]; job.state != statePreempting || !job.Yields && (!job.Continuable || !job.hasStarted) {
			t.Fatalf("preempted job %d is not continuable, not running or has no token", id)
		}
	}
}

func TestRandomOperationsNeverOvercommitOrLeakSlots(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			now, random := testEpoch, rand.New(rand.NewPCG(seed, 0))
			scheduler := New(Options{}, now)
			scheduler.RestoreCacheGain(time.Duration(seed%2) * 100 * time.Microsecond)
			for range 2000 {
				now = now.Add(time.Duration(random.IntN(3)*random.IntN(100)) * time.Millisecond)
				applyRandomOperation(t, scheduler, random, now)
				checkStepInvariants(t, scheduler, now)
			}
			for id := range scheduler.jobs {
				scheduler.Finish(id, request.StopReason_PREEMPTED, now)
			}
			if wakeTime := scheduler.Schedule(now.Add(time.Hour)).WakeTime; !wakeTime.IsZero() || scheduler.freeCount != scheduler.capacity {
				t.Errorf("expected an idle cell, actual %+v with wake time %s", scheduler.GetStatus(), wakeTime)
			}
			for _, server := range scheduler.serverList {
				if server.tokenCount != 0 || server.prefills.attemptCount != 0 || server.reservedCount+server.occupiedCount+len(server.waitingJobs) != 0 ||
					server.tierOccupancies != [tierCount]occupancy{} {
					t.Errorf("expected an empty server, actual %+v", server)
				}
			}
		})
	}
}
