package predictor

import (
	"slices"
	"strings"
)

// The predictor reads a bounded part of its input, so its cost does not grow with the request.
// Instructions are at the start or the end of a long prompt, around the pasted material.
const (
	promptHeadBytes    = 768
	promptTailBytes    = 384
	systemPromptBytes  = 256
	previousReplyCount = 4
)

// Input holds the parts of a request that predict its reply length.
type Input struct {
	// Prompt is the last user message, or the prompt of a legacy completion.
	Prompt string
	// SystemPrompt is the first system or developer message, if any.
	SystemPrompt string
	// PromptTokenCount estimates the size of the whole input, history included.
	PromptTokenCount int
	// MaxTokenCount is the request's output limit, or 0 if it has none.
	MaxTokenCount int
	// PreviousReplyTokenCounts estimates the lengths of the conversation's assistant messages, oldest first.
	PreviousReplyTokenCounts []int
	// UserKey is a hash of the caller and the request's user field, or 0 if the request names no user.
	UserKey uint64

	// omittedByteCount is the number of bytes that Truncate removed from the middle of Prompt.
	omittedByteCount int
}

// Truncate returns a copy of at most 1.5 KiB that gives the same prediction and shares no memory
// with the input. Callers retain it for Observe instead of the request body.
func (input Input) Truncate() Input {
	head, tail := input.splitPrompt()
	input.omittedByteCount += len(input.Prompt) - len(head) - len(tail)
	input.Prompt = strings.Clone(head) + tail
	input.SystemPrompt = strings.Clone(input.getSystemPromptHead())
	input.PreviousReplyTokenCounts = slices.Clone(input.getRecentReplies())
	return input
}

// splitPrompt returns the parts of the prompt that the predictor reads. tail is empty if head is the whole prompt.
func (input *Input) splitPrompt() (head, tail string) {
	if len(input.Prompt)+input.omittedByteCount <= promptHeadBytes+promptTailBytes || len(input.Prompt) < promptHeadBytes {
		return input.Prompt, ""
	}
	return input.Prompt[:promptHeadBytes], input.Prompt[len(input.Prompt)-promptTailBytes:]
}

func (input *Input) getSystemPromptHead() string {
	return input.SystemPrompt[:min(len(input.SystemPrompt), systemPromptBytes)]
}

func (input *Input) getRecentReplies() []int {
	return input.PreviousReplyTokenCounts[max(len(input.PreviousReplyTokenCounts)-previousReplyCount, 0):]
}
