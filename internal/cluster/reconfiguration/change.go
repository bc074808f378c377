// Package reconfiguration decides how the membership of a cluster changes, and which addresses its members have.
// It performs no I/O and starts no goroutines.
//
// A change is decided in shard 0. The leader of every other shard converges to shard 0's membership one member at a
// time, so a change completes even if its caller or any leader fails. A member leaves shard 0 last, so that it learns
// of its removal and transfers its leadership.
package reconfiguration

import (
	"fmt"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/replication/schema"
)

// Cluster is the cluster as one replica sees it.
type Cluster interface {
	// GetDecidedMembership returns the committed membership of shard 0.
	GetDecidedMembership() *schema.Membership
	GetShardCount() int
	// GetShardMembership returns a shard's committed membership, and whether the replica follows its leader.
	GetShardMembership(shard int) (committed *schema.Membership, isCurrent bool)
	// IsReachable is also true for the replica itself.
	IsReachable(name string) bool
	// MayPromote reports whether a learner may become a voter of a shard that the replica leads.
	MayPromote(shard int, name string) bool
	// DelaysRemoval reports whether a leaving member still serves clients.
	DelaysRemoval(name string) bool
}

// Step is the next entry for a shard's leader to propose.
type Step struct {
	// Next is nil if there is nothing to do now.
	Next *schema.Membership
	// RemovedName is set if Next lacks a member. A leader leaves its own removal to a successor.
	RemovedName string
}

// CheckChange refuses a removal that would leave no reachable majority, and an addition whose name or peer address
// belongs to another member.
func CheckChange(cluster Cluster, addresses *AddressBook, change *schema.MembershipChange) error {
	name, address := change.Member.GetName(), change.Member.GetPeerAddress()
	decided := cluster.GetDecidedMembership()
	stored := decided.FindMember(name)
	if change.Remove {
		isDecided := stored == nil || stored.Leaving
		if !isDecided && !hasReachableQuorum(cluster, removeLeavingMembers(decided).ReplaceMember(name, nil)) {
			return fmt.Errorf("without replica %q, no majority of the voters is reachable", name)
		}
		return nil
	}
	if stored != nil && stored.PeerAddress == address {
		return nil
	}
	for _, member := range decided.GetMembers() {
		if member = addresses.ResolveMember(member); (member.Name == name) != (member.PeerAddress == address) {
			return fmt.Errorf("replica %q with peer_address=%q conflicts with member %q at %q",
				name, address, member.Name, member.PeerAddress)
		}
	}
	return nil
}

// IsComplete reports whether every shard has committed change.
func IsComplete(cluster Cluster, change *schema.MembershipChange) bool {
	return isCompleteFrom(cluster, 0, change)
}

func isCompleteFrom(cluster Cluster, firstShard int, change *schema.MembershipChange) bool {
	for shard := firstShard; shard < cluster.GetShardCount(); shard++ {
		committed, isCurrent := cluster.GetShardMembership(shard)
		member := committed.FindMember(change.Member.Name)
		isRemoved, isAdded := member == nil && isCurrent, member != nil && !member.Learner && !member.Leaving
		if change.Remove && !isRemoved || !change.Remove && !isAdded {
			return false
		}
	}
	return true
}

// PlanDecision returns the step with which the leader of shard 0, whose membership is current, decides on change.
func PlanDecision(cluster Cluster, current *schema.Membership, change *schema.MembershipChange) Step {
	switch member := current.FindMember(change.Member.Name).CloneVT(); {
	case change.Remove && member != nil && !member.Leaving:
		member.Leaving = true
		return buildStep(cluster, 0, current.ReplaceMember(member.Name, member))
	case !change.Remove && member == nil:
		return buildStep(cluster, 0, current.ReplaceMember(change.Member.Name, copyWithRole(change.Member, true)))
	}
	return Step{}
}

// PlanConvergence returns the next step of a shard toward the decided membership. Additions precede removals.
func PlanConvergence(cluster Cluster, shard int, current *schema.Membership) Step {
	target := removeLeavingMembers(cluster.GetDecidedMembership())
	if target.Revision < current.Revision {
		return Step{}
	}
	for _, member := range target.Members {
		existing := current.FindMember(member.Name)
		if existing == nil || existing.Learner && cluster.MayPromote(shard, member.Name) {
			return buildStep(cluster, shard, current.ReplaceMember(member.Name, copyWithRole(member, existing == nil)))
		}
	}
	for _, member := range current.Members {
		if target.FindMember(member.Name) != nil || cluster.DelaysRemoval(member.Name) ||
			shard == 0 && !isCompleteFrom(cluster, 1, &schema.MembershipChange{Member: member, Remove: true}) {
			continue
		}
		if step := buildStep(cluster, shard, current.ReplaceMember(member.Name, nil)); step.Next != nil {
			return Step{Next: step.Next, RemovedName: member.Name}
		}
	}
	return Step{}
}

// buildStep sets the revision of next, unless that membership would have no reachable majority.
func buildStep(cluster Cluster, shard int, next *schema.Membership) Step {
	if !hasReachableQuorum(cluster, next) {
		return Step{}
	}
	if next.Revision = cluster.GetDecidedMembership().Revision; shard == 0 {
		next.Revision++
	}
	return Step{Next: next}
}

func hasReachableQuorum(cluster Cluster, membership *schema.Membership) bool {
	voters, reachableCount := membership.ListVoterNames(), 0
	for _, name := range voters {
		if cluster.IsReachable(name) {
			reachableCount++
		}
	}
	return reachableCount >= recovery.ComputeQuorum(len(voters))
}

func removeLeavingMembers(membership *schema.Membership) *schema.Membership {
	for _, member := range membership.Members {
		if member.Leaving {
			membership = membership.ReplaceMember(member.Name, nil)
		}
	}
	return membership
}

func copyWithRole(member *schema.Member, isLearner bool) *schema.Member {
	member = member.CloneVT()
	member.Learner = isLearner
	return member
}
