package gateway

import (
	"context"
	"net"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/sidecar"
)

// targetUpdateRate is the number of updates per second past which a replica has its attempts send batches.
const targetUpdateRate = 1000

func (replica *replica) openRunners() error {
	peers := replica.transport
	replica.runners = runner.NewDirectory(runner.DirectoryOptions{
		Name:         replica.addresses.Name,
		GetPool:      replica.pools.findEnginePool,
		GetClusterID: func() string { return replica.node.GetStatus().ClusterID },
		FindProfile:  replica.findServerProfile,
		Descriptors:  replica.options.Descriptors,
		DialSidecar:  replica.newServerDialer().DialRunner,
		DialReplica: func(ctx context.Context, name string) (net.Conn, error) {
			return peers.OpenStream(ctx, name, transport.KindRunner)
		},
		IsConnected: func(name string) bool { return peers.GetPeerState(name) == transport.Connected },
		IsIsolated:  func() bool { return replica.cells.IsCutOffFromServers() },
		IsAttemptOpen: func(id request.ID, attemptNumber uint32) bool {
			return replica.store.GetShards()[id.Shard()].IsAttemptOpen(id, attemptNumber)
		},
		FindReleaseTerm:      replica.findReleaseTerm,
		ReceiveNotice:        replica.receiveNotice,
		EndNotice:            func(url string) { replica.catalog.EndNotice(url) },
		ComputeBatchInterval: replica.computeBatchInterval,
	})
	replica.addCleanup(replica.runners.Close)
	peers.WatchPeers(replica.preemptIfRefusedByMajority)
	peers.HandleStream(transport.KindRunner, func(peer string, stream net.Conn) {
		err := replica.runners.GetLocalRunner().Serve(stream)
		replica.options.Logger.Debug("a leader disconnected from the runner", "peer", peer, "error", err)
	})
	return nil
}

// findServerProfile is runner.DirectoryOptions.FindProfile.
func (replica *replica) findServerProfile(model, url string) profile.Profile {
	pool := replica.catalog.GetCatalog().FindPool(model)
	if server := pool.FindServer(url); server != nil {
		return pool.BuildServerProfile(url, server.Profile)
	}
	return profile.Profile{}
}

// receiveNotice is runner.DirectoryOptions.ReceiveNotice.
func (replica *replica) receiveNotice(url string) runner.NoticeAnswer {
	switch isNeeded, mayLeave := replica.catalog.ReceiveNotice(url); {
	case isNeeded:
		return runner.NoticeAnswer_STAY
	case mayLeave:
		return runner.NoticeAnswer_LEAVE
	default:
		return runner.NoticeAnswer_UNDECIDED
	}
}

// findReleaseTerm is runner.DirectoryOptions.FindReleaseTerm.
func (replica *replica) findReleaseTerm(detached *runner.DetachedAttempt) (term uint64, isClosed bool) {
	id, attemptNumber, shards := request.ID(detached.Target.Id), detached.Target.AttemptNumber, replica.store.GetShards()
	shard := id.Shard() % len(shards) // An earlier cluster may have had more shards.
	if detached.Cluster == replica.node.GetStatus().ClusterID {
		return detached.Target.Term, shards[shard].IsAttemptClosed(id, attemptNumber, detached.StartTerm)
	}
	if !detached.IsSlotNeeded { // The other cluster may only have an outage.
		return 0, false
	}
	// The terms from before a restore mean nothing here. A leader has applied all that survived of that cluster's log.
	leader, term := replica.node.GetLeader(shard)
	return term, leader == replica.addresses.Name && shards[shard].IsAttemptClosed(id, attemptNumber, term-1)
}

// preemptIfRefusedByMajority frees the slots that the cells give away if they take this replica for crashed.
func (replica *replica) preemptIfRefusedByMajority(_ string, state transport.PeerState) {
	peers, refusingCount := replica.transport.GetStatus(), 0
	for _, peer := range peers {
		if peer.State == transport.Down {
			refusingCount++
		}
	}
	if state == transport.Down && 2*refusingCount > len(peers) {
		replica.runners.GetLocalRunner().PreemptAll()
	}
}

func (replica *replica) newServerDialer() sidecar.Dialer {
	return sidecar.Dialer{
		Dial:           replica.options.Dial,
		GetCredentials: func() sidecar.Credentials { return replica.reloads.credentials.Load().sidecarKeys },
		Connections:    &replica.reloads.sidecarConnections,
		GetFoundingClusterID: func() string {
			if node := replica.openedNode.Load(); node != nil {
				return node.GetStatus().FoundingClusterID
			}
			return ""
		},
	}
}

// computeBatchInterval trades the smoothness of streams for CPU time and packets, in proportion to this replica's load.
func (replica *replica) computeBatchInterval(attemptCount int) time.Duration {
	switch replica.config.Streams.Coalescing {
	case config.CoalescingNever:
		return 0
	case config.CoalescingAuto:
		if replica.options.Gate.IsStarved() {
			return engine.StarvedBatchInterval
		}
		if replica.options.Gate.IsSaturated() { // Its limits keep attemptCount low.
			return engine.MaxBatchInterval
		}
		// Each change is a packet to every sidecar, so the value has no more precision than they use.
		interval := (time.Duration(attemptCount) * time.Second / targetUpdateRate).Truncate(httpstream.PollInterval)
		return min(interval, engine.MaxBatchInterval)
	default:
		return engine.MaxBatchInterval
	}
}

// findEnginePool returns nil for an unknown model.
func (pools *poolSet) findEnginePool(model string) *engine.Pool {
	if found := pools.findPool(model); found != nil {
		return found.enginePool
	}
	return nil
}
