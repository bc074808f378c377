package replication

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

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
	if len(forced) == 0 {
		n.restart.stored = stored.RestartToken
	}
	if changed {
		n.queueReplicaRecord()
	}
}

// addForcedFields completes the report from which the survivors select the copy to continue.
func (s *shard) addForcedFields(report *schema.ShardReport) {
	report.Commit = s.log.commit
	report.Committed = &schema.Position{Term: s.log.getTerm(s.log.commit), Index: s.log.commit}
	if state := s.applier.initialPosition; state.index > s.log.commit {
		report.Committed = &schema.Position{Term: state.term, Index: state.index}
	}
	for offset := 0; offset < len(s.log.locations); {
		remaining, index := s.log.locations[offset:], s.log.base.Index+1+uint64(offset)
		report.TermStarts = append(report.TermStarts, &schema.Position{Term: remaining[0].term, Index: index})
		offset += sort.Search(len(remaining), func(later int) bool { return remaining[later].term > remaining[0].term })
	}
}

// containsEntry reports whether the reported log has a committed entry, and therefore all entries before it.
func containsEntry(report *schema.ShardReport, entry *schema.Position) bool {
	if entry.GetIndex() <= report.Commit {
		return true
	}
	for _, start := range slices.Backward(report.TermStarts) {
		if start.Index <= entry.Index {
			return start.Term == entry.Term && entry.Index <= report.LastIndex
		}
	}
	return false
}

// selectSurvivor returns the survivor with the most advanced log among those that contain every entry that any
// survivor knows to be committed. Without a majority, the most advanced log of all may contradict those. If no log
// qualifies, a state machine holds entries that no survivor has synced: that survivor is selected, without its log.
func (s *shard) selectSurvivor() (name string, usesLog bool) {
	names := s.node.options.ForceMembers
	reports := make([]*schema.ShardReport, len(names))
	var committed *schema.Position
	for index, survivor := range names {
		if survivor == s.node.options.Name {
			reports[index] = s.buildReport()
		} else {
			reports[index] = s.node.getPeer(survivor).report.Shards[s.number]
		}
		other := reports[index].Committed
		order := cmp.Or(cmp.Compare(other.GetIndex(), committed.GetIndex()),
			cmp.Compare(other.GetTerm(), committed.GetTerm()))
		if index == 0 || order > 0 {
			name, committed = survivor, other
		}
	}
	var best position
	for index, report := range reports {
		if containsEntry(report, committed) && (!usesLog || best.isBehind(getReportedPosition(report))) {
			name, best, usesLog = names[index], getReportedPosition(report), true
		}
	}
	return name, usesLog
}

// forceMembership, on the selected survivor, commits the whole log and a
// membership entry without a quorum. The other survivors elect it and receive
// the entry through Raft.
func (s *shard) forceMembership() {
	n := s.node
	revision := n.identity.Generation << generationShift
	selected, usesLog := s.selectSurvivor()
	if s.log.getLatestMembership().Revision >= revision || selected != n.options.Name {
		return
	}
	membership := n.configured.CloneVT()
	membership.Revision = revision
	membership.Members = slices.DeleteFunc(membership.Members, func(member *schema.Member) bool {
		return !slices.Contains(n.options.ForceMembers, member.Name)
	})
	s.abstainThroughTerm(s.log.term + 1)
	if !usesLog {
		index := s.applier.initialPosition.index
		s.log.discardEntries(&schema.Base{Index: index, Term: s.log.term, Membership: membership})
		s.queueShardRecord()
	}
	entry := encodeMembershipEntry(membership)
	s.log.commit = s.log.getLastIndex() + 1
	entry.Index, entry.Term = new(s.log.commit), new(s.log.term)
	s.appendEntry(entry)
}
