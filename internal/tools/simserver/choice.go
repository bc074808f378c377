package simserver

import (
	"bytes"
	"math/rand/v2"
	"strings"

	"lengthwise/internal/tools/simtext"
)

const reasoningTokenCount = 16

// outputKind is the part of a message that a token belongs to.
type outputKind int

const (
	kindContent outputKind = iota
	kindReasoning
	kindArguments
	kindCount
)

// choice generates one of a request's n replies.
type choice struct {
	job        *job
	index      int
	generator  simtext.Generator
	reasoning  simtext.Generator
	tokenCount int
	// finishReason is empty until the last token has been generated.
	finishReason string
	// pending is the text that has not been encoded yet.
	pending [kindCount][]byte
	// logprobTokens are the tokens whose logprobs have not been encoded yet.
	logprobTokens []string
	// withheldByteCount is the length of the content suffix that could start a stop string.
	withheldByteCount int

	trailingSpaces, objectOpen     bool
	toolCallEncoded, finishEncoded bool
}

func newChoices(j *job, quirks Quirks) ([]choice, error) {
	choices := make([]choice, j.choiceCount)
	for index := range choices {
		seed := rand.Uint64()
		if j.greedy {
			seed = simtext.GreedySeed
		}
		generator, err := simtext.NewGenerator(j.reply, j.prefix, seed)
		if err != nil {
			return nil, err
		}
		c := choice{job: j, index: index, generator: generator, trailingSpaces: quirks.TrailingSpaces}
		if j.reasoning {
			c.reasoning, _ = simtext.NewGenerator(simtext.Reply{Nonce: j.reply.Nonce, TokenCount: reasoningTokenCount}, "", seed)
		}
		if j.needsSeparator {
			c.pending[kindContent] = []byte{' '}
		}
		for _, stop := range j.stops {
			c.withheldByteCount = max(c.withheldByteCount, len(stop)-1)
		}
		choices[index] = c
	}
	return choices, nil
}

// generateToken appends one token to the pending text and returns it. The token
// is empty only if the prefix already was the whole reply.
func (c *choice) generateToken() string {
	token := c.reasoning.GenerateToken()
	if token != "" {
		c.pending[kindReasoning] = append(c.pending[kindReasoning], token...)
	} else {
		token = c.generateReplyToken()
	}
	if token != "" {
		c.tokenCount++
		if c.job.logprobs {
			c.logprobTokens = append(c.logprobTokens, token)
		}
	}
	switch {
	case c.truncateAtStop() || c.generator.GetRemainingCount() == 0:
		c.finishReason = "stop"
		if c.objectOpen && c.job.toolName != "" {
			c.finishReason = "tool_calls"
		}
	case c.tokenCount == c.job.maxTokenCount:
		c.finishReason = "length"
	default:
		return token
	}
	c.withheldByteCount = 0
	return token
}

func (c *choice) generateReplyToken() string {
	inObject := c.job.jsonKey != "" && c.generator.GetTokenCount() >= c.job.toolCallIndex
	kind := kindContent
	if inObject && c.job.toolName != "" {
		kind = kindArguments
	}
	text := c.pending[kind]
	// Like a real grammar, the object restarts in every attempt, whatever the prefix.
	if inObject && !c.objectOpen {
		text = append(appendJSONString(append(text, '{'), c.job.jsonKey), `:"`...)
		c.objectOpen = true
	}
	token := c.generator.GenerateToken()
	if c.trailingSpaces && c.tokenCount > 0 {
		token = strings.TrimPrefix(token, " ")
	}
	text = append(text, token...)
	if isLast := c.generator.GetRemainingCount() == 0; isLast && inObject {
		text = append(text, `"}`...)
	} else if !isLast && c.trailingSpaces {
		text = append(text, ' ')
	}
	c.pending[kind] = text
	return token
}

// truncateAtStop matches the stop strings against this attempt's output only, as real engines do.
func (c *choice) truncateAtStop() bool {
	content := c.pending[kindContent]
	length := len(content)
	for _, stop := range c.job.stops {
		if index := bytes.Index(content, []byte(stop)); index >= 0 {
			length = min(length, index)
		}
	}
	c.pending[kindContent] = content[:length]
	return length < len(content)
}

// appendPending moves the releasable text of kind to buffer, as a JSON string.
func (c *choice) appendPending(buffer []byte, kind outputKind) []byte {
	text := c.pending[kind]
	length := len(text)
	if kind == kindContent {
		length = max(0, length-c.withheldByteCount)
	}
	buffer = appendJSONString(buffer, text[:length])
	c.pending[kind] = text[:copy(text, text[length:])]
	return buffer
}
