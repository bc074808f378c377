package engine

import (
	"slices"
	"strings"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// guardEventCount is the number of a continuation's text events that are compared with the reply's opening.
const guardEventCount = 4

// restartGuard is the Sink of a continuation on a server that may have been replaced. It withholds the first events
// while they equal the reply's opening, and ends the attempt if they start the reply again.
type restartGuard struct {
	Sink
	committed request.Output
	opening   string

	held           request.Output
	heldTokenCount int
	isPinned       bool
	isReleased     bool
	hasRestarted   bool
}

// newRestartGuard passes everything after a short prefix, which a correct continuation repeats too often by chance.
func newRestartGuard(sink Sink, committed request.Output) *restartGuard {
	texts := listTexts(committed)
	if len(texts) < guardEventCount {
		return &restartGuard{Sink: sink, isReleased: true}
	}
	return &restartGuard{Sink: sink, committed: committed, opening: joinTrimmed(texts[:guardEventCount])}
}

func joinTrimmed(texts []string) string { return strings.TrimSpace(strings.Join(texts, "")) }

// endAttempt releases the events of a finished reply, and returns the attempt's outcome.
func (guard *restartGuard) endAttempt(outcome Outcome) Outcome {
	if outcome.Reason == request.StopReason_FINISHED && !guard.releaseHeld() {
		return Outcome{Reason: request.StopReason_PREEMPTED}
	}
	return outcome
}

func (guard *restartGuard) Append(events request.Output, tokenCount int, pinned bool) bool {
	if guard.isReleased {
		return guard.Sink.Append(events, tokenCount, pinned)
	}
	guard.held = append(guard.held, events...)
	guard.heldTokenCount += tokenCount
	guard.isPinned = pinned
	texts := listTexts(guard.held)
	mayRepeat := strings.HasPrefix(guard.opening, joinTrimmed(texts))
	return !pinned && mayRepeat && len(texts) < guardEventCount || guard.releaseHeld()
}

// releaseHeld returns false if the held events repeat the opening, or the sink is closed.
func (guard *restartGuard) releaseHeld() bool {
	if guard.isReleased || len(guard.held) == 0 {
		return true
	}
	guard.isReleased = true
	guard.hasRestarted = repeatsOpening(guard.committed, listTexts(guard.held))
	return !guard.hasRestarted && guard.Sink.Append(guard.held, guard.heldTokenCount, guard.isPinned)
}

// repeatsOpening is false for periodic text, whose true continuation may equal its opening.
func repeatsOpening(committed request.Output, continued []string) bool {
	opening := listTexts(committed)
	opening = opening[:min(len(opening), guardEventCount)]
	openingText := joinTrimmed(opening)
	isConstant := len(continued) > 1 && len(slices.Compact(slices.Clone(continued))) == 1
	if isConstant || strings.Count(strings.Join(listTexts(committed), ""), openingText) != 1 {
		return false
	}
	return openingText != "" && strings.HasPrefix(joinTrimmed(continued), openingText)
}

// listTexts returns the reasoning or text of each event that has any.
func listTexts(events request.Output) (texts []string) {
	for len(events) > 0 {
		_, size := events.DecodeEvent()
		if text, reasoning := openai.ExtractChannels(events[:size]); text != "" || reasoning != "" {
			texts = append(texts, reasoning+text)
		}
		events = events[size:]
	}
	return texts
}
