package remote

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
	"lengthwise/internal/testing/testutil"
)

func TestErrorsKeepTheirTypes(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		id := partition.addRequest(&request.Spec{})
		for _, expected := range errorKinds {
			partition.change(func() { partition.failure = fmt.Errorf("detail: %w", expected) })
			_, getError := partition.backend.Get(t.Context(), testCaller, id)
			_, subscribeError := partition.backend.Subscribe(t.Context(), testCaller, id)
			for _, actual := range []error{getError, subscribeError, partition.backend.CheckStored(t.Context(), testCaller, id)} {
				testutil.ExpectErrorContains(t, actual, "detail")
				for _, kind := range errorKinds {
					testutil.ExpectEqual(t, fmt.Sprintf("%q is %q", actual, kind), errors.Is(expected, kind), errors.Is(actual, kind))
				}
			}
		}
	})
}

func TestUnreachablePartitionFailsAtOnceWithoutClaimingAbsence(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		for _, replica := range partition.replicas {
			partition.network.Crash(replica.name)
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		id, submitError := partition.backend.Submit(t.Context(), &request.Spec{}, "key")
		_, getError := partition.backend.Get(t.Context(), testCaller, id)
		testutil.ExpectEqual(t, "the submission was not sent", true, errors.Is(submitError, request.ErrNotSent))
		testutil.ExpectEqual(t, "the read is unavailable", true, errors.Is(getError, request.ErrUnavailable))
		testutil.ExpectEqual(t, "the partition is ready", false, partition.backend.CheckReady() == nil)
		testutil.ExpectEqual(t, "duration", 0, time.Since(startTime))
	})
}

// The first try loses its link, and the second is refused.
func TestSubmissionIsRepeatedWithItsID(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		runPartition(t, func(t *testing.T, partition *fakePartition) {
			commands := make(chan *executor.Command, 2)
			partition.execute = func(ctx context.Context, command *executor.Command) *executor.Reply {
				if commands <- command; !command.Repeated {
					if hasNewLeader {
						partition.electLeader(1)
					}
					partition.network.Crash("gw0")
					<-ctx.Done()
				}
				return &executor.Reply{Status: executor.ReplyStatus_REFUSED, RefusalCause: "full", RetryAfter: int64(time.Minute)}
			}
			_, err := partition.backend.Submit(t.Context(), &request.Spec{}, "")
			if len(commands) != 2 {
				t.Fatalf("expected 2 tries, actual %d and error %v", len(commands), err)
			}
			firstID, secondID := request.ID((<-commands).GetSubmit().Id), request.ID((<-commands).GetSubmit().Id)
			testutil.ExpectEqual(t, "ID of the second try", firstID, secondID)
			testutil.ExpectEqual(t, "partition of the ID", testPartition, firstID.Partition())
			if refusal, _ := errors.AsType[*request.RefusedError](err); hasNewLeader {
				testutil.ExpectEqual(t, "refusal", request.RefusedError{Cause: "full", RetryAfter: time.Minute}, *refusal)
			} else if !errors.Is(err, request.ErrUnavailable) || errors.Is(err, request.ErrNotSent) {
				t.Errorf("expected an indeterminate error while the leader may accept the first try, actual %v", err)
			}
		})
	}
}

func TestLongPromptBypassesTheLinkThatCarriesTokens(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		partition.execute = func(_ context.Context, command *executor.Command) *executor.Reply {
			return &executor.Reply{Status: executor.ReplyStatus_OK, Id: command.GetSubmit().Id}
		}
		const bodyByteCount = 100_000
		_, err := partition.backend.Submit(t.Context(), &request.Spec{Body: make([]byte, bodyByteCount)}, "")
		testutil.RequireNoError(t, err)
		for _, link := range partition.links.GetStatus() {
			if link.SentByteCount >= bodyByteCount {
				t.Errorf("expected only pings on the link to %s, actual %d bytes", link.Name, link.SentByteCount)
			}
		}
	})
}

func TestHoldOfLongPromptIsNotDeferredPastItsCommit(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		partition.execute = func(_ context.Context, command *executor.Command) *executor.Reply {
			time.Sleep(time.Millisecond)
			id := command.GetSubmit().Id
			testutil.ExpectEqual(t, "state on the leader", "held", partition.listDeliveries(request.ID(id))[0])
			return &executor.Reply{Status: executor.ReplyStatus_OK, Id: id}
		}
		for range 3 { // The first also opens a bulk connection.
			_, err := partition.backend.Submit(t.Context(), &request.Spec{Body: make([]byte, 100_000), Retriable: true}, "")
			testutil.RequireNoError(t, err)
		}
	})
}

func TestHoldFollowsItsCallAndIsAbandonedOnce(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		id := partition.addRequest(&request.Spec{Retriable: true})
		expectDeliveries := func(description, expected string) {
			t.Helper()
			time.Sleep(time.Second)
			testutil.ExpectEqual(t, description, expected, fmt.Sprint(partition.listDeliveries(id)))
		}
		partition.backend.HoldDelivery(id)
		partition.subscribe(t, id)
		expectDeliveries("states at first", "[held absent absent]")
		partition.electLeader(1)
		time.Sleep(time.Second)
		partition.network.Crash("gw0")
		expectDeliveries("states after the end of the link", "[absent held absent]")
		partition.replicas[1].setStale(true)
		expectDeliveries("states after a second move", "[absent held held]")
		partition.backend.EndDelivery(id, false)
		partition.backend.EndDelivery(id, false)
		expectDeliveries("states after the call", "[absent abandoned absent]")
	})
}

func TestReleaseLeavesHoldOfAnotherCallAlone(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		id := partition.addRequest(&request.Spec{Retriable: true})
		partition.replicas[0].AdoptDelivery(id, " by another")
		partition.backend.HoldDelivery(id)
		partition.backend.EndDelivery(id, false)
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "state", "held by another", partition.listDeliveries(id)[0])
	})
}

func TestClaimOfAnotherCallEndsSubscription(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		id := partition.addRequest(&request.Spec{Retriable: true})
		partition.backend.HoldDelivery(id)
		opened := partition.subscribe(t, id)
		partition.changeSummary(id, func(summary *request.Summary) { summary.DeliveryClaimant = "another" })
		partition.finishRequest(id)
		time.Sleep(time.Second)
		_, err := opened.Read()
		testutil.ExpectEqual(t, "error", router.ErrDeliveryClaimed, err)
	})
}

func TestServerRejectsMalformedAndReservedCalls(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		digest, id := make([]byte, len(request.KeyDigest{})), request.NewID(9, time.Now())
		operations := []isCall_Operation{
			nil, &Call_Cancel{Cancel: &Target{Id: []byte{1}}}, &Call_FindKeys{FindKeys: []byte{1}},
			&Call_RecordPoll{RecordPoll: &request.Summary{Id: id[:], Spec: &request.Spec{}}},
		}
		for _, command := range []*executor.Command{
			{Operation: &executor.Command_Settings{Settings: &request.Settings{}}},
			{Operation: &executor.Command_Cancel{Cancel: &executor.Cancel{Id: id[:]}}},
			{Operation: &executor.Command_ClaimKey{ClaimKey: &request.ClaimKey{KeyDigest: digest}}},
			{Operation: &executor.Command_Submit{Submit: &request.Accept{Id: id[:], Spec: &request.Spec{}}}},
		} {
			operations = append(operations, &Call_Command{Command: command})
		}
		for _, operation := range operations {
			_, err := partition.backend.Call(t.Context(), transport.KindRemoteCall, transport.MustMarshal(&Call{Operation: operation}))
			testutil.ExpectErrorContains(t, err, "malformed, or reserved")
		}
	})
}
