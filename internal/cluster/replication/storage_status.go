package replication

import "slices"

// LogState is what a peer must know of this replica's log to rely on it.
type LogState struct {
	// IsRecovered is true if the synced log has every entry that the replica has acknowledged in any run.
	// Until then its disk may be empty, or an old copy that looks like a normal restart.
	IsRecovered bool
	// Revision orders the committed memberships.
	Revision uint64
	// VoterSets has the distinct sets of voters in all shards' committed and latest memberships. A removed replica
	// never learns that its removal is committed, so only its latest membership shows it.
	VoterSets [][]string
}

// GetLogState returns the zero value if the node is closed.
func (n *Node) GetLogState() LogState {
	var state LogState
	err := n.callOnLoop(func() error {
		state.Revision, state.IsRecovered = n.members.Load().Revision, n.isRecoverySynced()
		for _, s := range n.shards {
			state.VoterSets = append(state.VoterSets,
				s.log.getCommittedMembership().ListVoterNames(), s.log.getLatestMembership().ListVoterNames())
		}
		return nil
	})
	if err != nil {
		return LogState{}
	}
	slices.SortFunc(state.VoterSets, slices.Compare)
	state.VoterSets = slices.CompactFunc(state.VoterSets, slices.Equal)
	return state
}

// GetRemainingVoters is GetVoters without the members that are being removed.
func (n *Node) GetRemainingVoters() []string {
	var names []string
	for _, member := range n.members.Load().Members {
		if !member.Learner && !member.Leaving {
			names = append(names, member.Name)
		}
	}
	return names
}
