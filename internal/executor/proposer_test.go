package executor

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// roundInterval is the time between the rounds of a test.
const roundInterval = 10 * time.Millisecond

// recordingProposer is a proposer whose requests are kept, and whose entries are decoded and kept.
type recordingProposer struct {
	*proposer
	t        *testing.T
	requests []urgency
	taken    []*request.Entry
}

func newRecordingProposer(t *testing.T) *recordingProposer {
	recorder := &recordingProposer{proposer: &proposer{clockOrigin: time.Now()}, t: t}
	recorder.requestReplication = func(urgency urgency) { recorder.requests = append(recorder.requests, urgency) }
	return recorder
}

// runRound takes the entries if the proposer has requested that, and returns their readers.
func (recorder *recordingProposer) runRound() []string {
	if len(recorder.requests) == 0 {
		return nil
	}
	recorder.requests = nil
	entries, readers := recorder.TakeEntries()
	for _, data := range entries {
		entry, err := new(request.EntryCodec).Decode(data)
		testutil.RequireNoError(recorder.t, err)
		recorder.taken = append(recorder.taken, entry)
	}
	return readers
}

// listEntries runs a round, and returns the entries of all rounds so far.
func (recorder *recordingProposer) listEntries() []*request.Entry {
	recorder.runRound()
	return recorder.taken
}

// listSerials returns the serial of every proposed fragment and Stop record, in log order.
func (recorder *recordingProposer) listSerials() (serials []uint64) {
	for _, entry := range recorder.listEntries() {
		for _, record := range entry.Records {
			if stop := record.GetStop(); stop != nil {
				serials = append(serials, stop.Serial)
				continue
			}
			for fragment := range record.GetOutputs().All() {
				serials = append(serials, fragment.Serial)
			}
		}
	}
	return serials
}

// addRecord returns a channel that is closed once record is applied.
func (recorder *recordingProposer) addRecord(record *request.Record, reader string, urgency urgency) <-chan struct{} {
	applied := make(chan struct{})
	recorder.addRecords([]*request.Record{record}, reader, urgency, func() { close(applied) })
	return applied
}

func newStopRecord(serial uint64) *request.Record {
	return &request.Record{Operation: &request.Record_Stop{Stop: &request.Stop{Serial: serial}}}
}

func TestRoundTakesOneEntryWithTheRecordsInCallOrder(t *testing.T) {
	const recordCount, recordsPerRound = 10_000, 100
	recorder := newRecordingProposer(t)
	var expected []uint64
	for serial := range uint64(recordCount) {
		expected = append(expected, serial)
		if serial%7 == 0 {
			recorder.addRecord(newStopRecord(serial), "", urgent)
		} else {
			recorder.addFragment(request.Fragment{Serial: serial}, "", selectUrgency(serial%3 == 0))
		}
		if (serial+1)%recordsPerRound == 0 {
			recorder.runRound()
		}
	}
	if !slices.Equal(recorder.listSerials(), expected) {
		t.Error("expected the records in call order")
	}
	testutil.ExpectEqual(t, "entries", recordCount/recordsPerRound, len(recorder.listEntries()))
}

func TestFullBatchesPrecedeLaterRecords(t *testing.T) {
	recorder := newRecordingProposer(t)
	for serial := range uint64(5) {
		recorder.addFragment(request.Fragment{Serial: serial, Events: make([]byte, fullBatchBytes/2)}, "", deferred)
	}
	testutil.ExpectEqual(t, "serials", "[0 1 2 3 4]", fmt.Sprint(recorder.listSerials()))
	testutil.ExpectEqual(t, "entries", 3, len(recorder.listEntries()))
}

func TestWaiterIsReleasedOnlyByItsOwnProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		first := recorder.addRecord(newStopRecord(1), "", urgent)
		recorder.runRound()
		second := recorder.addRecord(newStopRecord(2), "", urgent)
		recorder.runRound()
		recorder.markApplied(1)
		<-first
		select {
		case <-second:
			t.Error("proposal 2 was released before it was applied")
		default:
		}
		recorder.markApplied(2)
		<-second
		if actual := recorder.unappliedByteCount; actual != 0 {
			t.Errorf("expected no backlog, actual %d bytes", actual)
		}
	})
}

func TestOnlySlowCommitsUnderLoadAreABacklog(t *testing.T) {
	testCases := []struct {
		name          string
		fragmentBytes int
		commitDelay   time.Duration
		maxWait       time.Duration
		expected      bool
	}{
		{"slow commits at low load", 10, 2 * time.Second, time.Second, false},
		{"fast commits at high load", 100_000, backlogAge, time.Second, false},
		{"slow commits at high load", 100_000, 2 * backlogAge, time.Second, true},
		{"a pause that leaves time to start", 100_000, time.Second, 10 * time.Second, false},
		{"a longer pause", 100_000, 1300 * time.Millisecond, time.Hour, true},
	}
	for _, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			recorder := newRecordingProposer(t)
			for range testCase.commitDelay / roundInterval {
				recorder.addFragment(request.Fragment{Events: make([]byte, testCase.fragmentBytes)}, "", deferred)
				recorder.runRound()
				time.Sleep(roundInterval)
			}
			proposalCount := len(recorder.listEntries())
			if actual := recorder.isBacklogged(testCase.maxWait); actual != testCase.expected {
				t.Errorf("%s: expected isBacklogged=%t, actual %t", testCase.name, testCase.expected, actual)
			}
			if recorder.markApplied(uint64(proposalCount)); recorder.isBacklogged(testCase.maxWait) {
				t.Errorf("%s: expected no backlog after the commit", testCase.name)
			}
		})
	}
}

// Replication commits half of the offered bytes, so only refusals bound the delay.
func TestSustainedOverloadKeepsCommitDelayBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		var appliedSequence uint64
		for step := range 1000 {
			if !recorder.isBacklogged(10 * time.Second) {
				recorder.addFragment(request.Fragment{Events: make([]byte, 100_000)}, "", urgent)
				recorder.TakeEntries()
			}
			if time.Sleep(roundInterval); step%2 == 1 {
				appliedSequence++
				recorder.markApplied(appliedSequence)
			}
			limit := 2 * maxLateDuration
			if step > 500 {
				limit = 3 * backlogAge
			}
			if delay := recorder.measureSince(recorder.unapplied[0].clock); delay > limit {
				t.Fatalf("step %d: expected a commit delay of at most %s, actual %s", step, limit, delay)
			}
		}
	})
}

func TestOnlyUrgentRecordsStartARoundAndNameReaders(t *testing.T) {
	recorder := newRecordingProposer(t)
	recorder.addFragment(request.Fragment{Serial: 1}, "gw1", deferred)
	recorder.addRecord(newStopRecord(2), "gw1", deferred)
	recorder.addFragment(request.Fragment{Serial: 3}, "gw2", urgent)
	recorder.addRecord(newStopRecord(4), "gw3", urgent)
	testutil.ExpectEqual(t, "urgency of the requests", fmt.Sprint([]urgency{deferred, urgent}), fmt.Sprint(recorder.requests))
	testutil.ExpectEqual(t, "readers", "[gw2 gw3]", fmt.Sprint(recorder.runRound()))

	recorder.addRecord(newStopRecord(5), "gw1", deferred)
	testutil.ExpectEqual(t, "urgency of the requests after the round", fmt.Sprint([]urgency{deferred}), fmt.Sprint(recorder.requests))
	testutil.ExpectEqual(t, "readers of a deferred record", 0, len(recorder.runRound()))
}

func TestUncommittedOutputSuspendsReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		const fragmentBytes = 64 << 10
		byteCount := 0
		for ; !recorder.isFull.Load() && byteCount < 8*maxUnappliedBytes; byteCount += fragmentBytes {
			recorder.addFragment(request.Fragment{Events: make([]byte, fragmentBytes)}, "", deferred)
		}
		if byteCount > maxUnappliedBytes+fullBatchBytes {
			t.Errorf("bytes read without a commit: expected at most %d, actual %d", maxUnappliedBytes+fullBatchBytes, byteCount)
		}
		recorder.markApplied(1)
		testutil.ExpectEqual(t, "isFull after a commit", false, recorder.isFull.Load())
	})
}

func TestWithheldOutputSharesEntryWithResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		events := request.Output{}.Append(request.TextEvent, make([]byte, 2*fullBatchBytes))
		effect := lifecycle.CommitFinish{Finish: &request.Finish{}, FinalFragment: &request.Fragment{Events: events}}
		recorder.addRecords(listFinalRecords(effect), "", urgent, func() {})
		entries := recorder.listEntries()
		testutil.ExpectEqual(t, "one entry with two records", true, len(entries) == 1 && len(entries[0].Records) == 2)
	})
}

func TestResultWaitsForASmallPartOfTheReplysAge(t *testing.T) {
	for age, expected := range map[time.Duration]time.Duration{
		-time.Second: 0, 200 * time.Millisecond: 0, 700 * time.Millisecond: 2 * time.Millisecond, 4 * time.Second: 15 * time.Millisecond,
	} {
		testutil.ExpectEqual(t, fmt.Sprint("delay at age ", age), expected, time.Duration(computeResultUrgency(age)))
	}
}
