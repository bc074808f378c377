package replication

import "slices"

// IsInitialized reports whether this replica's log of every shard has caught up since its disk was last empty.
// Such a replica has every entry that it acknowledged, unless its disk is an old copy.
func (n *Node) IsInitialized() bool {
	isInitialized := false
	err := n.callOnLoop(func() error {
		isInitialized = !slices.ContainsFunc(n.shards, func(s *shard) bool { return !s.log.initialized })
		return nil
	})
	return err == nil && isInitialized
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
