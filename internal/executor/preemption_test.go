package executor

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"

	"lengthwise/internal/engine"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// newUnassignedJob returns a job whose reservation is not assigned yet, as during its admission.
func newUnassignedJob(t *testing.T, spec *request.Spec) *job {
	enginePool := engine.NewPool(engine.Options{Continuation: engine.ContinuationPrefill, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(enginePool.Close)
	return &job{pool: &Pool{EnginePool: enginePool}, spec: spec}
}

func TestPreemptionBetweenAttemptsStopsNextAttempt(t *testing.T) {
	job, stopCount := newUnassignedJob(t, &request.Spec{Continuable: true}), 0
	job.startPreemptibleAttempt(func() { t.Error("the attempt that has ended was stopped") })
	job.endAttempt()
	job.Preempt()
	job.startPreemptibleAttempt(func() { stopCount++ })
	testutil.ExpectEqual(t, "stops of the next attempt", 1, stopCount)
}

func TestRefusedPreemptionDoesNotUseUnassignedReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := newUnassignedJob(t, &request.Spec{})
		job.Preempt()
		synctest.Wait()
		testutil.ExpectEqual(t, "refused", true, job.isRefused.Load())
	})
}

func TestPreemptionDiscardsLittleWithheldOutputOnce(t *testing.T) {
	for expected, withheldCounts := range map[string][]int64{
		"[true true true false]": {0, maxDiscardedTokenCount, 0, 1},
		"[false]":                {maxDiscardedTokenCount + 1},
	} {
		job := newUnassignedJob(t, &request.Spec{Continuable: true})
		var actual []bool
		for _, withheldCount := range withheldCounts {
			job.withheldTokenCount.Store(withheldCount)
			job.Preempt()
			actual = append(actual, job.isPreemptRequested)
			job.endAttempt()
		}
		testutil.ExpectEqual(t, fmt.Sprint("preemptions with withheld tokens ", withheldCounts), expected, fmt.Sprint(actual))
	}
}

func TestWithheldOutputSharesEntryWithResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		events := request.Output{}.Append(request.TextEvent, make([]byte, 2*fullBatchBytes))
		job := &job{view: request.View{Summary: &request.Summary{}}, finalFragment: &request.Fragment{Events: events}}
		recorder.addRecord(&request.Record{Operation: &request.Record_Finish{Finish: &request.Finish{}}}, "", urgent, job.listFinalRecords()...)
		entries := recorder.listEntries()
		testutil.ExpectEqual(t, "one entry with two records", true, len(entries) == 1 && len(entries[0].Records) == 2)
	})
}
