package operations

import (
	"context"
	"sync"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/workload"
)

const arrivalsPerSecond = 12

// startLoad sends requests to urls until the returned function is called, which then checks every history.
func (f fixture) startLoad(urls []string) (stopAndCheck func()) {
	var rows []workload.TraceRow
	for index := range arrivalsPerSecond {
		rows = append(rows, workload.TraceRow{Offset: time.Duration(index) * time.Second / arrivalsPerSecond, InputTokenCount: 50, OutputTokenCount: 20 + 300*(index%3)})
	}
	var (
		runs      sync.WaitGroup
		mutex     sync.Mutex
		histories []*history.History
	)
	arrivals, stopArrivals := context.WithCancel(f.t.Context())
	f.t.Cleanup(runs.Wait)
	runs.Go(func() {
		corpus := workload.GenerateCorpus(1)
		for seed := uint64(1); arrivals.Err() == nil; seed++ {
			runs.Go(func() {
				recorded := f.runWorkload(urls, workload.Options{Name: workload.Replay, Trace: rows, Seed: seed, Corpus: corpus})
				mutex.Lock()
				defer mutex.Unlock()
				histories = append(histories, recorded)
			})
			time.Sleep(time.Second)
		}
	})
	return func() {
		f.t.Helper()
		stopArrivals()
		runs.Wait()
		for _, recorded := range histories {
			f.checkHistory(recorded)
		}
	}
}

func (f fixture) runWorkload(urls []string, options workload.Options) *history.History {
	recorded, err := bench.Run(f.t.Context(), bench.Options{
		Workload: options, URLs: urls, APIKey: apiKey, DuplicateShare: 0.03, DisconnectShare: 0.05, StatusReadShare: 0.25, DrainTimeout: 5 * time.Minute,
	})
	if err != nil && f.t.Context().Err() == nil {
		f.t.Error(err)
	}
	return recorded
}

// checkHistory requires that no promise was broken and that every request that was not refused completed.
func (f fixture) checkHistory(recorded *history.History) *checker.Result {
	f.t.Helper()
	attempts, err := f.ReadAttempts()
	testutil.RequireNoError(f.t, err)
	result := checker.Check(recorded, attempts, checker.Options{FaultsInjected: true})
	if result.Err() != nil || result.CompletedCount+result.RefusedCount != result.RequestCount {
		f.t.Errorf("expected only completed or refused requests and no broken promise, actual:\n%s", result)
	}
	return result
}
