package replication

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/cluster/replication/schema"
)

// generationShift puts a forced membership's revision above all earlier ones.
const generationShift = 32

func validateForcedMembers(options Options, replay *logReplay) error {
	switch {
	case len(options.ForceMembers) == 0:
		return nil
	case !slices.Contains(options.ForceMembers, options.Name):
		return fmt.Errorf("%w: forced members %q do not include this replica, %q", ErrInvalidMembership, options.ForceMembers, options.Name)
	case replay.replica == nil:
		return fmt.Errorf("%w: replica %q has no log and cannot be a forced member", ErrInvalidMembership, options.Name)
	}
	return nil
}

// restoreIdentity loads the stored identity. With new forced members it derives
// a cluster ID that all survivors share, which excludes the lost replicas
// should they return.
func (n *Node) restoreIdentity(stored *schema.ReplicaRecord) {
	identity, forced := stored.Identity, n.options.ForceMembers
	changed := !slices.Equal(forced, stored.ForcedMembers)
	if changed && len(forced) > 0 {
		identity.ClusterId = xxhash.Sum64(fmt.Appendf(nil, "%d %q", identity.ClusterId, forced)) | 1
		identity.Generation++
		n.options.Logger.Warn("forcing membership; entries that no survivor holds are lost", "members", forced)
	}
	n.setIdentity(identity)
	if changed {
		n.queueReplicaRecord()
	}
}

// selectSurvivor returns the survivor with the most advanced copy of the shard.
func (s *shard) selectSurvivor() string {
	names := s.node.options.ForceMembers
	reports := make([]*schema.ShardReport, len(names))
	best := 0
	for index, name := range names {
		if name == s.node.options.Name {
			reports[index] = s.buildReport()
		} else {
			reports[index] = s.node.getPeer(name).report.Shards[s.number]
		}
		if getReportedPosition(reports[best]).isBehind(getReportedPosition(reports[index])) {
			best = index
		}
	}
	// A state machine can hold committed entries that no surviving log has synced.
	lastIndex := reports[best].LastIndex
	for index, report := range reports {
		if report.DurableIndex > lastIndex {
			best, lastIndex = index, report.DurableIndex
		}
	}
	return names[best]
}

// forceMembership, on the selected survivor, commits the whole log and a
// membership entry without a quorum. The other survivors elect it and receive
// the entry through Raft.
func (s *shard) forceMembership() {
	n := s.node
	revision := n.identity.Generation << generationShift
	if s.log.getLatestMembership().Revision >= revision || s.selectSurvivor() != n.options.Name {
		return
	}
	membership := n.configured.CloneVT()
	membership.Revision = revision
	membership.Members = slices.DeleteFunc(membership.Members, func(member *schema.Member) bool {
		return !slices.Contains(n.options.ForceMembers, member.Name)
	})
	s.abstainThroughTerm(s.log.term + 1)
	if index := s.applier.appliedIndex.Load(); index > s.log.getLastIndex() {
		s.log.discardEntries(&schema.Base{Index: index, Term: s.log.term, Membership: membership})
		s.queueShardRecord()
	}
	entry := encodeMembershipEntry(membership)
	s.log.commit = s.log.getLastIndex() + 1
	entry.Index, entry.Term = new(s.log.commit), new(s.log.term)
	s.appendEntry(entry)
}
