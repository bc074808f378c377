package recovery

import "time"

// A bare majority has too few witnesses. A restart token proves instead that the log is the latest one. Before an
// orderly stop, peers note a random token in memory, and the replica writes it as its last record, after its last vote
// and acknowledgement. A holder confirms the token only to the first incarnation that it meets afterwards. Every start
// that could have promised anything has met a holder: it used the token, which needs all holders, or witnesses, which
// intersect every majority.

// SoleVoterTokenLifetime replaces the holders of a sole voter's token. No later run gives the shard a second voter
// within this time of its start, and until then no other replica can have committed anything.
const SoleVoterTokenLifetime = 10 * time.Second

// Token is the last record of an orderly stop.
type Token struct {
	Value   uint64
	Holders []uint64
	// Age is the wall-clock time from the stop to this start.
	Age time.Duration
}

// heldToken is a peer's token.
type heldToken struct {
	value uint64
	// incarnationCount is the number of the peer's incarnations that have appeared since value was noted.
	incarnationCount int
}

// RecordRestart notes that a peer has appeared with another incarnation than before.
func (m *Machine) RecordRestart(peerID uint64) {
	state := m.tokens[peerID]
	state.incarnationCount++
	m.tokens[peerID] = state
}

// HoldToken notes the token of a peer that is about to stop. A recovering replica may have forgotten a membership
// change, so it holds none.
func (m *Machine) HoldToken(peerID, token uint64) {
	if !m.IsRecovering() {
		m.tokens[peerID] = heldToken{value: token}
	}
}

// ConfirmToken returns the token that this replica holds for the peer's current incarnation, or 0.
func (m *Machine) ConfirmToken(peerID uint64) uint64 {
	if m.tokens[peerID].incarnationCount > 1 {
		return 0
	}
	return m.tokens[peerID].value
}

// MayAddSecondVoter reports whether every token that an earlier run wrote as a sole voter has expired.
func (m *Machine) MayAddSecondVoter(now time.Duration) bool {
	return m.options.LogEnd.Sequence == 0 || now >= SoleVoterTokenLifetime
}

// isProvenByToken reports whether all holders confirm the stored token. They must form a majority with this replica
// and have its membership: a start under another membership need not have met any of them.
func (m *Machine) isProvenByToken(view *View) bool {
	token, voters := m.options.Token, view.Own.CommittedVoters
	if token.Value == 0 || !view.isSettledVoter() {
		return false
	}
	if len(voters) == 1 {
		return token.Age >= 0 && token.Age < SoleVoterTokenLifetime && view.Now >= PartialPollDelay &&
			view.Own.Revision == view.CommittedRevision
	}
	for _, id := range token.Holders {
		report, _ := view.findPeer(id)
		if report.Token != token.Value || !view.hasOwnMembership(report) {
			return false
		}
	}
	return countVoters(voters, token.Holders)+1 >= ComputeQuorum(len(voters))
}
