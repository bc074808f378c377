package replication

import (
	"time"
)

// A replica that stops or is removed keeps each shard until a transfer would fail none of its generations.
// Its removal also waits until its client streams have ended.
const (
	// minRemovalDelay lets the client load reflect the last accepted calls.
	minRemovalDelay = 500 * time.Millisecond
	maxRemovalDelay = 10 * time.Minute
	// removalSilenceTimeout is the silence of a replica that its pinned replies survive.
	removalSilenceTimeout = 5 * time.Second
)

// BeginDrain transfers each shard, and takes no other.
func (n *Node) BeginDrain() {
	n.isDraining.Store(true)
	n.postFunction(n.requestTick)
}

// IsLeaving reports whether the replica is draining or being removed. It should then start nothing that a transfer would fail.
func (n *Node) IsLeaving() bool { return n.isDraining.Load() || n.IsBeingRemoved() }

// IsBeingRemoved reports whether the replica should take no further clients, because its removal waits for them.
func (n *Node) IsBeingRemoved() bool {
	return n.members.Load().FindMember(n.options.Name).GetLeaving()
}

// SetClientLoad states the number of client calls that this replica serves. Its removal waits for 0.
func (n *Node) SetClientLoad(callCount int) { n.clientLoad.Store(uint64(max(callCount, 0))) }

func (n *Node) isRemovalOverdue() bool { return n.now-n.placement.memberTime >= maxRemovalDelay }

func (n *Node) isReadyForRemoval() bool {
	return n.isRemovalOverdue() || n.now-n.placement.memberTime >= minRemovalDelay && n.clientLoad.Load() == 0
}

// delaysRemoval reports whether a member that is to be removed still serves clients.
func (n *Node) delaysRemoval(name string) bool {
	if name == n.options.Name {
		return n.flags&flagReadyForRemoval == 0
	}
	p := n.getPeer(name)
	mayReturn := n.now < p.currentTime+removalSilenceTimeout && p.currentTime > 0
	return (p.hasFlags(flagCurrent) || mayReturn) && p.received.flags&flagReadyForRemoval == 0
}
