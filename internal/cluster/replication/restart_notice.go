package replication

import (
	"slices"
	"time"

	"lengthwise/internal/cluster/transport"
)

// A leader or a candidate that misses a peer's restart must stop counting what that peer sent before. Expiry does that
// only while its clock runs, and a suspended machine's does not. But every majority includes a witness of the peer's
// recovery, and a witness announces the new incarnation ahead of all its later votes and acknowledgements.
// See journal/bugs/stopped-clock.md.

// noticeState is the part of a peer's state for restart notices.
type noticeState struct {
	// pendingTime is when this replica last had news for the peer.
	pendingTime time.Duration
	// knownIncarnations holds the peer's incarnations that this replica has met or been told of.
	knownIncarnations map[uint64]bool
	// suspectTime is when this replica was last told of an unknown one. Only later signs of life confirm the peer.
	suspectTime time.Duration
}

// addIncarnation reports whether incarnation is new.
func (state *noticeState) addIncarnation(incarnation uint64) bool {
	isNew := !state.knownIncarnations[incarnation]
	state.knownIncarnations[incarnation] = true
	return isNew
}

func (n *Node) announceIncarnation(restarted *peer, incarnation uint64) {
	restarted.notice.addIncarnation(incarnation)
	for _, p := range n.peers {
		p.notice.pendingTime = n.now
	}
}

// sendPayload puts a notice before each message until p has echoed the time of a message that had one.
func (n *Node) sendPayload(p *peer, kind transport.Kind, payload []byte) bool {
	if p.confirmTime <= p.notice.pendingTime {
		var notice []byte
		for _, other := range n.peers {
			if other.received.incarnation != 0 {
				notice = appendIntegers(notice, other.id, other.received.incarnation)
			}
		}
		if !n.options.Transport.SendDeferred(p.name, transport.KindRestartNotice, notice) {
			return false
		}
	}
	return n.options.Transport.SendCopy(p.name, kind, payload)
}

// handleRestartNotice cannot order incarnations. If the announced one is the older, the peer soon proves to be running.
func (n *Node) handleRestartNotice(input *decoder) error {
	for len(input.remaining) > 0 && input.err == nil {
		p, incarnation := n.peers[input.readInteger()], input.readInteger()
		if p == nil || input.err != nil || !p.notice.addIncarnation(incarnation) || p.received.incarnation == 0 {
			continue
		}
		p.notice.suspectTime = n.now
		n.discardAcknowledgements(p)
		n.discardVotes(p)
	}
	return input.err
}

// discardVotes lets no candidacy that has counted a vote of p count a further one. Raft cannot withdraw a vote.
func (n *Node) discardVotes(p *peer) {
	for _, s := range n.shards {
		s.election.hasLostVote = s.election.hasLostVote || slices.Contains(s.election.votingIDs, p.id)
	}
}
