package replication

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sort"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

// A forced membership has two steps. The survivors first replace the cluster's identity, which excludes the lost
// replicas should they return. Nothing is stored before all of them have reported the same list. Then one survivor in
// each shard commits the new membership. See journal/bugs/forced-membership.md.

// forceState is the state of Options.ForceMembers.
type forceState struct {
	// isPending is true until this replica has the new identity.
	isPending bool
	// appliedMembers is the stored list for which the identity was last replaced.
	appliedMembers []string
	// foreignMembers are the listed replicas that have sent another cluster ID while the force was pending.
	foreignMembers []string
	// adoptionSequence is the record with the identity of an interrupted force, if this run has adopted one.
	adoptionSequence uint64
}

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

// getForcedRevision returns the revision of the latest forced membership, or 0.
func (n *Node) getForcedRevision() uint64 { return n.identity.GetGeneration() << generationShift }

// restoreIdentity loads the stored identity, and decides whether Options.ForceMembers asks for a new one.
func (n *Node) restoreIdentity(stored *schema.ReplicaRecord) {
	n.setIdentity(stored.Identity)
	forced := n.options.ForceMembers
	if len(forced) == 0 {
		if len(stored.ForcedMembers) > 0 {
			n.queueReplicaRecord()
		}
		return
	}
	// A sole survivor that is still alone may be a restored backup, which must not repeat an earlier restore's ID.
	isStillAlone := len(forced) == 1 && n.shards[0].log.getLatestMembership().Revision <= n.getForcedRevision()
	n.force = forceState{
		isPending: isStillAlone || !slices.Equal(forced, stored.ForcedMembers), appliedMembers: stored.ForcedMembers,
	}
}

// isForceInEffect is false once the membership has changed after the forced one. Options.ForceMembers may then
// have been left on the command line by mistake, so the recovery rule applies.
func (n *Node) isForceInEffect() bool {
	return n.force.isPending ||
		len(n.options.ForceMembers) > 0 && n.newestMembership.Load().Revision <= n.getForcedRevision()
}

// haveSurvivorsReported also gives the other replicas time to show that they are not lost.
func (n *Node) haveSurvivorsReported() bool {
	return len(n.listMissingSurvivors()) == 0 && (n.now >= partialPollDelay || n.haveAllReported(n.listKnownReplicas()))
}

func (n *Node) listMissingSurvivors() []string {
	return slices.DeleteFunc(slices.Clone(n.options.ForceMembers), func(name string) bool {
		if name == n.options.Name {
			return true
		}
		report := n.getPeer(name).report
		return report != nil && (!n.force.isPending || n.isSameForcePending(report))
	})
}

func (n *Node) isSameForcePending(report *schema.Report) bool {
	return report.GetIsForcePending() && slices.Equal(report.ForcedMembers, n.options.ForceMembers)
}

// advanceForce draws the new identity on the first survivor by name, once all survivors wait for it.
func (n *Node) advanceForce() {
	forced := n.options.ForceMembers
	if len(forced) == 0 || slices.ContainsFunc(n.shards, func(s *shard) bool { return s.raft != nil }) {
		return
	}
	for _, p := range n.peers {
		// The list is new to another survivor, so this replica's is not left over from an earlier recovery.
		n.force.isPending = n.force.isPending || n.isSameForcePending(p.report)
	}
	if !n.force.isPending || n.isAdoptionUnsynced() {
		return
	}
	if err := n.checkOmittedMembers(); err != nil {
		n.reportFailure(err)
	} else if forced[0] == n.options.Name && n.haveSurvivorsReported() && !n.mayHearOmittedMember() {
		n.replaceIdentity(&schema.Identity{
			ClusterId: generateID(), PreviousClusterId: n.identity.ClusterId,
			FoundingClusterId: getFoundingClusterID(n.identity), ForcedMembers: forced,
			Founders: n.identity.Founders, Generation: n.identity.Generation + 1, Partition: n.identity.Partition,
		})
	}
}

// mayHearOmittedMember reports whether a replica that has neither reported nor refused a connection may just be slow.
func (n *Node) mayHearOmittedMember() bool {
	for name := range n.peerAddresses {
		if n.getPeer(name).report == nil && n.options.Transport.GetPeerState(name) != transport.Down {
			return n.now < firstReportTimeout
		}
	}
	return false
}

// checkOmittedMembers refuses to give up the entries of a member that is running with its data.
func (n *Node) checkOmittedMembers() error {
	for _, name := range n.newestMembership.Load().ListNames() {
		if !slices.Contains(n.options.ForceMembers, name) &&
			slices.ContainsFunc(n.getPeer(name).report.GetShards(), (*schema.ShardReport).GetInitialized) {
			return fmt.Errorf("%w: --force-members %q omits member %q, which is running with its data; "+
				"remove the flag, or stop that member and name it too", ErrInvalidMembership, n.options.ForceMembers, name)
		}
	}
	return nil
}

func (n *Node) replaceIdentity(identity *schema.Identity) {
	n.options.Logger.Warn("forcing membership; entries that no survivor holds are lost", "members", n.options.ForceMembers)
	n.setIdentity(identity)
	n.force = forceState{appliedMembers: n.options.ForceMembers}
	n.queueReplicaRecord()
	for _, p := range n.peers {
		if p.report = nil; slices.Contains(n.options.ForceMembers, p.name) {
			n.sendControlMessage(p, transport.KindRecoveryReport, transport.MustMarshal(n.buildReport()))
		}
	}
}

// exchangeForcedIdentity handles a message with another cluster ID. It returns false unless the sender is a survivor,
// and one of the two replicas may have yet to get the new identity.
func (n *Node) exchangeForcedIdentity(p *peer, clusterID uint64, kind transport.Kind, body []byte) bool {
	if !slices.Contains(n.options.ForceMembers, p.name) {
		return false
	}
	isPrevious := clusterID == n.identity.PreviousClusterId
	if isPrevious && kind == transport.KindRecoveryPoll {
		n.sendControlMessage(p, transport.KindRecoveryReport, transport.MustMarshal(n.buildReport()))
	}
	if !n.force.isPending {
		return isPrevious
	}
	report := &schema.Report{}
	isSuccessor := kind == transport.KindRecoveryReport && report.UnmarshalVT(body) == nil &&
		report.Identity.GetPreviousClusterId() == n.identity.ClusterId &&
		slices.Equal(report.ForcedMembers, n.options.ForceMembers)
	switch {
	case isSuccessor && !report.IsForcePending:
		n.replaceIdentity(report.Identity)
	case isSuccessor && slices.Contains(report.Identity.ForcedMembers, n.options.Name):
		n.adoptInterruptedIdentity(report.Identity)
	case !slices.Contains(n.force.foreignMembers, p.name):
		n.force.foreignMembers = append(n.force.foreignMembers, p.name)
	}
	return true
}

// adoptInterruptedIdentity completes the first step of an earlier force to which this replica had agreed.
// The current force stays pending, and will replace that identity on all of its survivors.
func (n *Node) adoptInterruptedIdentity(identity *schema.Identity) {
	n.setIdentity(identity)
	n.force.appliedMembers = identity.ForcedMembers
	n.queueReplicaRecord()
	n.force.adoptionSequence = n.lastSequence
	for _, p := range n.peers {
		p.report = nil
	}
}

// followForcedIdentity handles a message with another cluster ID, and returns true if it has taken that ID.
// A replica without entries takes the identity of any cluster of the same founding that is adding it. The generation
// cannot decide, because a repeated restore has the same one, or a lower one if its backup is older.
func (n *Node) followForcedIdentity(p *peer, clusterVersion uint64, kind transport.Kind, body []byte) bool {
	hasData := func(s *shard) bool {
		return s.log.initialized || s.log.getLastIndex() > 0 || s.installing || s.applier.stateMachine.GetDurableIndex() > 0
	}
	if len(n.options.ForceMembers) > 0 || slices.ContainsFunc(n.shards, hasData) {
		return false
	}
	report := n.readForeignReport(p, kind, body)
	if report.GetIdentity() == nil || getFoundingClusterID(report.Identity) != getFoundingClusterID(n.identity) ||
		report.IsForcePending || !report.Membership.FindMember(n.options.Name).GetLearner() ||
		report.Identity.Generation <= n.identity.Generation && n.isMemberOfRunningCluster() {
		return false
	}
	n.setIdentity(report.Identity)
	if clusterVersion < n.clusterVersion.Load() {
		n.retention.limitLifetime(0, n.now) // An older build refuses a log with a record of the higher version.
	}
	n.setClusterVersion(clusterVersion) // The previous cluster's version would finalize this one.
	n.queueReplicaRecord()
	n.newestMembership.Store(report.Membership) // The revisions of two restores are not comparable.
	for _, other := range n.peers {
		other.report = nil
	}
	return true
}

// isMemberOfRunningCluster keeps an empty replica from alternating between two clusters that are both adding it.
func (n *Node) isMemberOfRunningCluster() bool {
	// After a restart this replica knows only the founders, whom the forced membership has replaced.
	membership := n.newestMembership.Load()
	if membership.GetRevision() < n.getForcedRevision() || membership.FindMember(n.options.Name) == nil {
		return false
	}
	for _, p := range n.peers {
		isEmpty := p.report != nil && !slices.ContainsFunc(p.report.Shards, (*schema.ShardReport).GetInitialized)
		if p.received.clusterID == n.identity.ClusterId && n.now-p.receiveTime <= acknowledgementLifetime && !isEmpty {
			return true
		}
	}
	return false
}

// isAdoptionUnsynced delays the next identity, after which a crash would leave this replica two identities behind.
func (n *Node) isAdoptionUnsynced() bool { return n.syncedSequence < n.force.adoptionSequence }

func (n *Node) describeBlockedForce(missingPeers []string) *waitReason {
	foreign := slices.DeleteFunc(slices.Clone(missingPeers), func(name string) bool {
		return !slices.Contains(n.force.foreignMembers, name)
	})
	switch {
	case len(foreign) > 0:
		return &waitReason{
			level: slog.LevelError, replicas: foreign,
			message: "replicas that --force-members names have another cluster ID, as after an earlier forced start",
			remedy:  "restore the survivors' data directories from before it, or omit those replicas",
		}
	case n.isForceInEffect():
		return &waitReason{
			level: slog.LevelWarn, replicas: n.listMissingSurvivors(),
			message: "waiting for peers that --force-members names", remedy: "start each on its data with the same list",
		}
	}
	return &waitReason{
		isFatal: true, replicas: missingPeers,
		message: fmt.Sprintf("--force-members %q was already applied to this data directory, the members have "+
			"changed since, and replicas do not answer", n.options.ForceMembers),
		remedy: "start once without the flag, and only if those replicas are lost, stop this one after a few seconds " +
			"and pass the flag again",
	}
}

// awaitsForcedMembership reports whether the log's membership precedes the forced one, and so must elect nobody.
// Earlier releases, which set no PreviousClusterId, could raise the generation without ever forcing a membership.
func (s *shard) awaitsForcedMembership() bool {
	return s.node.identity.PreviousClusterId != 0 && s.log.getCommittedMembership().Revision < s.node.getForcedRevision()
}

// addForcedFields completes the report from which the survivors select the copy to continue.
func (s *shard) addForcedFields(report *schema.ShardReport) {
	report.Commit = s.log.commit
	report.Committed = &schema.Position{Term: s.log.getTerm(s.log.commit), Index: s.log.commit}
	if state := s.applier.initialPosition; state.Index > s.log.commit {
		report.Committed = &schema.Position{Term: state.Term, Index: state.Index}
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
	var best recovery.Position
	for index, report := range reports {
		if containsEntry(report, committed) && (!usesLog || best.IsBehind(getReportedPosition(report))) {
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
	revision := n.getForcedRevision()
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
		index := s.applier.initialPosition.Index
		s.log.discardEntries(&schema.Base{Index: index, Term: s.log.term, Membership: membership})
		s.queueShardRecord()
	}
	entry := encodeMembershipEntry(membership)
	s.log.commit = s.log.getLastIndex() + 1
	entry.Index, entry.Term = new(s.log.commit), new(s.log.term)
	s.appendEntry(entry)
}
