package engine

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// hiddenStart follows the tokens without text that precede the first text of choice 0. A parser may have removed them,
// or their text may only be late. A nil hiddenStart follows nothing.
type hiddenStart struct {
	// isDelayed is set if the server has stop strings, for which its text lags its tokens.
	isDelayed bool
	// choice has the tokens up to the end of the chunk with firstText. It is nil unless there are hidden ones.
	choice    *unansweredChoice
	firstText string
	// offset is the size of the events that were held before that chunk. It applies with isLocated.
	offset    int
	isLocated bool
}

func (start *hiddenStart) isPending() bool { return start != nil && start.choice != nil }

// recordFirstText takes a choice's state before its first chunk with an answer, which has tokenIDs.
func (start *hiddenStart) recordFirstText(state unansweredChoice, choice *choice, tokenIDs []gjson.Result) {
	if state.hasReasoning {
		state.hiddenCount -= reasoningEndTokenCount
	}
	if start == nil || choice.index != 0 || !choice.text.Exists() || state.hiddenCount <= 0 {
		return
	}
	if choice.finishReason == "stop" && !start.isDelayed { // The final stop token has no text.
		tokenIDs = tokenIDs[:max(0, len(tokenIDs)-1)]
	}
	for _, tokenID := range tokenIDs {
		state.rawTokenIDs = append(state.rawTokenIDs, strings.Clone(tokenID.Raw))
	}
	start.choice, start.firstText = &state, strings.Clone(choice.text.Str)
}

// locateText returns true once, before buffer gets the first text after hidden tokens.
func (start *hiddenStart) locateText(buffer *outputBuffer) bool {
	if !start.isPending() || start.isLocated {
		return false
	}
	start.offset, start.isLocated = len(buffer.events)-buffer.releasedLength, true
	return true
}

// restoreStart inserts a removed start before the withheld text. It returns false if that start is unknown, or if a
// stop string may begin in it.
func (filter *hiddenAnswerFilter) restoreStart(buffer *outputBuffer, post adapter.PostFunc) bool {
	start := filter.start
	output, ok := filter.detokenizeChoice(start.choice, len(start.choice.rawTokenIDs), post)
	if !ok {
		return false
	}
	generated := strings.TrimRight(filter.extractAnswer(start.choice, output), "\uFFFD")
	offset := min(buffer.releasedLength+start.offset, len(buffer.events))
	removed, isSuffix := strings.CutSuffix(generated, start.firstText)
	switch received := strings.TrimSpace(openai.ExtractText(buffer.events[offset:])); {
	case generated == "", isSuffix && strings.TrimSpace(removed) == "":
	case start.isDelayed: // The reply may also end before these tokens do.
		if generated = strings.TrimSpace(generated); !strings.HasPrefix(received, generated) &&
			!strings.HasPrefix(generated, received) {
			return false
		}
	case !isSuffix, buffer.isOnlyMatcher:
		return false
	default:
		buffer.releaseAll()
		restored := request.Output{}.Append(request.TextEvent, []byte(removed))
		buffer.events = slices.Insert(buffer.events, offset, restored...)
		buffer.releasedLength = len(buffer.events)
	}
	start.choice = nil
	return true
}
