package recovery

import (
	"errors"
	"slices"
)

// Any membership in a replica's own log or in a report may be a past one. One counts as current only if replicas that
// remember intersect each of its majorities, because its successor would have been committed on one of those, or if no
// replica that could know a successor is silent. See journal/bugs/outdated-membership.md.

// hasEnoughReports reports whether best, the most advanced report, has every committed entry.
func (m *Machine) hasEnoughReports(view *View, best Report) bool {
	return m.areVotersCurrent(view, best.CommittedVoters, best.Last) &&
		m.areVotersCurrent(view, best.LatestVoters, best.Last)
}

// areVotersCurrent reports whether voters can have committed no entry, and so no membership, that all reports lack.
func (m *Machine) areVotersCurrent(view *View, voters []uint64, last Position) bool {
	if len(voters) == 0 {
		return false // Both conditions below would hold vacuously.
	}
	isOwnLogTrusted := (m.options.AssumeIntactLog || m.isReleased) && view.Own.IsInitialized &&
		view.Now >= PartialPollDelay
	missingCount, initializedCount, witnessCount := 0, 0, 0
	for _, id := range voters {
		isInitialized, isWitness := view.Own.IsInitialized, isOwnLogTrusted
		if id != view.Own.ID {
			report, hasReported := view.findPeer(id)
			if !hasReported {
				missingCount++
				continue
			}
			// A recovering peer's disk may be an old copy, so it is no witness. A trusted log needs none for its own
			// promises, and counts any peer with data only to limit the harm of an operator's mistake.
			isInitialized = report.IsInitialized
			isWitness = isInitialized && report.Time >= PartialPollDelay && (isOwnLogTrusted || !report.IsRecovering)
		}
		if isInitialized {
			initializedCount++
		}
		if isWitness {
			witnessCount++
		}
	}
	if witnessCount > len(voters)-ComputeQuorum(len(voters)) {
		return true
	}
	// If every voter has lost its disk, neither a removed replica's log nor an empty one may become the cluster's
	// without an operator. Only an initialized voter begins a term, so the terms are 0 until the founding is complete.
	_, highestTerm := view.selectBestReport()
	hasSurvivingVoter := initializedCount > 0 || last.Index == 0 && highestTerm == 0
	return missingCount == 0 && hasSurvivingVoter && (view.haveAllReported(view.KnownIDs) || isOwnLogTrusted)
}

func (view *View) haveAllReported(ids []uint64) bool {
	return !slices.ContainsFunc(ids, func(id uint64) bool {
		_, hasReported := view.findPeer(id)
		return id != view.Own.ID && !hasReported
	})
}

// ErrOutdatedLog is the refusal of Release.
var ErrOutdatedLog = errors.New("the log lacks records that this machine has synced, so it is an old copy")

// IsLogOutdated reports whether the marker shows that the log is an old copy, which has yet to recover.
func (m *Machine) IsLogOutdated() bool {
	end := m.options.LogEnd
	return end.Sequence != 0 && end.Sequence < m.options.Marker.Sequence && m.IsRecovering()
}

// Release takes an operator's word that the log is this replica's latest, unless the marker shows that it is not.
// It has no effect on a shard that has not caught up since the disk was empty.
func (m *Machine) Release() error {
	if m.IsLogOutdated() {
		return ErrOutdatedLog
	}
	m.isReleased = true
	return nil
}
