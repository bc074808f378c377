package overload

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// retryingClients obey the gate's delays. A refusal has the relative cost that journal/overload.md measured.
type retryingClients struct {
	*model
	maxCallCount int

	workers                         sync.WaitGroup
	bodyCount                       atomic.Int64
	completedCount, longestObeyedMs atomic.Int64
}

func (clients *retryingClients) runClient() {
	const refusalCost = submissionCost / 20
	body := strconv.AppendInt(nil, clients.bodyCount.Add(1), 10)
	for callCount := 1; ; callCount++ {
		clients.gate.WaitForIntake(Screened)
		if !clients.gate.RefuseEarly() && clients.gate.Enter(clients.t.Context(), Client) == nil {
			clients.useProcessor(submissionCost)
			clients.gate.Leave(Client)
			clients.completedCount.Add(1)
			return
		}
		clients.useProcessor(refusalCost)
		delay := clients.gate.ScheduleRetry(body)
		if delay > time.Second {
			clients.longestObeyedMs.Store(max(clients.longestObeyedMs.Load(), delay.Milliseconds()))
		}
		if callCount == clients.maxCallCount {
			return
		}
		time.Sleep(delay)
	}
}

// offerLoad returns the share of the capacity that completed during the arrivals.
func (clients *retryingClients) offerLoad(loadFactor float64, duration time.Duration) float64 {
	countBefore := clients.completedCount.Load()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		clients.workers.Go(clients.runClient)
		time.Sleep(time.Duration(float64(submissionCost) / loadFactor))
	}
	return float64(clients.completedCount.Load()-countBefore) * float64(submissionCost) / float64(duration)
}

func TestBacklogOfRetryingClientsShrinks(t *testing.T) {
	runModel(t, func(m *model) {
		clients := &retryingClients{model: m}
		defer clients.workers.Wait()
		clients.offerLoad(8.5, time.Second) // It leaves the backlog of an outage of 10 s.
		clients.offerLoad(0.75, 6*time.Second)
		testutil.ExpectInRange(t, "completed share of the capacity", 0.9, 1.01, clients.offerLoad(0.75, 4*time.Second))
		testutil.ExpectInRange(t, "longest delay in ms", 5000, 60_000, clients.longestObeyedMs.Load())
	})
}

func TestClientsThatGiveUpGetShortDelays(t *testing.T) {
	runModel(t, func(m *model) {
		clients := &retryingClients{model: m, maxCallCount: maxSDKCallCount}
		clients.offerLoad(3, 6*time.Second)
		clients.workers.Wait()
		testutil.ExpectEqual(t, "delay over 1 s, in ms", 0, clients.longestObeyedMs.Load())
	})
}

// addPeriods returns the last delay of periodCount periods, in each of which clientCount clients are refused once.
func addPeriods(schedule *retrySchedule, periodCount, clientCount int, isPersistent bool) (delay time.Duration) {
	for range periodCount {
		now := schedule.periodTime + countingPeriod
		schedule.counts.admissionCount = 250
		schedule.advanceClock(now)
		for index := range uint64(clientCount) {
			if !isPersistent {
				index += uint64(now)
			}
			delay = schedule.addRefusal(now, index)
		}
	}
	return delay
}

func TestDelayFollowsBacklogAndEndsWithIt(t *testing.T) {
	var schedule retrySchedule
	testutil.ExpectEqual(t, "delay of the first calls", 0, addPeriods(&schedule, 5, 1000, true))
	testutil.ExpectEqual(t, "delay of the last of 1,000 clients", 5*time.Second, addPeriods(&schedule, 1, 1000, true))
	testutil.ExpectEqual(t, "delay of the last of 20,000", maxRetryAfter, addPeriods(&schedule, 1, 20_000, true))
	addPeriods(&schedule, 2, 0, true)
	testutil.ExpectEqual(t, "delay in the next overload", 0, addPeriods(&schedule, 3, 1000, true))
}

func TestUnrecognizedClientsFormBacklogOnlyAtHighRatio(t *testing.T) {
	testutil.ExpectEqual(t, "delay at 20 refusals for each admission", 0, addPeriods(&retrySchedule{}, 9, 5000, false))
	testutil.ExpectEqual(t, "delay at 40", maxRetryAfter, addPeriods(&retrySchedule{}, 4, 10_000, false))
}

func TestBriefStopOfAdmissionsFormsNoBacklog(t *testing.T) {
	var schedule retrySchedule
	addPeriods(&schedule, 2, 5000, false)
	for range 4 {
		now := schedule.periodTime + countingPeriod
		schedule.advanceClock(now)
		for index := range uint64(5000) {
			schedule.addRefusal(now, index+uint64(now))
		}
	}
	testutil.ExpectEqual(t, "backlog", false, schedule.hasBacklog())
}

func TestRetryAfterIsSpread(t *testing.T) {
	delays := map[time.Duration]bool{}
	for range 100 {
		delay := DrawRetryAfter()
		testutil.ExpectInRange(t, "delay", 500*time.Millisecond, time.Second, delay)
		delays[delay] = true
	}
	testutil.ExpectInRange(t, "distinct delays", 90, 100, len(delays))
}
