package predictor

import "sync/atomic"

const (
	userSlotCount = 1 << 16
	// knownUserReplyCount is the number of replies from which a user's mean gets weights of its own.
	knownUserReplyCount = 4
	// userWindowSize is the number of recent replies that dominate a user's moving average.
	userWindowSize = 8
	// userScoreScale converts a score to 16-bit fixed point.
	userScoreScale = 4096
)

// userHistory summarizes the lengths of a user's past replies.
type userHistory struct {
	// replyCount saturates at userWindowSize.
	replyCount uint8
	meanScore  float32
}

// userTable is a direct-mapped cache of user histories: a colliding user replaces the entry.
// An entry packs 40 bits of the key, 8 bits of reply count and 16 bits of mean score.
type userTable [userSlotCount]uint64

func computeUserTag(userKey uint64) uint64 {
	return userKey / userSlotCount << 24
}

func (t *userTable) getHistory(userKey uint64) userHistory {
	entry := atomic.LoadUint64(&t[userKey%userSlotCount])
	if userKey == 0 || entry>>24<<24 != computeUserTag(userKey) {
		return userHistory{}
	}
	return userHistory{replyCount: uint8(entry >> 16), meanScore: float32(uint16(entry)) / userScoreScale}
}

// recordObservation adds a reply that finished or reached its token limit to its user's history.
// A running reply is left out: its later observations would otherwise see their own label.
func (t *userTable) recordObservation(input *Input, observation Observation) {
	reachedLimit := input.MaxTokenCount > 0 && observation.TokenCount >= input.MaxTokenCount
	if input.UserKey == 0 || !observation.Finished && !reachedLimit {
		return
	}
	history := t.getHistory(input.UserKey)
	history.replyCount = min(history.replyCount, userWindowSize-1) + 1
	score := convertToScore(float32(min(observation.TokenCount, maxTokenCount)))
	history.meanScore += (score - history.meanScore) / float32(history.replyCount)
	entry := computeUserTag(input.UserKey) | uint64(history.replyCount)<<16 | uint64(history.meanScore*userScoreScale)
	atomic.StoreUint64(&t[input.UserKey%userSlotCount], entry)
}
