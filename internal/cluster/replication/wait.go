package replication

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"lengthwise/internal/base/timing"
)

// This file says what a replica that takes no part in its shards waits for, and lets an operator end the wait.

const (
	// firstWaitLogTime is after every recovery that the running peers can complete at once.
	firstWaitLogTime = partialPollDelay + time.Second
	waitLogInterval  = 10 * time.Second
)

// waitReason is immutable once it is published.
type waitReason struct {
	level slog.Level
	// isFatal stops the node if the wait lasts for waitLogInterval.
	isFatal bool
	// isHistoryLost is set if all members have reported, and none has the entries that were committed.
	isHistoryLost   bool
	message, remedy string
	replicas        []string
}

func (reason *waitReason) String() string {
	if len(reason.replicas) == 0 {
		return reason.message + "; " + reason.remedy
	}
	return fmt.Sprintf("%s: %s; %s", reason.message, strings.Join(reason.replicas, ", "), reason.remedy)
}

// GetWaitReason returns "" unless the replica waits for a founding, or for the evidence that its recovery needs.
func (n *Node) GetWaitReason() string {
	if reason := n.waitReason.Load(); reason != nil {
		return reason.String()
	}
	return ""
}

// lacksEvidence is also true if the floor cannot be lowered, although no leader supplies the entries up to it.
func (s *shard) lacksEvidence() bool {
	return s.published.recovering.Load() && !s.hasEvidence && s.leaderID == raft.None
}

func (n *Node) publishWaitReason() {
	var reason *waitReason
	if slices.ContainsFunc(n.shards, (*shard).lacksEvidence) {
		reason = n.describeWait()
	}
	n.waitReason.Store(reason)
}

func (n *Node) describeWait() *waitReason {
	missing := slices.DeleteFunc(slices.Sorted(maps.Keys(n.peerAddresses)), func(name string) bool {
		return n.getPeer(name).report != nil
	})
	switch hasRaft := func(s *shard) bool { return s.raft != nil }; {
	case len(n.options.ForceMembers) > 0 && (n.isForceInEffect() || !slices.ContainsFunc(n.shards, hasRaft)):
		return n.describeBlockedForce(missing)
	case n.identity == nil:
		return n.describeBlockedFounding(missing)
	case len(missing) == 0:
		return &waitReason{
			level: slog.LevelError, message: "every member has lost its data", isHistoryLost: true,
			replicas: n.newestMembership.Load().ListNames(),
			remedy: "restore a member's data directory, continue from the remaining data with --force-members, " +
				"or stop all replicas, empty their data directories and found a new cluster",
		}
	}
	return &waitReason{
		level: slog.LevelWarn, replicas: missing,
		message: "waiting for peers that may have entries which this replica lacks",
		remedy: "start them, on empty data directories if their disks are lost; take those that are no members " +
			"out of the configuration and restart; or, if no running replica is on an old copy of its data, run " +
			"`lengthwise replica release` (docs/replication.md#operator-steps)",
	}
}

func (n *Node) logWaitIfDue() {
	if n.now < max(n.waitLogTime, firstWaitLogTime) {
		return
	}
	switch reason := n.waitReason.Load(); {
	case reason != nil && reason.isFatal:
		if n.now >= waitLogInterval {
			n.reportFailure(fmt.Errorf("%w: %s", ErrInvalidMembership, reason))
		}
	case reason != nil:
		n.waitLogTime = n.now + waitLogInterval
		n.options.Logger.Log(n.ctx, reason.level, reason.message, "replicas", reason.replicas, "remedy", reason.remedy)
	case n.now >= waitLogInterval && slices.Contains(n.identity.GetForcedMembers(), n.options.Name) &&
		slices.ContainsFunc(n.shards, (*shard).awaitsForcedMembership):
		n.waitLogTime = n.now + waitLogInterval
		n.options.Logger.Warn("waiting for the forced membership; if one of its members is lost, "+
			"restart the others with a --force-members that omits it", "members", n.identity.ForcedMembers)
	}
}

// ReleaseResult is the outcome of ReleaseRecovery.
type ReleaseResult struct {
	// WasWaiting is false if the call had nothing to do.
	WasWaiting bool
	// WaitReason is why the replica still waits, or empty.
	WaitReason string
}

// ReleaseRecovery is an operator step with the effect and the risk of Options.AssumeIntactLog, for a replica that is
// waiting. It does not apply to a log that the sync marker shows to be an old copy. Such a replica, like an empty one,
// recovers once enough others have. The call returns when the wait or ctx has ended.
func (n *Node) ReleaseRecovery(ctx context.Context) (result ReleaseResult, err error) {
	var refusal error
	err = n.callOnLoop(func() error {
		n.advanceRecovery()
		if result.WasWaiting = n.waitReason.Load() != nil; result.WasWaiting && n.identity != nil {
			refusal = n.recovery.Release()
			n.options.Logger.Warn("an operator vouches for the log", "refusal", refusal)
		}
		return nil
	})
	for err == nil && n.waitReason.Load() != nil && timing.Sleep(ctx, tickInterval) {
		err = n.callOnLoop(func() error { return nil }) // It fails once the node is closed.
	}
	if result.WaitReason = n.GetWaitReason(); result.WaitReason != "" && refusal != nil {
		result.WaitReason = refusal.Error() + "; start the other replicas, or see docs/replication.md#operator-steps"
	}
	return result, err
}
