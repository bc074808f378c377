package replication

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/placement"
	"lengthwise/internal/cluster/reconfiguration"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

// This file carries out the membership changes that the package reconfiguration plans.

var errChangePending = errors.New("membership change is pending")

// AddMember adds a replica, which starts empty with a configuration that lists
// it. The replica is a learner in each shard until it has caught up there.
// AddMember returns once it votes in all shards. The call is idempotent, and
// the change continues if ctx ends first; RemoveMember reverts it.
func (n *Node) AddMember(ctx context.Context, member Member) error {
	if _, _, err := net.SplitHostPort(member.PeerAddress); err != nil || member.Name == "" {
		return fmt.Errorf("%w: name=%q peer_address=%q, expected a name and host:port", ErrInvalidMembership, member.Name, member.PeerAddress)
	}
	return n.changeMembership(ctx, &schema.MembershipChange{Member: encodeMember(member)})
}

// RemoveMember removes a replica from all shards, unless the reachable voters
// that remain would not be a majority. The call is idempotent, and the change
// continues if ctx ends first.
func (n *Node) RemoveMember(ctx context.Context, name string) error {
	return n.changeMembership(ctx, &schema.MembershipChange{Member: &schema.Member{Name: name}, Remove: true})
}

func (n *Node) changeMembership(ctx context.Context, change *schema.MembershipChange) error {
	barrierTimeout, isRequested := electionTimeout, false
	for ctx.Err() == nil {
		// A removed replica receives no further commits, so it asks its peers.
		if change.Remove && change.Member.Name == n.options.Name && n.callOnLoop(n.checkOwnRemoval) == nil {
			return nil
		}
		barrierContext, cancel := context.WithTimeout(ctx, barrierTimeout)
		err := n.ReadBarrier(barrierContext, 0)
		cancel()
		if err == nil {
			err = n.callOnLoop(func() error { return n.requestChange(change) })
			if isRequested && change.Remove && errors.Is(err, ErrInvalidMembership) {
				err = errChangePending // The earlier request may still be committed.
			}
			isRequested = true
		} else {
			barrierTimeout *= 2 // A follower's barrier takes two round trips, which can exceed any fixed timeout.
		}
		if !errors.Is(err, errChangePending) && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		time.Sleep(heartbeatInterval)
	}
	return fmt.Errorf("wait for membership change of replica %q: %w", change.Member.Name, ctx.Err())
}

func (n *Node) checkOwnRemoval() error {
	for _, p := range n.peers {
		reported := p.report.GetMembership()
		isCurrent := reported != nil && reported.Revision >= n.members.Load().Revision
		if isCurrent && reported.FindMember(n.options.Name) == nil {
			return nil
		}
		n.sendPoll(p, 0)
	}
	return errChangePending
}

// requestChange returns nil if the change is complete in all shards. Otherwise
// it sends the change to the leader of shard 0.
func (n *Node) requestChange(change *schema.MembershipChange) error {
	if err := n.validateChange(change); err != nil {
		return err
	}
	if reconfiguration.IsComplete(clusterView{n}, change) {
		return nil
	}
	if p := n.peers[n.shards[0].leaderID]; p != nil {
		n.sendControlMessage(p, transport.KindMembershipChange, transport.MustMarshal(change))
	} else {
		n.proposeChange(change)
	}
	return errChangePending
}

func (n *Node) validateChange(change *schema.MembershipChange) error {
	if err := reconfiguration.CheckChange(clusterView{n}, n.addresses, change); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidMembership, err)
	}
	return nil
}

// handleMembershipChange ignores delayed requests, which could revert a later change.
func (n *Node) handleMembershipChange(p *peer, body []byte) error {
	change := &schema.MembershipChange{}
	err := change.UnmarshalVT(body)
	if err == nil && change.Member != nil && p.confirmed && n.validateChange(change) == nil {
		n.proposeChange(change)
	}
	return err
}

func (n *Node) proposeChange(change *schema.MembershipChange) {
	if s := n.shards[0]; s.canChangeMembership() {
		s.proposeStep(reconfiguration.PlanDecision(clusterView{n}, s.membership, change))
	}
}

func (s *shard) canChangeMembership() bool {
	if s.leadership != nil {
		s.drainReady()
	}
	return s.leadership != nil && s.leadership.announced && s.log.getLatestMembership() == s.membership
}

// reconcileMembership proposes the next step toward shard 0's membership.
func (s *shard) reconcileMembership() {
	if s.canChangeMembership() {
		s.proposeStep(reconfiguration.PlanConvergence(clusterView{s.node}, s.number, s.membership))
	}
}

func (s *shard) proposeStep(step reconfiguration.Step) {
	switch {
	case step.Next == nil:
	case step.RemovedName == s.node.options.Name:
		successorID := placement.FindSuccessor(&s.node.placement.view, s.voters, placement.Ineligible, s.canSucceed)
		s.transferLeadership(successorID)
	default:
		entries := []*raftpb.Entry{encodeMembershipEntry(step.Next)}
		s.stepMessage(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: entries})
	}
}

func (s *shard) canPromoteLearner() bool {
	return len(s.voters) > 1 || s.node.recovery.MayAddSecondVoter(s.node.now)
}

// clusterView implements reconfiguration.Cluster. It belongs to the event loop.
type clusterView struct{ node *Node }

func (view clusterView) GetDecidedMembership() *schema.Membership { return view.node.members.Load() }

func (view clusterView) GetShardCount() int { return len(view.node.shards) }

func (view clusterView) GetShardMembership(shard int) (committed *schema.Membership, isCurrent bool) {
	s := view.node.shards[shard]
	return s.log.getCommittedMembership(), s.published.current.Load()
}

func (view clusterView) IsReachable(name string) bool {
	return name == view.node.options.Name || view.node.peers[computeRaftID(name)].isReachable()
}

func (view clusterView) MayPromote(shard int, name string) bool {
	s := view.node.shards[shard]
	return s.isCaughtUp(computeRaftID(name)) && s.canPromoteLearner()
}

func (view clusterView) DelaysRemoval(name string) bool { return view.node.delaysRemoval(name) }
