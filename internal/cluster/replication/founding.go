package replication

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

// Empty replicas cannot tell a new cluster from one whose other members they do not list and cannot hear, so only an
// operator founds one. The first configured replica draws the identity, which serializes concurrent calls. The others
// adopt it from its report, so a founding that a crash interrupts continues or starts again. See journal/founding.md.

// formerPeerTimeout covers three redials by a member that this replica's configuration omits.
const formerPeerTimeout = 700 * time.Millisecond

type foundingState struct {
	// callCount is the number of pending calls of FoundCluster.
	callCount int
	// adoptionSequence is the record in which this run has stored its first identity, or 0 if it started with one.
	adoptionSequence uint64
}

// FoundCluster founds a cluster once all configured replicas run and are empty, and returns when this replica has
// stored it. A repeated call changes nothing and returns false. It wraps ErrFoundingPending if ctx ends first, and
// ErrFoundingRefused if this replica started empty beside an existing cluster, or if a replica has discarded data.
func (n *Node) FoundCluster(ctx context.Context) (isNew bool, err error) {
	err = n.callOnLoop(func() error {
		n.founding.callCount++
		isNew = n.identity == nil
		return nil
	})
	defer n.postFunction(func() { n.founding.callCount-- })
	for isComplete := false; err == nil; {
		err = n.callOnLoop(func() error {
			if n.advanceRecovery(); n.awaitsLostHistory() {
				return nil // The cluster is neither usable nor founded again, and the wait reason has the remedy.
			}
			isComplete = n.identity != nil && n.syncedSequence >= n.founding.adoptionSequence
			return n.checkFounding()
		})
		if isComplete || err != nil {
			break
		}
		if !timing.Sleep(ctx, tickInterval) {
			err = fmt.Errorf("%w: %s", ErrFoundingPending, cmp.Or(n.GetWaitReason(), "the founding is in progress"))
		}
	}
	return isNew && err == nil, err
}

// awaitsLostHistory is false for the run that has founded the cluster, because it has lost nothing.
func (n *Node) awaitsLostHistory() bool {
	reason := n.waitReason.Load()
	return reason != nil && reason.isHistoryLost && !slices.Contains(n.identity.FoundingIncarnations, n.incarnation)
}

func (n *Node) checkFounding() error {
	switch {
	case n.identity == nil && len(n.listDiscardingReplicas()) > 0:
		return fmt.Errorf("%w: %s", ErrFoundingRefused, n.describeDiscardedData())
	case n.founding.adoptionSequence != 0 && !slices.Contains(n.identity.FoundingIncarnations, n.incarnation):
		return fmt.Errorf("%w: other replicas have the data of cluster %016x, and replica %s catches up from them",
			ErrFoundingRefused, n.identity.ClusterId, n.options.Name)
	}
	return nil
}

func (n *Node) requestsFounding() bool {
	return n.identity == nil && n.founding.callCount > 0 && !n.mayHearFormerPeer()
}

// mayHearFormerPeer reports whether a replica that the configuration omits may still report an existing cluster.
func (n *Node) mayHearFormerPeer() bool {
	for _, p := range n.peers {
		if p.connected && p.report == nil {
			return n.now < firstReportTimeout
		}
	}
	return n.now < formerPeerTimeout
}

func (n *Node) isFoundingRequested() bool {
	return n.founding.callCount > 0 || slices.ContainsFunc(n.configured.Members, func(member *schema.Member) bool {
		return member.Name != n.options.Name && n.getPeer(member.Name).report.GetRequestsFounding()
	})
}

func (n *Node) mayFoundCluster() bool {
	if n.options.FoundsWithoutInit {
		return len(n.configured.Members) > 1 || !n.mayHearFormerPeer()
	}
	return n.isFoundingRequested() && !n.mayHearFormerPeer()
}

func (n *Node) foundClusterIfAgreed() {
	founders := n.configured
	if founders.Members[0].Name != n.options.Name || !n.mayFoundCluster() ||
		!n.haveAllReported(founders.ListNames()) || len(n.listDiscardingReplicas()) > 0 {
		return
	}
	if err := n.raiseClusterVersionIfSupported(); err != nil {
		if slices.ContainsFunc(founders.Members[1:], n.isUnreachable) {
			return
		}
		version := n.supportedVersion
		for _, member := range founders.Members[1:] {
			version = min(version, n.getPeer(member.Name).received.getSupportedVersion())
		}
		n.raiseClusterVersion(version)
		n.options.Logger.Warn("founding at an earlier cluster version", "reason", err)
	}
	incarnations := []uint64{n.incarnation}
	for _, member := range founders.Members[1:] {
		incarnations = append(incarnations, n.getPeer(member.Name).received.incarnation)
	}
	founding := n.buildReport()
	founding.Identity = &schema.Identity{
		ClusterId: generateID(), Founders: founders, FoundingIncarnations: incarnations, Partition: n.options.Partition,
	}
	n.adoptIdentity(founding)
	n.options.Logger.Info("founded cluster", "members", founders.ListNames())
	for _, member := range founders.Members[1:] {
		report := transport.MustMarshal(n.buildReport())
		n.sendControlMessage(n.getPeer(member.Name), transport.KindRecoveryReport, report)
	}
}

func (n *Node) isUnreachable(member *schema.Member) bool {
	return !n.getPeer(member.Name).isReachable()
}

// listDiscardingReplicas returns the replicas that prevent a founding.
func (n *Node) listDiscardingReplicas() []string {
	return slices.DeleteFunc(n.configured.ListNames(), func(name string) bool {
		if name == n.options.Name {
			return !n.options.HasDiscardedData
		}
		return !n.getPeer(name).report.GetHasDiscardedData()
	})
}

func (n *Node) describeDiscardedData() *waitReason {
	return &waitReason{
		level: slog.LevelError, message: "no replica has the cluster's data, and some have discarded theirs",
		replicas: n.listDiscardingReplicas(),
		remedy: `restore a data directory, or remove the directory "corrupt" from --data-dir on those replicas, ` +
			"restart them and found an empty cluster",
	}
}

func (n *Node) describeBlockedFounding(missingPeers []string) *waitReason {
	isPermitted := n.options.FoundsWithoutInit || n.isFoundingRequested()
	switch {
	case len(missingPeers) == 0 && len(n.listDiscardingReplicas()) > 0:
		return n.describeDiscardedData()
	case !isPermitted && len(n.listDiscardingReplicas()) == 0:
		return &waitReason{
			level: slog.LevelWarn, message: "waiting for `lengthwise init`, or for a peer that belongs to a cluster",
			remedy: "run `lengthwise init` once if this is a new cluster; otherwise list the cluster's replicas " +
				"in the configuration and start them",
		}
	case len(missingPeers) == 0:
		return nil // The founding is about to happen.
	}
	reason := &waitReason{
		level: slog.LevelWarn, message: "waiting for peers to report whether they belong to a cluster",
		replicas: missingPeers, remedy: "start them with the same configuration and cluster secret",
	}
	for _, name := range missingPeers {
		if refusal := n.getPeer(name).refusal; refusal != nil {
			reason.remedy = fmt.Sprintf("correct the configuration; %s: %v", name, refusal)
		}
	}
	return reason
}

// detectSecondFounding handles a message with another cluster ID. If this replica has founded its cluster alone and is
// still alone, it stops serving once the sender reports it as a member.
func (n *Node) detectSecondFounding(p *peer, kind transport.Kind, body []byte) {
	ownNames := []string{n.options.Name}
	if n.hasFoundedSecondCluster.Load() || n.identity.Generation > 0 || n.force.isPending ||
		!slices.Equal(n.identity.Founders.ListNames(), ownNames) ||
		!slices.Equal(n.members.Load().ListNames(), ownNames) {
		return
	}
	if report := n.readForeignReport(p, kind, body); report.GetMembership().FindMember(n.options.Name) != nil {
		n.hasFoundedSecondCluster.Store(true)
		n.options.Logger.Error("this replica has founded a second cluster, and stops serving; to rejoin the first, "+
			"list its members in the configuration and restart this replica on an empty data directory",
			"members", report.Membership.ListNames())
	}
}
