package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
	"lengthwise/internal/testing/testutil"
)

var storedDigest = request.DigestKey(testCaller, "stored")

func (replica *fakeReplica) FindKeys(_ context.Context, digests []byte) (states []byte) {
	for digest := range slices.Chunk(digests, router.DigestSize) {
		if states = append(states, byte(executor.KeyUnused)); request.KeyDigest(digest) == storedDigest {
			states[len(states)-1] = byte(executor.KeyUsed)
		}
	}
	return states
}

// saturatedLeader takes 2 ms for each submission, and refuses those that would wait for over 250 ms.
type saturatedLeader struct {
	mutex        sync.Mutex
	busyUntil    time.Time
	refusalCount int
}

func (leader *saturatedLeader) execute(_ context.Context, command *executor.Command) *executor.Reply {
	accept := command.GetSubmit()
	leader.mutex.Lock()
	wait := max(time.Until(leader.busyUntil), 0)
	if wait > 250*time.Millisecond && !slices.Equal(accept.KeyDigest, storedDigest[:]) {
		defer leader.mutex.Unlock()
		leader.refusalCount++
		return &executor.Reply{Status: executor.ReplyStatus_REFUSED, RefusalCause: overload.RefusalCause}
	}
	leader.busyUntil = time.Now().Add(wait + 2*time.Millisecond)
	leader.mutex.Unlock()
	time.Sleep(wait + 2*time.Millisecond)
	return &executor.Reply{Status: executor.ReplyStatus_OK, Id: accept.Id}
}

// submitKeys sends a submission at each interval for 2 s. Every hundredth has the stored key.
func (partition *fakePartition) submitKeys(t *testing.T, interval time.Duration) (acceptedCount int64) {
	var clients sync.WaitGroup
	var count atomic.Int64
	for index := range int(2 * time.Second / interval) {
		clients.Go(func() {
			key := fmt.Sprint(index)
			if index%100 == 0 {
				key = "stored"
			}
			_, err := partition.backend.Submit(t.Context(), &request.Spec{Caller: testCaller}, key)
			if _, isRefused := errors.AsType[*request.RefusedError](err); err == nil {
				count.Add(1)
			} else if !isRefused || key == "stored" {
				t.Errorf("submission with key %q: %v", key, err)
			}
		})
		time.Sleep(interval)
	}
	clients.Wait()
	return count.Load()
}

func TestExcessOfSaturatedLeaderIsRefusedWithoutBeingSent(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		var leader saturatedLeader
		partition.execute = leader.execute
		testutil.ExpectInRange(t, "accepted of 4,000", 1000, 1200, partition.submitKeys(t, time.Millisecond/2))
		testutil.ExpectInRange(t, "refusals by the leader", 1, 300, leader.refusalCount)
		testutil.ExpectEqual(t, "accepted of 500 afterwards", 500, partition.submitKeys(t, 4*time.Millisecond))
	})
}

func TestSubmissionsThatWaitForSlotsAreNotThrottled(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		var hasRefused atomic.Bool
		partition.execute = func(ctx context.Context, command *executor.Command) *executor.Reply {
			if accept := command.GetSubmit(); !slices.Equal(accept.KeyDigest, storedDigest[:]) && !hasRefused.Swap(true) {
				return &executor.Reply{Status: executor.ReplyStatus_REFUSED, RefusalCause: overload.RefusalCause}
			}
			deferral.Report(ctx, time.Second)
			time.Sleep(time.Second)
			return &executor.Reply{Status: executor.ReplyStatus_OK, Id: command.GetSubmit().Id}
		}
		testutil.ExpectEqual(t, "accepted of 200", 199, partition.submitKeys(t, 10*time.Millisecond))
	})
}
