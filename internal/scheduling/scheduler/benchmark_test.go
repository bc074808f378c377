package scheduler

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/request"
)

// newLoadedScheduler returns a cell of 16-slot servers. Long jobs fill 15 slots of each, and queuedCount more wait for their start.
func newLoadedScheduler(serverCount, tokenBudget, queuedCount int) *Scheduler {
	scheduler := New(Options{}, testEpoch)
	job := Job{Distribution: buildDistribution(6000, 0), PromptTokenCount: 700, Continuable: true}
	for index := range serverCount {
		name := fmt.Sprint("s", index)
		scheduler.SetServer(name, 16)
		scheduler.SetPlacement(name, Placement{TokenBudget: tokenBudget})
		for range 15 {
			job.ID++
			scheduler.Adopt(job, History{RunningOn: name, TokenCount: 1000 + int(job.ID)%3000}, testEpoch)
		}
	}
	for range queuedCount {
		job.ID++
		scheduler.Adopt(job, History{}, testEpoch)
	}
	return scheduler
}

// BenchmarkShortJob measures one admission, grant, progress report and finish in a nearly full cell.
func BenchmarkShortJob(b *testing.B) {
	for _, size := range [][2]int{{20, 0}, {200, 0}, {200, 100_000}, {8000, 0}} {
		b.Run(fmt.Sprintf("servers=%d,budget=%d", size[0], size[1]), func(b *testing.B) {
			scheduler, now := newLoadedScheduler(size[0], size[1], 0), testEpoch
			job := Job{Distribution: buildDistribution(100, 0.01), PromptTokenCount: 700, Continuable: true}
			for b.Loop() {
				now = now.Add(time.Second)
				scheduler.Submit(job, 0, now)
				if grants := scheduler.Schedule(now).Grants; len(grants) != 1 {
					b.Fatalf("expected one grant, actual %v", grants)
				}
				now = now.Add(100 * time.Millisecond)
				scheduler.ReportProgress(0, 1, now)
				scheduler.Finish(0, request.StopReason_FINISHED, now)
			}
		})
	}
}

// BenchmarkRefusal measures one refusal and step in a cell of 3,200 slots with a queue of four turns.
func BenchmarkRefusal(b *testing.B) {
	scheduler := newLoadedScheduler(200, 0, 4*3200)
	job := Job{Distribution: buildDistribution(100, 0.01), PromptTokenCount: 700, Continuable: true}
	for b.Loop() {
		if scheduler.Submit(job, 0, testEpoch) == nil {
			b.Fatal("expected a refusal, actual an admission")
		}
		scheduler.Schedule(testEpoch)
	}
}
