package replication

import (
	"slices"
	"time"

	"lengthwise/internal/cluster/replication/schema"
)

// This file decides when a recovering replica has heard enough. Any membership in its own log or in a report may be a
// past one. One counts as current only if replicas that remember intersect each of its majorities, because its
// successor would have been committed on one of those, or if no replica that could know a successor is silent.
// See journal/bug-outdated-membership.md.

const recoveryWarningHeartbeats = uint64(10 * time.Second / heartbeatInterval)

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

func (n *Node) haveAllKnownReplicasReported() bool {
	return n.haveAllReported(listNames(n.configured)) && n.haveAllReported(listNames(n.newestMembership.Load()))
}

// hasEnoughReports reports whether best, the most advanced report, has every committed entry.
func (s *shard) hasEnoughReports(best *schema.ShardReport) bool {
	return s.areVotersCurrent(best.CommittedVoters, best.LastIndex) && s.areVotersCurrent(best.LatestVoters, best.LastIndex)
}

// areVotersCurrent reports whether voters can have committed no entry, and so no membership, that all reports lack.
func (s *shard) areVotersCurrent(voters []uint64, lastIndex uint64) bool {
	if len(voters) == 0 {
		return false // Both conditions below would hold vacuously.
	}
	n := s.node
	isOwnLogTrusted := n.options.AssumeIntactLog && s.log.initialized && n.now >= partialPollDelay
	missingCount, initializedCount, witnessCount := 0, 0, 0
	// A log that is no copy can stand in for that of one peer, because it is among the reports too.
	mayCountCopy := !n.hasCopiedFiles && !isOwnLogTrusted &&
		!n.hasReplacedDirectory(n.options.Name, n.recoveryNumbers.reported)
	for _, id := range voters {
		isInitialized, isWitness := s.log.initialized, isOwnLogTrusted
		if id != n.id {
			p := n.peers[id]
			if p == nil || p.report == nil {
				missingCount++
				continue
			}
			// A recovering peer's disk may be an old copy. Two such replicas must trust each other, or no cluster could
			// start after a power loss without all of its members. An empty one can wait for the other to recover.
			report := p.report.Shards[s.number]
			isInitialized = report.Initialized
			isWitness = isInitialized && p.reportTime >= partialPollDelay && (s.log.initialized || !report.Recovering)
			isCopy := p.report.HasCopiedFiles || n.hasReplacedDirectory(p.name, p.report.RecoveryNumber)
			if isWitness && report.Recovering && isCopy {
				isWitness, mayCountCopy = mayCountCopy, false
			}
		}
		if isInitialized {
			initializedCount++
		}
		if isWitness {
			witnessCount++
		}
	}
	if witnessCount > len(voters)-computeQuorum(len(voters)) {
		return true
	}
	// If every voter has lost its disk, a removed replica's log must not become the cluster's without an operator.
	hasSurvivingVoter := initializedCount > 0 || lastIndex == 0
	return missingCount == 0 && hasSurvivingVoter && (n.haveAllKnownReplicasReported() || isOwnLogTrusted)
}

func computeQuorum(voterCount int) int { return voterCount/2 + 1 }

func (n *Node) warnIfRecoveryIsBlocked() {
	if !slices.ContainsFunc(n.shards, func(s *shard) bool { return s.raft == nil }) {
		if slices.Contains(n.identity.ForcedMembers, n.options.Name) &&
			slices.ContainsFunc(n.shards, (*shard).awaitsForcedMembership) {
			n.options.Logger.Warn("waiting for the forced membership; if one of its members is lost, "+
				"restart the others with a --force-members that omits it", "members", n.identity.ForcedMembers)
		}
		return
	}
	var missing []string
	for name := range n.peerAddresses {
		if n.getPeer(name).report == nil {
			missing = append(missing, name)
		}
	}
	slices.Sort(missing)
	switch logger, discarding := n.options.Logger, n.listDiscardingReplicas(); {
	case len(n.options.ForceMembers) > 0:
		n.reportBlockedForce(missing)
	case n.identity == nil && len(missing) == 0 && len(discarding) > 0:
		logger.Error("no replica has the cluster's data; restore a data directory, or found an empty cluster by "+
			`removing the directory "corrupt" from --data-dir on these replicas and restarting them`, "replicas", discarding)
	case n.identity == nil:
		logger.Warn("waiting for peers to report their log positions", "missing_peers", missing, "founded", false)
	case len(missing) == 0:
		logger.Error("every member has lost its data; restore a member's data directory, or continue from another "+
			"replica's older data with --force-members", "members", listNames(n.newestMembership.Load()))
	default:
		logger.Warn("waiting for peers to report their log positions", "missing_peers", missing, "founded", true,
			"last_known_members", listNames(n.newestMembership.Load()),
			"remedy", "start the missing peers, on empty data directories if their disks are lost; take those that are "+
				"no members out of the configuration and restart; or see docs/replication.md#operator-steps")
	}
}
