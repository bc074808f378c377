package replication

import (
	"slices"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/replication/schema"
)

// This file collects the evidence on which the package recovery decides.

// noteMembership keeps the newest membership of shard 0, also after the peer that reported it has gone silent.
func (n *Node) noteMembership(membership *schema.Membership) {
	if newest := n.newestMembership.Load(); newest == nil || membership.GetRevision() > newest.Revision {
		n.newestMembership.Store(membership)
	}
}

func (n *Node) haveAllReported(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return name != n.options.Name && n.getPeer(name).report == nil
	})
}

// listKnownReplicas returns the configured replicas and the newest members, some of them twice.
func (n *Node) listKnownReplicas() []string {
	return append(n.configured.ListNames(), n.newestMembership.Load().ListNames()...)
}

func (s *shard) buildRecoveryView() *recovery.View {
	n := s.node
	view := &recovery.View{Now: n.now, Own: decodeShardReport(n.id, s.buildReport()), IsForced: n.isForceInEffect()}
	view.Own.Revision, view.CommittedRevision = n.newestMembership.Load().GetRevision(), n.members.Load().Revision
	view.HaveSurvivorsReported = view.IsForced && n.haveSurvivorsReported()
	for _, name := range n.listKnownReplicas() {
		view.KnownIDs = append(view.KnownIDs, computeRaftID(name))
	}
	for _, p := range n.peers {
		if p.report != nil {
			report := decodeShardReport(p.id, p.report.Shards[s.number])
			report.Time, report.Revision = p.reportTime, p.report.Membership.GetRevision()
			report.Token, report.LineageID = p.report.RestartToken, p.report.LineageId
			report.IsAnyShardRecovering = isSenderRecovering(p.report)
			view.Peers = append(view.Peers, report)
		}
	}
	return view
}

func isSenderRecovering(report *schema.Report) bool {
	return slices.ContainsFunc(report.GetShards(), (*schema.ShardReport).GetRecovering)
}

func decodeShardReport(id uint64, report *schema.ShardReport) recovery.Report {
	return recovery.Report{
		ID: id, Term: report.Term, Last: getReportedPosition(report),
		IsInitialized: report.Initialized, IsRecovering: report.Recovering,
		CommittedVoters: report.CommittedVoters, LatestVoters: report.LatestVoters,
	}
}
