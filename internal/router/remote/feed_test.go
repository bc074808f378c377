package remote

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"lengthwise/internal/executor"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func (partition *fakePartition) subscribe(t *testing.T, id request.ID) request.Subscription {
	t.Helper()
	opened, err := partition.backend.Subscribe(t.Context(), testCaller, id)
	testutil.RequireNoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

func expectView(t *testing.T, expected request.View, opened request.Subscription) {
	t.Helper()
	actual, err := opened.Read()
	testutil.RequireNoError(t, err)
	if !bytes.Equal(expected.Output, actual.Output) || expected.TokenCount != actual.TokenCount ||
		!proto.Equal(expected.Summary, actual.Summary) {
		t.Fatalf("expected %d tokens in %d bytes with status %s, actual %d tokens in %d bytes with status %s",
			expected.TokenCount, len(expected.Output), expected.Status, actual.TokenCount, len(actual.Output), actual.Status)
	}
}

func drawBytes(random *rand.Rand, size int) []byte {
	drawn := make([]byte, size)
	for index := range drawn {
		drawn[index] = byte(random.Uint32())
	}
	return drawn
}

// injectFault makes replica fail in one of four ways, and returns the repair.
func (replica *fakeReplica) injectFault(kind int) (repair func()) {
	network := replica.network
	switch kind % 4 {
	case 0:
		network.SetRejected(replica.name, []string{clientName}, true)
		return func() { network.SetRejected(replica.name, []string{clientName}, false) }
	case 1:
		network.SetPaused(replica.name, true)
		return func() { network.SetPaused(replica.name, false) }
	case 2:
		network.PartitionOneWay([]string{replica.name}, []string{clientName})
		return network.Heal
	default:
		replica.setStale(true)
		return func() { replica.setStale(false) }
	}
}

// Every view that a subscriber sees is a committed one, in the order of the commits, and the last is the result.
func TestSubscriptionFollowsCommitsThroughFaults(t *testing.T) {
	for seed := range uint64(12) {
		runPartition(t, func(t *testing.T, partition *fakePartition) {
			random := rand.New(rand.NewPCG(seed, 0))
			id := partition.addRequest(&request.Spec{Presentation: drawBytes(random, random.IntN(2*chunkBytes))})
			opened := partition.subscribe(t, id)
			seen := make(chan request.View, 1000)
			opened.SetInlineReader(func() bool {
				view, err := opened.Read()
				if seen <- view; err != nil {
					t.Errorf("seed %d: Read: %v", seed, err)
				}
				return true
			})
			committed, repair := map[string]int{}, func() {}
			describe := func(view request.View) string {
				return fmt.Sprint(view.AttemptCount, view.Status, view.TokenCount, xxhash.Sum64(view.Output))
			}
			committed[describe(partition.views[id])] = 0
			for step := range 200 {
				if step%40 == 0 {
					repair()
					repair = partition.replicas[random.IntN(3)].injectFault(random.IntN(4))
				}
				committed[describe(partition.commitRandomChange(id, random))] = step + 1
				time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
			}
			result := partition.finishRequest(id)
			committed[describe(result)] = 201
			time.Sleep(2 * time.Second)
			repair()
			expectView(t, result, opened)
			for previous := 0; len(seen) > 0; {
				step, isCommitted := committed[describe(<-seen)]
				if !isCommitted || step < previous {
					t.Fatalf("seed %d: after the view of step %d: step=%d, isCommitted=%t", seed, previous, step, isCommitted)
				}
				previous = step
			}
			time.Sleep(time.Second)
			testutil.ExpectEqual(t, "subscriptions on the replicas", 0, partition.countSubscriptions())
		})
	}
}

func (partition *fakePartition) commitRandomChange(id request.ID, random *rand.Rand) request.View {
	switch choice := random.IntN(50); choice {
	case 0:
		return partition.appendOutput(id, drawBytes(random, random.IntN(windowBytes)))
	case 1, 2:
		return partition.commit(id, func(view *request.View) {
			view.Summary = view.WithSpec(view.Spec)
			view.AttemptCount++
			// The discarded output is either staged, or all output.
			discarded := &request.OutputRange{ByteOffset: uint64(len(view.Output)), ByteCount: 1}
			if choice == 2 {
				discarded.ByteOffset, view.Output, view.TokenCount = 0, nil, 0
			}
			view.DiscardedOutputs = append(slices.Clip(view.DiscardedOutputs), discarded)
		})
	default:
		return partition.appendOutput(id, drawBytes(random, 1+random.IntN(20)))
	}
}

func TestSubscriptionSeesNoOlderViewOfLaggingReplica(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		id := partition.addRequest(&request.Spec{})
		for _, follower := range partition.replicas[1:] {
			partition.change(func() { follower.laggingViews = maps.Clone(partition.views) })
		}
		partition.appendOutput(id, []byte("text"))
		latest := partition.changeSummary(id, func(summary *request.Summary) { summary.AttemptCount++ })
		opened := partition.subscribe(t, id)
		partition.network.Crash("gw0")
		time.Sleep(time.Second)
		expectView(t, latest, opened)
	})
}

func TestSubscriptionFailsWithoutCurrentReplica(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		opened, startTime := partition.subscribe(t, partition.addRequest(&request.Spec{})), time.Now()
		for _, replica := range partition.replicas {
			replica.setStale(true)
		}
		for _, err := opened.Read(); !errors.Is(err, request.ErrUnavailable); _, err = opened.Read() {
			<-opened.Updates()
		}
		testutil.ExpectInRange(t, "time until the error",
			executor.OperationTimeout, executor.OperationTimeout+time.Second, time.Since(startTime))
	})
}

func TestUpdatesOfAllSubscriptionsShareWrites(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		subscriptions := map[request.ID]request.Subscription{}
		for range 200 {
			id := partition.addRequest(&request.Spec{})
			partition.appendOutput(id, []byte("first"))
			subscriptions[id] = partition.subscribe(t, id)
		}
		previousCount := partition.network.CountWrites([]string{"gw0", clientName})
		for range 10 {
			for id := range subscriptions {
				partition.appendOutput(id, []byte("token"))
				time.Sleep(100 * time.Microsecond)
			}
		}
		time.Sleep(2 * flushInterval)
		testutil.ExpectInRange(t, "writes for 2,000 tokens in 200 ms", 1, 30,
			partition.network.CountWrites([]string{"gw0", clientName})-previousCount)
		for id, opened := range subscriptions {
			expectView(t, partition.views[id], opened)
		}
	})
}

func TestSubscriptionsToOneRequestShareItsFeed(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		id := partition.addRequest(&request.Spec{Body: []byte("prompt")})
		first, second := partition.subscribe(t, id), partition.subscribe(t, id)
		testutil.ExpectEqual(t, "subscriptions on the replicas", 1, partition.countSubscriptions())
		first.Close()
		partition.appendOutput(id, []byte("text"))
		time.Sleep(time.Second)
		view, _ := second.Read()
		testutil.ExpectEqual(t, "output and body", "text", string(view.Output)+string(view.Spec.Body))
		second.Close()
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "subscriptions on the replicas after both have closed", 0, partition.countSubscriptions())
	})
}

func TestUnstreamedRequestSendsOnlyItsFirstTokenAndItsEnd(t *testing.T) {
	runPartition(t, func(t *testing.T, partition *fakePartition) {
		id := partition.addRequest(&request.Spec{Traits: uint32(openai.TraitUnstreamed)})
		opened := partition.subscribe(t, id)
		var updateCount atomic.Int64
		opened.SetInlineReader(func() bool { return updateCount.Add(1) > 0 })
		for range 100 {
			partition.appendOutput(id, []byte("token"))
			time.Sleep(2 * flushInterval)
		}
		result := partition.finishRequest(id)
		time.Sleep(flushInterval)
		expectView(t, result, opened)
		testutil.ExpectEqual(t, "updates", 2, updateCount.Load())
	})
}

// The client acknowledges nothing at first, and then only as much as the test says.
func TestSenderKeepsItsWindowAndLetsTokensPassLargeOutputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentBytes atomic.Int64
		tested := newSender(func(message []byte) { sentBytes.Add(int64(len(message))) })
		addFeed := func(outputSize int) *feed {
			view := request.View{Summary: &request.Summary{Spec: &request.Spec{}}, Output: make([]byte, outputSize)}
			added := newFeed(&Open{Feed: 1, IsSnapshot: true})
			added.read = func() (request.View, error) { return view, nil }
			tested.sendChanges(added)
			return added
		}
		large := addFeed(20 * windowBytes)
		testutil.ExpectEqual(t, "a small view passes the large one", true, addFeed(10).hasEnded && !large.hasEnded)
		var last *feed
		for range 100 {
			last = addFeed(chunkBytes / 2)
		}
		testutil.ExpectInRange(t, "unacknowledged bytes", windowBytes, windowBytes+2*chunkBytes, sentBytes.Load())
		testutil.ExpectEqual(t, "a view past maxQueuedBytes is refused", true, addFeed(maxQueuedBytes).hasEnded)
		for sentBytes.Load() > 0 {
			tested.acknowledge(int(sentBytes.Swap(0)))
			time.Sleep(flushInterval)
		}
		testutil.ExpectEqual(t, "the queued views are sent", true, large.hasEnded && last.hasEnded)
		testutil.ExpectEqual(t, "queued bytes", 0, tested.queuedBytes)
	})
}
