package remote

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const (
	testCaller    = "caller"
	testPartition = 3
	clientName    = "client"
)

// fakePartition is the committed state of one shard, and replicas that serve it.
type fakePartition struct {
	network  *memnet.Network
	replicas []*fakeReplica
	backend  *Backend
	// links is the transport of backend.
	links *transport.Transport

	mutex  sync.Mutex
	views  map[request.ID]request.View
	leader int
	term   uint64
	// execute answers the commands that reach the leader.
	execute func(ctx context.Context, command *executor.Command) *executor.Reply
	// failure, if set, is the error of every read.
	failure error
}

// fakeReplica is guarded by the mutex of its partition.
type fakeReplica struct {
	Replica
	*fakePartition
	name  string
	index int
	// laggingViews, if set, hides the partition's views until a barrier.
	laggingViews  map[request.ID]request.View
	isStale       bool
	subscriptions map[request.ID][]*fakeSubscription
	// deliveries maps each held or abandoned request to that word and its claim.
	deliveries map[request.ID]string
}

type fakeSubscription struct {
	subscription
	replica *fakeReplica
	id      request.ID
}

// runPartition runs test in a bubble with three replicas, of which the first leads, and a connected client.
func runPartition(t *testing.T, test func(t *testing.T, partition *fakePartition)) {
	synctest.Test(t, func(t *testing.T) {
		partition := &fakePartition{
			network: memnet.New(memnet.Options{Latency: time.Millisecond}), views: map[request.ID]request.View{}, term: 1,
		}
		addresses := map[string]string{}
		for index := range 3 {
			replica := partition.startReplica(t, index)
			addresses[replica.name] = replica.name + ":1"
		}
		links, err := transport.New(transport.Options{
			Name: clientName, Network: transport.FrontendNetwork, Peers: addresses, Dial: partition.network.NewDialer(clientName),
		})
		testutil.RequireNoError(t, err)
		partition.links, partition.backend = links, NewClient(ClientOptions{Transport: links}).GetBackend(testPartition)
		links.Start()
		defer links.Close()
		time.Sleep(2 * executor.OperationTimeout)
		test(t, partition)
	})
}

func (partition *fakePartition) startReplica(t *testing.T, index int) *fakeReplica {
	replica := &fakeReplica{
		fakePartition: partition, name: fmt.Sprint("gw", index), index: index,
		subscriptions: map[request.ID][]*fakeSubscription{}, deliveries: map[request.ID]string{},
	}
	partition.replicas = append(partition.replicas, replica)
	listener, err := partition.network.Listen(replica.name + ":1")
	testutil.RequireNoError(t, err)
	links, err := transport.New(transport.Options{Name: replica.name, Network: transport.FrontendNetwork, Listener: listener})
	testutil.RequireNoError(t, err)
	isReady := func() error { return nil }
	server := NewServer(ServerOptions{
		Replica: replica, Transports: []*transport.Transport{links}, CheckReady: isReady, CheckRoutable: isReady,
		GetPartition: func() (uint8, bool) { return testPartition, true },
	})
	links.Start()
	t.Cleanup(server.Close)
	t.Cleanup(links.Close)
	return replica
}

// change runs apply under the partition's mutex.
func (partition *fakePartition) change(apply func()) {
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	apply()
}

func (partition *fakePartition) electLeader(index int) {
	partition.change(func() { partition.leader, partition.term = index, partition.term+1 })
}

// addRequest commits a running request without output.
func (partition *fakePartition) addRequest(spec *request.Spec) request.ID {
	id := request.NewPartitionID(testPartition, 0, time.Now())
	spec.Caller = testCaller
	partition.commit(id, func(view *request.View) {
		view.Summary = &request.Summary{Id: id[:], Spec: spec, Status: request.Status_RUNNING}
	})
	return id
}

// commit changes a request, notifies its subscribers, and returns the new view.
func (partition *fakePartition) commit(id request.ID, apply func(view *request.View)) (view request.View) {
	var notified []*fakeSubscription
	partition.change(func() {
		view = partition.views[id]
		apply(&view)
		partition.views[id] = view
		for _, replica := range partition.replicas {
			notified = append(notified, replica.subscriptions[id]...)
		}
	})
	for _, subscriber := range notified {
		subscriber.notify()
	}
	return view
}

func (partition *fakePartition) appendOutput(id request.ID, output []byte) request.View {
	return partition.commit(id, func(view *request.View) {
		view.Output, view.TokenCount = append(view.Output, output...), view.TokenCount+1
	})
}

func (partition *fakePartition) changeSummary(id request.ID, apply func(summary *request.Summary)) request.View {
	return partition.commit(id, func(view *request.View) {
		view.Summary = view.WithSpec(view.Spec)
		apply(view.Summary)
	})
}

func (partition *fakePartition) finishRequest(id request.ID) request.View {
	return partition.changeSummary(id, func(summary *request.Summary) {
		summary.Status, summary.Result = request.Status_COMPLETED, &request.Result{FinishReason: "stop"}
	})
}

func (partition *fakePartition) countSubscriptions() (count int) {
	partition.change(func() {
		for _, replica := range partition.replicas {
			for _, subscriptions := range replica.subscriptions {
				count += len(subscriptions)
			}
		}
	})
	return count
}

func (partition *fakePartition) listDeliveries(id request.ID) (states []string) {
	partition.change(func() {
		for _, replica := range partition.replicas {
			states = append(states, cmp.Or(replica.deliveries[id], "absent"))
		}
	})
	return states
}

func (replica *fakeReplica) setStale(isStale bool) {
	replica.change(func() {
		replica.isStale = isStale
		for _, subscriptions := range replica.subscriptions {
			for _, subscriber := range subscriptions {
				wakeup.Send(subscriber.updates)
			}
		}
	})
}

func (replica *fakeReplica) GetShardCount() int { return 1 }

func (replica *fakeReplica) GetShardRoute(int) (route router.ShardRoute) {
	replica.change(func() {
		route = router.ShardRoute{IsCurrent: !replica.isStale, IsLeader: replica.leader == replica.index, Term: replica.term}
	})
	return route
}

func (replica *fakeReplica) ForwardCommand(ctx context.Context, _ string, command *executor.Command) *executor.Reply {
	if replica.GetShardRoute(0).Term != command.Term {
		return &executor.Reply{Status: executor.ReplyStatus_NOT_LEADER}
	}
	return replica.execute(ctx, command)
}

func (replica *fakeReplica) readView(id request.ID) (request.View, error) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	view, exists := replica.views[id]
	switch {
	case replica.failure != nil:
		return request.View{}, replica.failure
	case replica.isStale:
		return request.View{}, executor.ErrNotCurrent
	case !exists:
		return request.View{}, request.ErrNotFound
	case replica.laggingViews != nil:
		return replica.laggingViews[id], nil
	}
	return view, nil
}

func (replica *fakeReplica) Get(_ context.Context, _ string, id request.ID) (request.View, error) {
	replica.change(func() { replica.laggingViews = nil })
	return replica.readView(id)
}

func (replica *fakeReplica) CheckStored(ctx context.Context, caller string, id request.ID) error {
	_, err := replica.Get(ctx, caller, id)
	return err
}

func (replica *fakeReplica) SubscribeRemotely(_ context.Context, _ string, id request.ID) (request.Subscription, error) {
	opened := &fakeSubscription{subscription: subscription{updates: make(chan struct{}, 1)}, replica: replica, id: id}
	if _, err := opened.Read(); err != nil {
		return nil, err
	}
	replica.change(func() { replica.subscriptions[id] = append(replica.subscriptions[id], opened) })
	return opened, nil
}

func (replica *fakeReplica) AdoptDelivery(id request.ID, claim string) (isAdopted bool) {
	replica.change(func() {
		if isAdopted = replica.deliveries[id] == ""; isAdopted {
			replica.deliveries[id] = "held" + claim
		}
	})
	return isAdopted
}

func (replica *fakeReplica) EndDelivery(id request.ID, isDelivered bool) {
	replica.change(func() {
		if replica.deliveries[id] = "abandoned"; isDelivered {
			delete(replica.deliveries, id)
		}
	})
}

func (opened *fakeSubscription) Read() (request.View, error) {
	return opened.replica.readView(opened.id)
}

func (opened *fakeSubscription) Close() {
	subscriptions := opened.replica.subscriptions
	opened.replica.change(func() {
		subscriptions[opened.id] = slices.DeleteFunc(subscriptions[opened.id],
			func(other *fakeSubscription) bool { return other == opened })
	})
}
