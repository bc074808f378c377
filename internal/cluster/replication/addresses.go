package replication

import (
	"cmp"
	"context"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

func decodeMember(member *schema.Member) Member {
	return Member{member.Name, member.ListenAddress, member.PeerAddress, member.AdminAddress}
}

func (n *Node) dropOutdatedAddresses() {
	for _, name := range n.addresses.RecordMembership(n.members.Load(), n.isRecovering()) {
		if name != n.options.Name {
			n.goroutines.Go(func() { n.probeOverride(name) })
		}
	}
}

// probeOverride ends the override of an added member unless that member answers at its configured address.
func (n *Node) probeOverride(name string) {
	for endTime := n.readClock() + partialPollDelay; n.readClock() < endTime && timing.Sleep(n.ctx, tickInterval); {
		if stream, err := n.options.Transport.OpenStream(n.ctx, name, transport.KindRecoveryPoll); err == nil {
			_ = stream.Close() // Only its handshake was needed.
			return
		}
	}
	n.postFunction(func() {
		n.options.Logger.Warn("an added replica does not answer at its configured address; using the added one", "peer", name)
		n.addresses.DropOverride(name)
		n.updatePeers()
	})
}

// ReloadAddresses applies the addresses of the replicas that the configuration has gained, and forgets those of the
// replicas that it has lost.
func (n *Node) ReloadAddresses(members []Member) {
	n.postFunction(func() {
		n.addresses.RecordConfiguration(buildMembership(members))
		n.updatePeers()
	})
}

func (n *Node) resolveAddresses(membership *schema.Membership) []Member {
	var members []Member
	for _, stored := range membership.GetMembers() {
		members = append(members, decodeMember(n.addresses.ResolveMember(stored)))
	}
	return members
}

// GetMembers returns the members sorted by name, including any that are still
// being added or removed. Before the cluster is founded or joined they are the configured ones.
func (n *Node) GetMembers() []Member { return n.resolveAddresses(n.members.Load()) }

// GetNewestMembers is GetMembers, except that it prefers a newer membership that a peer has reported.
func (n *Node) GetNewestMembers() []Member {
	return n.resolveAddresses(cmp.Or(n.newestMembership.Load(), n.configured))
}

// PollMembership returns once GetNewestMembers covers what every reachable peer knows. It needs no majority.
func (n *Node) PollMembership(ctx context.Context) error {
	for startTime := n.readClock(); ; {
		isComplete := true
		err := n.callOnLoop(func() error {
			for _, p := range n.peers {
				if p.isReachable() && p.reportTime < startTime {
					isComplete = false
					n.sendPoll(p, 0)
				}
			}
			return nil
		})
		// A peer whose reports are refused, for example for another shard count, stays reachable.
		if isComplete || err != nil || n.readClock()-startTime > partialPollDelay {
			return err
		}
		if !timing.Sleep(ctx, tickInterval) {
			return ctx.Err()
		}
	}
}
