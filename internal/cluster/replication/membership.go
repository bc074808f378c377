package replication

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

// reservedRaftID belongs to no replica.
const reservedRaftID = 1

// computeRaftID avoids reservedRaftID and the IDs that Raft reserves. A name
// may be reused, because the recovery rule treats that as a lost disk.
func computeRaftID(name string) uint64 { return xxhash.Sum64String(name)>>1 | 2 }

func encodeMember(member Member) *schema.Member {
	return &schema.Member{Name: member.Name, ListenAddress: member.ListenAddress, PeerAddress: member.PeerAddress, AdminAddress: member.AdminAddress}
}

func buildMembership(members []Member) *schema.Membership {
	membership := &schema.Membership{}
	for _, member := range members {
		membership = membership.ReplaceMember(member.Name, encodeMember(member))
	}
	return membership
}

func buildConfState(membership *schema.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.GetMembers() {
		if member.Learner {
			state.Learners = append(state.Learners, computeRaftID(member.Name))
		} else {
			state.Voters = append(state.Voters, computeRaftID(member.Name))
		}
	}
	return state
}

// encodeMembershipEntry stores the complete membership. The entry type makes
// Raft allow only one unapplied change at a time.
func encodeMembershipEntry(membership *schema.Membership) *raftpb.Entry {
	entryType, data, err := raftpb.MarshalConfChange(&raftpb.ConfChange{Context: transport.MustMarshal(membership)})
	if err != nil {
		panic(err) // ConfChange has no required fields.
	}
	return &raftpb.Entry{Type: &entryType, Data: data}
}

func decodeMembershipEntry(entry *raftpb.Entry) (*schema.Membership, error) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry.Data, &change); err != nil {
		return nil, err
	}
	membership := &schema.Membership{}
	return membership, membership.UnmarshalVT(change.Context)
}

func getChangeType(member *schema.Member) raftpb.ConfChangeType {
	if member.Learner {
		return raftpb.ConfChangeAddLearnerNode
	}
	return raftpb.ConfChangeAddNode
}

func (s *shard) changeConfiguration(changeType raftpb.ConfChangeType, id uint64) {
	s.raft.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &id})
	s.markPending()
}

// applyMembership changes Raft's configuration to a committed membership.
func (s *shard) applyMembership(membership *schema.Membership) {
	if membership == s.membership {
		return
	}
	// Voters come first, because Raft refuses a configuration without any.
	for _, isLearner := range []bool{false, true} {
		for _, member := range membership.Members {
			existing := s.membership.FindMember(member.Name)
			if member.Learner == isLearner && (existing == nil || existing.Learner != isLearner) {
				s.changeConfiguration(getChangeType(member), computeRaftID(member.Name))
			}
		}
	}
	for _, member := range s.membership.Members {
		if membership.FindMember(member.Name) == nil {
			s.changeConfiguration(raftpb.ConfChangeRemoveNode, computeRaftID(member.Name))
		}
	}
	s.setMembership(membership)
	s.queueShardRecord() // The stored commit index selects the membership after a restart.
}

func (s *shard) setMembership(membership *schema.Membership) {
	s.membership = membership
	s.orderVoters()
	if s.leadership != nil {
		s.resetFollowers()
	}
	s.node.updatePeers()
}

// updatePeers publishes the members and connects the transport to those of all
// shards. A recovering replica's membership may be outdated, so it also connects
// to the configured and the reported members. Configured addresses take precedence.
func (n *Node) updatePeers() {
	n.members.Store(cmp.Or(n.shards[0].log.getCommittedMembership(), n.configured))
	n.noteMembership(n.shards[0].log.getCommittedMembership())
	n.dropOutdatedAddresses()
	n.placement.voters = n.listVoters(n.members.Load())
	var sources []*schema.Membership
	if n.isRecovering() {
		sources = append(sources, n.configured)
		for _, p := range n.peers {
			sources = append(sources, p.report.GetMembership())
		}
	}
	for _, s := range slices.Backward(n.shards) {
		sources = append(sources, s.membership, s.log.getCommittedMembership())
	}
	if n.isRecovering() {
		sources = append(sources, n.newestMembership.Load())
	}
	addresses := make(map[string]string)
	for _, source := range sources {
		for _, member := range n.resolveAddresses(source) {
			addresses[member.Name] = member.PeerAddress
		}
	}
	delete(addresses, n.options.Name)
	for name := range addresses {
		n.getPeer(name)
	}
	if !maps.Equal(addresses, n.peerAddresses) {
		n.peerAddresses = addresses
		n.options.Transport.SetPeers(maps.Clone(addresses))
	}
}

// GetVoters returns the sorted names of the members that count toward shard 0's quorum.
func (n *Node) GetVoters() []string { return n.members.Load().ListVoterNames() }
