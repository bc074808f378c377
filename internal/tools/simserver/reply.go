package simserver

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/tools/simtext"
)

const (
	maxInstructionBytes = 1024
	// completionKeyBytes is the number of leading prompt bytes that determine a completion's reply.
	completionKeyBytes = 128
)

var statedLengthPattern = regexp.MustCompile(`\b([1-9][0-9,]{0,5})[ -](?:word|token)`)

// deriveReply returns the reply to a request that has no simtext field. It
// depends only on the user's instruction, so a continuation derives the same
// reply, and a server that starts a new turn repeats it, as a real model would.
func deriveReply(instruction string) simtext.Reply {
	nonce := xxhash.Sum64String(instruction)
	minimum, maximum := estimateLengthRange(strings.ToLower(instruction[:min(len(instruction), maxInstructionBytes)]))
	return simtext.Reply{Nonce: nonce, TokenCount: minimum + int(nonce%uint64(maximum-minimum+1))}
}

func estimateLengthRange(instruction string) (minimum, maximum int) {
	if match := statedLengthPattern.FindStringSubmatch(instruction); match != nil {
		tokenCount, _ := strconv.Atoi(strings.ReplaceAll(match[1], ",", ""))
		return tokenCount, tokenCount
	}
	switch {
	case strings.Contains(instruction, "report"):
		return 4000, 8000
	case strings.Contains(instruction, "essay"), strings.Contains(instruction, " story"), strings.Contains(instruction, "in detail"):
		return 400, 1000
	}
	return 20, 200
}

// deriveCompletionReply splits a completions prompt, in which nothing marks the
// start of the prefix, and returns the reply of the original prompt.
func deriveCompletionReply(input string) (reply simtext.Reply, prefix string) {
	key := input[:min(len(input), completionKeyBytes)]
	for length := range len(key) {
		if reply := deriveReply(key[:length]); isReplyPrefix(reply, input[length:]) {
			return reply, input[length:]
		}
	}
	reply = deriveReply(key)
	return reply, findReplyPrefix(reply, input)
}

// findReplyPrefix returns the longest suffix of text that is a prefix of reply.
func findReplyPrefix(reply simtext.Reply, text string) string {
	for ; text != ""; text = text[1:] {
		if isReplyPrefix(reply, text) {
			break
		}
	}
	return text
}

func isReplyPrefix(reply simtext.Reply, text string) bool {
	verifier := simtext.NewVerifier(reply)
	return verifier.AppendString(text) == nil
}
