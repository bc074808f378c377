package recovery

import "slices"

// A sync marker proves a log after a crash of the process. It is stored outside the volume, in memory that survives the
// process but not the machine, and names the last record that was synced. A start on a log that has this record
// continues the marker's lineage, and any other start begins a new one. So no run of a lineage has forgotten a promise
// of an earlier run of that lineage.
//
// A run of another lineage may have come between, for example on another machine. Peers exclude that. Each holds the
// lineage that a recovered run has announced, and drops it when a poll names another. A run that could promise anything
// has polled peers that intersect every majority, so afterwards no majority holds an earlier lineage.
// See journal/sync-marker.md.

// Marker is the content of a sync marker. The zero value means that there is none.
type Marker struct {
	LineageID uint64
	// Incarnation is the run that synced the record with Sequence.
	Incarnation, Sequence uint64
}

// LogEnd describes the end of a log at a start.
type LogEnd struct {
	// Incarnation is the last run that wrote to the log, and Sequence the last record.
	Incarnation, Sequence uint64
	// ContinuedIncarnation is that run's result of GetContinuedIncarnation.
	ContinuedIncarnation uint64
}

// isContainedIn reports whether the log has every record that the marker's lineage has synced. The marker follows each
// sync, so a run that was killed during its first one has left the marker of the run that it continued.
func (marker Marker) isContainedIn(end LogEnd) bool {
	isSameLog := marker.Incarnation == end.Incarnation || marker.Incarnation == end.ContinuedIncarnation
	return marker.Incarnation != 0 && isSameLog && marker.Sequence <= end.Sequence
}

// GetContinuedIncarnation returns the run whose lineage this one continues, or 0.
func (m *Machine) GetContinuedIncarnation() uint64 {
	if m.options.Marker.isContainedIn(m.options.LogEnd) {
		return m.options.Marker.Incarnation
	}
	return 0
}

// GetLineageID returns the value for this run's polls and markers. It is safe for concurrent use.
func (m *Machine) GetLineageID() uint64 {
	if m.GetContinuedIncarnation() != 0 {
		return m.options.Marker.LineageID
	}
	return m.options.Incarnation
}

// RecordLineage takes the lineage in a peer's poll, before the poll is answered. isAnnounced means that the peer is
// running, has recovered in all shards, and has synced the entries of that recovery.
func (m *Machine) RecordLineage(peerID, lineageID uint64, isAnnounced bool) {
	if isAnnounced {
		m.lineages[peerID] = lineageID
	} else if m.lineages[peerID] != lineageID {
		delete(m.lineages, peerID)
	}
}

// ConfirmLineage returns the lineage that this replica holds for the peer, or 0.
func (m *Machine) ConfirmLineage(peerID uint64) uint64 { return m.lineages[peerID] }

// isProvenByMarker reports whether peers that hold this run's lineage form a majority with it. They must have its
// membership, because a run under another one need not have polled any of them. A recovering peer may have forgotten
// such a change, and a sole voter has no peer that would know of it.
func (m *Machine) isProvenByMarker(view *View) bool {
	voters, confirmingCount := view.Own.CommittedVoters, 1
	for _, report := range view.Peers {
		if report.LineageID == m.GetLineageID() && !report.IsAnyShardRecovering && view.hasOwnMembership(report) &&
			slices.Contains(voters, report.ID) {
			confirmingCount++
		}
	}
	return view.isSettledVoter() && len(voters) > 1 && confirmingCount >= ComputeQuorum(len(voters))
}

// MustClearMarker reports whether an orderly stop must end the lineage before it writes a token with these holders.
// A run that uses the token polls only them, which may leave a majority that still holds the lineage.
func MustClearMarker(voters, holders []uint64) bool {
	holderCount, quorum := countVoters(voters, holders), ComputeQuorum(len(voters))
	return holderCount+1 >= quorum && holderCount <= len(voters)-quorum
}

func countVoters(voters, ids []uint64) (count int) {
	for _, id := range ids {
		if slices.Contains(voters, id) {
			count++
		}
	}
	return count
}
