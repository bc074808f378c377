// Package simtext generates and verifies the replies of simulated servers.
//
// A reply is a sequence of words, one per token. A hash chain over the reply's
// nonce, its length and all earlier words selects one of 64 groups of four
// words, and the generator picks one of the four at random. Two attempts at the
// same reply therefore differ, any valid prefix can be continued, and the text
// can be verified without contacting a server. After a gap, a repeat or a splice
// of two attempts, each further token fails verification with probability 63/64,
// and a wrong token count always fails.
//
// The package performs no I/O and does not allocate per token.
package simtext

import "strconv"

// FieldName is the top-level request body field that carries a Reply to a
// simulated server. Gateways forward it without reading it.
const FieldName = "sim_reply"

// Reply identifies the set of valid texts for one request.
type Reply struct {
	// Nonce ties the text to its request.
	Nonce uint64 `json:"nonce,string"`
	// TokenCount is the true length of the reply, at least 1.
	TokenCount int `json:"tokens"`
	// ReasoningTokenCount is the number of first tokens that are reasoning. The others are the answer,
	// which is the text of a Generator or Verifier of this Reply. It must be less than TokenCount.
	ReasoningTokenCount int `json:"reasoning_tokens,omitempty"`
	// CallTokenCount is the number of last tokens of the answer that are the arguments of a tool call.
	CallTokenCount int `json:"call_tokens,omitempty"`
}

// GetAnswerTokenCount returns the number of tokens after the reasoning.
func (reply Reply) GetAnswerTokenCount() int { return reply.TokenCount - reply.ReasoningTokenCount }

// GetReasoning returns the reasoning as a text of its own.
func (reply Reply) GetReasoning() Reply {
	return Reply{Nonce: ^reply.Nonce, TokenCount: reply.ReasoningTokenCount}
}

// AppendField appends the JSON object member `"sim_reply":{...}` to body.
func (reply Reply) AppendField(body []byte) []byte {
	body = append(body, `"`+FieldName+`":{"nonce":"`...)
	body = strconv.AppendUint(body, reply.Nonce, 10)
	body = append(body, `","tokens":`...)
	body = strconv.AppendInt(body, int64(reply.TokenCount), 10)
	if reply.ReasoningTokenCount > 0 {
		body = strconv.AppendInt(append(body, `,"reasoning_tokens":`...), int64(reply.ReasoningTokenCount), 10)
	}
	if reply.CallTokenCount > 0 {
		body = strconv.AppendInt(append(body, `,"call_tokens":`...), int64(reply.CallTokenCount), 10)
	}
	return append(body, '}')
}

const meanSentenceLength = 12

// chain is the hash chain over the tokens of a reply.
type chain struct {
	hash          uint64
	tokenCount    int
	expectedCount int
	midSentence   bool
}

func newChain(reply Reply) chain {
	tokenCount := reply.GetAnswerTokenCount()
	return chain{hash: mixBits(mixBits(reply.Nonce) ^ uint64(tokenCount)), expectedCount: tokenCount}
}

// getWordIndex returns the index of one of the variantCount words that may come next.
func (c *chain) getWordIndex(variant int) int {
	return int(c.hash%groupCount) + variant*groupCount
}

// appendWord advances the chain and returns the word's token, with a leading space.
func (c *chain) appendWord(wordIndex int) string {
	form := 0
	if !c.midSentence {
		form |= formCapitalized
	}
	c.tokenCount++
	endsSentence := c.tokenCount == c.expectedCount || c.midSentence && (c.hash>>32)%meanSentenceLength == 0
	if endsSentence {
		form |= formPeriod
	}
	c.midSentence = !endsSentence
	c.hash = mixBits(c.hash ^ uint64(wordIndex))
	return tokenTable[wordIndex][form]
}

// mixBits is one step of the SplitMix64 generator.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
