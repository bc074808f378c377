package simulation

import (
	"math/rand/v2"
	"slices"
	"sync"

	"lengthwise/internal/testing/memnet"
)

// partition blocks the traffic from sources to destinations, and back unless isOneWay.
type partition struct {
	sources, destinations []string
	isOneWay              bool
}

// partitionSet lets overlapping partitions end one at a time.
type partitionSet struct {
	network *memnet.Network
	mutex   sync.Mutex
	active  []*partition
}

func (set *partitionSet) addPartition(added partition) repairFunc {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.active = append(set.active, &added)
	set.blockTraffic(&added)
	return func() {
		set.mutex.Lock()
		defer set.mutex.Unlock()
		set.active = slices.DeleteFunc(set.active, func(other *partition) bool { return other == &added })
		set.network.Heal()
		for _, remaining := range set.active {
			set.blockTraffic(remaining)
		}
	}
}

func (set *partitionSet) blockTraffic(blocked *partition) {
	set.network.PartitionOneWay(blocked.sources, blocked.destinations)
	if !blocked.isOneWay {
		set.network.PartitionOneWay(blocked.destinations, blocked.sources)
	}
}

func (r *replica) listPeerNames() (names []string) {
	for _, peer := range r.cluster.replicas {
		if peer != r {
			names = append(names, peer.Name)
		}
	}
	return names
}

func (r *replica) disconnectFrom(hosts ...string) repairFunc {
	return r.cluster.partitions.addPartition(partition{sources: []string{r.Name}, destinations: hosts})
}

func (r *replica) disconnectFromPeers(*rand.Rand) repairFunc {
	return r.disconnectFrom(r.listPeerNames()...)
}

func (r *replica) disconnectFromOnePeer(random *rand.Rand) repairFunc {
	return r.disconnectFrom(drawElement(random, r.listPeerNames()...))
}

func (r *replica) disconnectFromServers(*rand.Rand) repairFunc {
	var names []string
	for _, s := range r.cluster.servers {
		names = append(names, s.listHostNames()...)
	}
	return r.disconnectFrom(names...)
}

func (r *replica) blockOutbound(*rand.Rand) repairFunc {
	return r.cluster.partitions.addPartition(partition{sources: []string{r.Name}, destinations: r.listPeerNames(), isOneWay: true})
}

func (r *replica) blockInbound(*rand.Rand) repairFunc {
	return r.cluster.partitions.addPartition(partition{sources: r.listPeerNames(), destinations: []string{r.Name}, isOneWay: true})
}

func (r *replica) silenceHost(*rand.Rand) repairFunc {
	r.cluster.network.SetSilent(r.Name, true)
	return func() { r.cluster.network.SetSilent(r.Name, false) }
}
