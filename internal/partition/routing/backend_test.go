package routing

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/partition"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/prefix"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/testing/testutil"
)

var backgroundContext = context.Background()

// fixture is a router of four settled partitions without faults.
type fixture struct {
	*world
	*Backend
	view *partition.View
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		created := &fixture{world: newWorld(1, 4)}
		created.Backend = created.newBackend(func() *partition.View { return created.view })
		for range 3 {
			created.view = created.buildView()
			for _, model := range created.partitions {
				model.seal(created.GetKeyLayout())
			}
		}
		test(t, created)
	})
}

func (fixture *fixture) countCommands() (count int) {
	for _, model := range fixture.partitions {
		count += model.commandCount
	}
	return count
}

func newSpec(model string) *request.Spec {
	return &request.Spec{Caller: testCaller, Model: model, Fingerprint: []byte(model)}
}

func newTurnSpec(conversation uint64) *request.Spec {
	spec := newSpec(dividedModel)
	spec.PrefixHashes, spec.AffinityKey = make(prefix.Hashes, 20), conversation
	return spec
}

func expectError(t *testing.T, name string, expected, actual error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("%s: expected error %v, actual %v", name, expected, actual)
	}
}

func TestRequestWithoutCachedPrefixTakesOneCommand(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		for _, key := range []string{"", "key", request.FormatHomeKey(2, "key")} {
			before := fixture.countCommands()
			_, err := fixture.Submit(backgroundContext, newSpec(dividedModel), key)
			testutil.RequireNoError(t, err)
			testutil.ExpectEqual(t, "commands for key "+key, 1, fixture.countCommands()-before)
		}
	})
}

func TestTurnsOfAConversationMeetWhateverTheirKeys(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		usedPartitions := map[uint8]bool{}
		for conversation := range uint64(20) {
			first, err := fixture.Submit(backgroundContext, newTurnSpec(conversation+1), "")
			testutil.RequireNoError(t, err)
			usedPartitions[first.Partition()] = true
			for turn := range uint64(8) {
				id, err := fixture.Submit(backgroundContext, newTurnSpec(conversation+1), strconv.FormatUint(8*conversation+turn, 10))
				testutil.RequireNoError(t, err)
				testutil.ExpectEqual(t, "partition", first.Partition(), id.Partition())
			}
		}
		testutil.ExpectEqual(t, "used partitions", 4, len(usedPartitions))
	})
}

func TestRefusalStoresNothingAndTriesOneOtherPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		refusal, key := &request.RefusedError{Reason: scheduler.ReasonMaxWait}, request.FormatHomeKey(0, "key")
		for _, model := range fixture.partitions {
			model.refusal = refusal
		}
		_, err := fixture.Submit(backgroundContext, newTurnSpec(1), key)
		expectError(t, "all partitions refuse", refusal, err)
		testutil.ExpectEqual(t, "submissions", maxRefusalCount, fixture.counters.remote.Load())
		for _, model := range fixture.partitions {
			testutil.ExpectEqual(t, "stored keys", 0, len(model.keys))
		}
		fixture.partitions[1].refusal = nil
		for _, key := range []string{"", key} {
			spec := newSpec(dividedModel)
			fixture.view.Partitions[2].Summary.Pools[dividedModel].UsedSlotCount = 1
			fixture.view.Partitions[3].Summary.Pools[dividedModel].UsedSlotCount = 1
			fixture.view.Partitions[0].Summary.Pools[dividedModel].UsedSlotCount = 1
			id, err := fixture.Submit(backgroundContext, spec, key)
			testutil.RequireNoError(t, err)
			testutil.ExpectEqual(t, "partition", 1, id.Partition())
			testutil.ExpectEqual(t, "max_wait of the caller's spec", 0, spec.MaxWait)
		}
	})
}

func TestPartitionThatIsDownAffectsOnlyItsRequestsPoolsAndKeys(t *testing.T) {
	for name, isNoticed := range map[string]bool{"noticed": true, "unnoticed": false} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				storedID, err := fixture.Submit(backgroundContext, newSpec(wholeModel), request.FormatHomeKey(0, "stored"))
				testutil.RequireNoError(t, err)
				if fixture.partitions[3].isDown = true; isNoticed {
					fixture.view = fixture.buildView()
				}
				_, err = fixture.Get(backgroundContext, testCaller, storedID)
				expectError(t, "its request", request.ErrUnavailable, err)
				_, err = fixture.Submit(backgroundContext, newSpec(dividedModel), request.FormatHomeKey(0, "stored"))
				expectError(t, "its request's key", request.ErrUnavailable, err)
				_, err = fixture.Submit(backgroundContext, newSpec(wholeModel), "")
				expectError(t, "its pool", request.ErrUnavailable, err)
				_, err = fixture.Submit(backgroundContext, newTurnSpec(1), request.FormatHomeKey(3, "new"))
				expectError(t, "its key", request.ErrUnavailable, err)
				for index := range 40 {
					for _, key := range []string{"", request.FormatHomeKey(uint8(index%3), strconv.Itoa(index))} {
						_, err = fixture.Submit(backgroundContext, newTurnSpec(uint64(index+1)), key)
						testutil.RequireNoError(t, err)
					}
				}
			})
		})
	}
}

func TestIDOfAnUnknownPartitionIsAbsentOnlyIfNoneIsBeingAdded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		id := request.NewPartitionID(4, 0, time.Now())
		_, err := fixture.Get(backgroundContext, testCaller, id)
		expectError(t, "no further partition", request.ErrNotFound, err)
		for _, status := range fixture.view.Partitions {
			status.Summary.ConfiguredNames = []string{"0", "1", "2", "3", "4"}
		}
		_, err = fixture.Get(backgroundContext, testCaller, id)
		expectError(t, "configured partition", request.ErrUnavailable, err)
		fixture.partitions[1].member.State = partition.Retired
		fixture.view = fixture.buildView()
		_, err = fixture.Get(backgroundContext, testCaller, request.NewPartitionID(1, 0, time.Now()))
		expectError(t, "retired partition", request.ErrExpired, err)
	})
}

func TestKeylessRetriesTakeTheUndeliveredRequestsOfAllPartitionsOnceEach(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		for _, number := range []uint8{1, 3} {
			fixture.EndDelivery(request.NewPartitionID(number, 0, time.Now()), false)
		}
		first, isFirstAttached := fixture.AttachRetry(backgroundContext, newSpec(dividedModel))
		second, isSecondAttached := fixture.AttachRetry(backgroundContext, newSpec(dividedModel))
		_, isThirdAttached := fixture.AttachRetry(backgroundContext, newSpec(dividedModel))
		if !isFirstAttached || !isSecondAttached || isThirdAttached || first == second {
			t.Errorf("expected two distinct requests, actual %s and %s, and a third: %t", first, second, isThirdAttached)
		}
	})
}

func TestRequestAvoidsAPartitionWhoseContextItCouldFill(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		for number, status := range fixture.view.Partitions {
			status.Summary.Pools[dividedModel].ContextLength = 4096 << (number / 3)
		}
		for maxTokenCount, expected := range map[uint32]uint8{0: 3, 4000: 3, 100: 0} {
			spec := newSpec(dividedModel)
			spec.PromptTokenCount, spec.MaxTokenCount = 100, maxTokenCount
			id, err := fixture.Submit(backgroundContext, spec, request.FormatHomeKey(0, strconv.Itoa(int(maxTokenCount))))
			testutil.RequireNoError(t, err)
			testutil.ExpectEqual(t, "partition", expected, id.Partition())
		}
	})
}

func TestDrainingPartitionTakesRequestsUntilAnotherHasSlotsForEachPool(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		fixture.view = fixture.buildView()
		fixture.view.Partitions[3].State = partition.Draining
		id, err := fixture.Submit(backgroundContext, newSpec(wholeModel), "key")
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "partition", 3, id.Partition())
		fixture.partitions[3].member.State = partition.Draining
		fixture.view = fixture.buildView()
		testutil.ExpectEqual(t, "is_leaving", true, fixture.GetKeyLayout().IsLeaving(3))
	})
}
