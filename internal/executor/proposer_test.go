package executor

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// recordingProposer is a proposer whose proposals are decoded and kept.
type recordingProposer struct {
	*proposer
	entries    []*request.Entry
	deliveries []replication.Delivery
}

func newRecordingProposer(t *testing.T) *recordingProposer {
	recorder := &recordingProposer{proposer: &proposer{clockOrigin: time.Now()}}
	recorder.pacer = newPacer(func(bool) { recorder.flush() })
	recorder.pacer.updateLoad(20)
	recorder.propose = func(data []byte, delivery replication.Delivery) {
		recorder.deliveries = append(recorder.deliveries, delivery)
		entry := &request.Entry{}
		if err := entry.UnmarshalVT(data); err != nil {
			t.Error(err)
		}
		recorder.entries = append(recorder.entries, entry)
	}
	return recorder
}

func (recorder *recordingProposer) listEntries() []*request.Entry {
	synctest.Wait()
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return recorder.entries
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

func TestIdleProposerAddsNoDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		for count := 1; count <= 3; count++ {
			recorder.addFragment(request.Fragment{Serial: 1}, "", deferred)
			if actual := len(recorder.listEntries()); actual != count {
				t.Fatalf("expected %d proposals without delay, actual %d", count, actual)
			}
			time.Sleep(batchInterval)
		}
	})
}

func TestProposalRateIsBoundedAndOrderIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		var expected []uint64
		for serial := range uint64(10_000) {
			if expected = append(expected, serial); serial%7 == 0 {
				recorder.addRecord(newStopRecord(serial), "", urgent)
			} else {
				recorder.addFragment(request.Fragment{Serial: serial}, "", []urgency{urgent, deferred, deferred}[serial%3])
			}
			time.Sleep(100 * time.Microsecond)
		}
		time.Sleep(batchInterval)
		if !slices.Equal(recorder.listSerials(), expected) {
			t.Error("expected the records in call order")
		}
		if actual, limit := len(recorder.listEntries()), clusterUrgentRate/20+urgentBurst+int(time.Second/batchInterval); actual > limit {
			t.Errorf("expected at most %d proposals in one second, actual %d", limit, actual)
		}
	})
}

func TestWaiterIsReleasedOnlyByItsOwnProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		first, second := recorder.addRecord(newStopRecord(1), "", urgent), recorder.addRecord(newStopRecord(2), "", urgent)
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
			for range testCase.commitDelay / batchInterval {
				recorder.addFragment(request.Fragment{Events: make([]byte, testCase.fragmentBytes)}, "", deferred)
				time.Sleep(batchInterval)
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
		recorder.propose = func([]byte, replication.Delivery) {}
		var appliedSequence uint64
		for step := range 1000 {
			if !recorder.isBacklogged(10 * time.Second) {
				recorder.addFragment(request.Fragment{Events: make([]byte, 100_000)}, "", urgent)
			}
			if time.Sleep(batchInterval); step%2 == 1 {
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

func TestSustainedUrgentRecordsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		// countProposals offers urgent records, each in a poll cycle of its own, for one second.
		countProposals := func(recordInterval time.Duration) int {
			initialCount := len(recorder.listEntries())
			for range time.Second / monitorInterval {
				for range monitorInterval / recordInterval {
					recorder.pacer.flushAfter(func() { recorder.addFragment(request.Fragment{Serial: 1}, "gw1", urgent) })
					time.Sleep(recordInterval)
				}
				recorder.pacer.updateLoad(20)
			}
			return len(recorder.listEntries()) - initialCount
		}
		testutil.ExpectEqual(t, "proposals at twice the share", 200, countProposals(5*time.Millisecond))
		testutil.ExpectEqual(t, "proposals in the first second at five times the share", 500, countProposals(2*time.Millisecond))
		testutil.ExpectInRange(t, "proposals in the next second", 99, 101, countProposals(2*time.Millisecond))
		countProposals(5 * time.Millisecond)
		testutil.ExpectInRange(t, "proposals after the overload", 200, 201, countProposals(5*time.Millisecond))
	})
}

func TestClosedReaderIsReportedOnce(t *testing.T) {
	readers := readerSet{counts: map[request.ID]int{}}
	polled, streaming := request.NewID(1, time.Now()), request.NewID(2, time.Now())
	readers.adjustCount(streaming, 1)
	readers.adjustCount(polled, 1)
	readers.adjustCount(polled, -1)
	if reports := readers.collectReports(); len(reports) != 2 {
		t.Errorf("expected reports for shards 1 and 2, actual %v", reports)
	}
	if reports := readers.collectReports(); len(reports) != 1 || reports[2] == nil {
		t.Errorf("expected a report for shard 2 only, actual %v", reports)
	}
}

func TestBusyReplicaDefersAllButUrgentRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		recorder.pacer.flushAfter(func() { recorder.addFragment(request.Fragment{Serial: 1}, "gw1", deferred) })
		recorder.addRecord(newStopRecord(2), "gw1", deferred)
		time.Sleep(batchInterval)
		testutil.ExpectEqual(t, "proposals before an urgent record", 1, len(recorder.listEntries()))
		recorder.addFragment(request.Fragment{Serial: 3}, "gw2", urgent)
		testutil.ExpectEqual(t, "proposals after it", 2, len(recorder.listEntries()))
		testutil.ExpectEqual(t, "deliveries", "[{false []} {true [gw2]}]", fmt.Sprint(recorder.deliveries))

		recorder.addRecord(newStopRecord(4), "gw1", deferred)
		time.Sleep(deferredInterval)
		testutil.ExpectEqual(t, "proposals without a further cycle", 3, len(recorder.listEntries()))
	})
}

func TestUncommittedOutputSuspendsReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecordingProposer(t)
		recorder.propose = func([]byte, replication.Delivery) {}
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
