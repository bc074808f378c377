package simserver

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"

	"lengthwise/internal/tools/simtext"
)

// choice generates one of a request's n replies.
type choice struct {
	job               *job
	quirks            *Quirks
	index             int
	reasoning, answer simtext.Generator
	// reasoningChannel and contentChannel are where those tokens are sent. A PrefillEffect can select the wrong one.
	reasoningChannel, contentChannel simtext.Channel
	tokenCount                       int
	// finishReason is empty until the last token has been generated.
	finishReason string
	// pending is the text that has not been encoded yet.
	pending [simtext.ChannelCount][]byte
	// logprobTokens are the tokens whose logprobs have not been encoded yet.
	logprobTokens []string
	stops         stopMatcher

	isReasoning, isObjectOpen bool
	// endsInSpace is set if the last token included the next token's leading space.
	endsInSpace                    bool
	toolCallEncoded, finishEncoded bool
}

func newChoices(j *job, quirks *Quirks) ([]choice, error) {
	choices := make([]choice, j.choiceCount)
	for index := range choices {
		seed := rand.Uint64()
		if j.greedy {
			seed = simtext.GreedySeed
		}
		reasoning, reasoningError := simtext.NewGenerator(j.reply.GetReasoning(), j.reasoningPrefix.text, seed)
		answer, answerError := simtext.NewGenerator(j.reply, j.answerPrefix.text, seed)
		if err := cmp.Or(reasoningError, answerError); err != nil {
			return nil, err
		}
		if j.hasObjectSuffix && (answer.GetRemainingCount() > 0 || answer.IsInsideToken()) {
			return nil, fmt.Errorf("%w: the object is closed at token_count=%d", simtext.ErrCorrupt, answer.GetTokenCount())
		}
		choices[index] = choice{
			job: j, quirks: quirks, index: index, reasoning: reasoning, answer: answer, stops: newStopMatcher(j, quirks),
			isReasoning:  j.reply.ReasoningTokenCount > 0 && !j.prefill.isReasoningClosed,
			isObjectOpen: j.hasObjectPrefix && quirks.ContinuesGrammar,
		}
		choices[index].startMessage()
	}
	return choices, nil
}

// startMessage selects the channels and adds the whitespace that precedes the first token.
func (c *choice) startMessage() {
	j := c.job
	c.reasoningChannel, c.contentChannel = simtext.ChannelReasoning, simtext.ChannelContent
	switch effect := j.prefill.effect; {
	case effect == PrefillLeaksReasoning || effect == PrefillLeaksMarker:
		c.reasoningChannel = simtext.ChannelContent
	case effect == PrefillDropsReasoning && j.prefill.isReasoningClosed:
		c.contentChannel = simtext.ChannelReasoning
	}
	if c.quirks.StopLag && c.answer.IsInsideToken() {
		c.answer.GenerateToken()
	}
	switch {
	case c.isReasoning && j.reasoningPrefix.needsSeparator:
		c.appendText(c.reasoningChannel, " ")
	case c.isReasoning && j.prefill.reasoning == "" && c.quirks.MarkerLineFeeds:
		c.appendText(c.reasoningChannel, "\n")
	case j.answerPrefix.needsSeparator:
		c.appendText(c.contentChannel, " ")
	}
}

func (c *choice) appendText(channel simtext.Channel, text string) {
	if channel != simtext.ChannelReasoning || !c.job.hidesReasoning {
		c.pending[channel] = append(c.pending[channel], text...)
	}
}

// getReplyTokenCount returns the number of tokens of the reply so far, including the prefixes.
func (c *choice) getReplyTokenCount() int {
	return c.reasoning.GetTokenCount() + c.answer.GetTokenCount()
}

// isSilent reports whether the engine sends no chunk at this point of the reply.
func (c *choice) isSilent() bool {
	return c.isReasoning && c.job.hidesReasoning || c.isObjectOpen && c.job.toolName != "" && c.quirks.BuffersToolCalls
}

// generateToken appends one token to the pending text and returns it. The token
// is empty only if the prefix already was the whole reply.
func (c *choice) generateToken() (token string) {
	if c.isReasoning && c.reasoning.GetRemainingCount() == 0 {
		c.closeReasoning()
	}
	if c.isReasoning {
		token = c.appendToken(c.reasoningChannel, &c.reasoning, c.job.reply.ReasoningTokenCount)
	} else {
		token = c.generateAnswerToken()
	}
	if token != "" {
		c.tokenCount++
		if c.job.logprobs {
			c.logprobTokens = append(c.logprobTokens, token)
		}
	}
	switch {
	case c.stops.truncateAtStop(&c.pending[simtext.ChannelContent]) || c.answer.GetRemainingCount() == 0:
		c.finishReason = "stop"
		if c.isObjectOpen && c.job.toolName != "" {
			c.finishReason = "tool_calls"
		}
	case c.tokenCount == c.job.maxTokenCount:
		c.finishReason = "length"
	}
	return token
}

func (c *choice) closeReasoning() {
	c.isReasoning = false
	if c.quirks.MarkerLineFeeds && !strings.HasSuffix(c.job.prefill.reasoning, ".\n") {
		c.appendText(c.reasoningChannel, "\n")
	}
	if c.job.prefill.effect == PrefillLeaksMarker {
		c.appendText(c.reasoningChannel, reasoningEndMarker)
	}
	if c.quirks.MarkerLineFeeds {
		c.appendText(c.contentChannel, "\n\n")
	}
}

func (c *choice) generateAnswerToken() string {
	j, channel := c.job, c.contentChannel
	if j.objectOpener == "" {
		return c.appendToken(channel, &c.answer, j.reply.GetAnswerTokenCount())
	} else if c.answer.GetTokenCount() < j.toolCallIndex {
		return c.appendToken(channel, &c.answer, j.toolCallIndex)
	}
	if j.toolName != "" {
		channel = simtext.ChannelArguments
	}
	if !c.isObjectOpen {
		c.appendText(channel, j.objectOpener)
		c.isObjectOpen = true
	}
	token := c.appendToken(channel, &c.answer, j.reply.GetAnswerTokenCount())
	if c.answer.GetRemainingCount() == 0 && (!j.hasObjectSuffix || !c.quirks.ContinuesGrammar) {
		c.appendText(channel, simtext.ObjectCloser)
	}
	return token
}

// appendToken generates the next token of a channel that ends when generator has endTokenCount tokens.
func (c *choice) appendToken(channel simtext.Channel, generator *simtext.Generator, endTokenCount int) string {
	token := generator.GenerateToken()
	if c.endsInSpace {
		token = strings.TrimPrefix(token, " ")
	}
	c.appendText(channel, token)
	if c.endsInSpace = c.quirks.TrailingSpaces && generator.GetTokenCount() < endTokenCount; c.endsInSpace {
		c.appendText(channel, " ")
	}
	return token
}

// appendPending moves the releasable text of channel to buffer, as a JSON string.
func (c *choice) appendPending(buffer []byte, channel simtext.Channel) []byte {
	text := c.pending[channel]
	length := len(text)
	if channel == simtext.ChannelContent && c.finishReason == "" {
		length = c.stops.releaseText(text)
	}
	buffer = appendJSONString(buffer, text[:length])
	c.pending[channel] = text[:copy(text, text[length:])]
	return buffer
}
