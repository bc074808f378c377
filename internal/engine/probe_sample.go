package engine

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// minTurnMarkerTokenCount is the least that common chat templates add to close one turn and open the next.
const minTurnMarkerTokenCount = 3

var numberPattern = regexp.MustCompile(`[0-9]{1,9}`)

// probeSample is the Sink and the result of one probe request.
type probeSample struct {
	// texts holds the text of each event.
	texts   []string
	outcome Outcome
}

func (sample *probeSample) Append(events request.Output, _ int, _ bool) bool {
	sample.texts = append(sample.texts, listTexts(events)...)
	return len(sample.texts) <= probeTokenCount
}

// listTexts also accepts reasoning as text, because a reasoning model starts every reply with it.
func listTexts(events request.Output) (texts []string) {
	for event := range events.Events() {
		text := string(event.Data)
		if event.Kind == request.ChunkEvent {
			delta := gjson.Get(text, "choices.0.delta")
			text = cmp.Or(delta.Get("content").Str, delta.Get("reasoning_content").Str, delta.Get("reasoning").Str)
		}
		if text != "" {
			texts = append(texts, text)
		}
	}
	return texts
}

func (sample *probeSample) joinText() string { return strings.Join(sample.texts, "") }

func (sample *probeSample) isUsable() bool {
	return sample.outcome.Result != nil && sample.outcome.Result.Failure == nil && len(sample.texts) > 0
}

// describeFailure never returns FINISHED, so that the probe's result cannot become a request's.
func (sample *probeSample) describeFailure() Outcome {
	switch result := sample.outcome.Result; {
	case result == nil:
		return sample.outcome
	case result.Failure != nil:
		return newFailedOutcome(fmt.Errorf("the probe request got status %d: %s", result.Failure.HttpStatus, result.Failure.Message))
	default:
		return newFailedOutcome(errors.New("the probe request got an empty reply"))
	}
}

// getPromptTokenCount excludes the prefix.
func (sample *probeSample) getPromptTokenCount() int {
	return int(sample.outcome.Result.GetUsage().GetPromptTokenCount())
}

type probeVerdict int

const (
	verdictContinues probeVerdict = iota
	verdictNewTurn
	// verdictNewTurnIfDeterministic means that the text diverged and the prompt grew by more than the prefix.
	verdictNewTurnIfDeterministic
)

// compareSamples judges the continuation of the first prefixLength events of original. Output
// need not be deterministic, so an accepted continuation passes unless there is evidence of a new turn.
func compareSamples(original, continued *probeSample, prefixLength int) probeVerdict {
	switch text := continued.joinText(); {
	case haveCommonStart(text, strings.Join(original.texts[prefixLength:], "")):
		return verdictContinues
	case haveCommonStart(text, original.joinText()), restartsNumbering(original.texts, continued.texts):
		return verdictNewTurn
	case continued.getPromptTokenCount()-original.getPromptTokenCount() >= minTurnMarkerTokenCount:
		return verdictNewTurnIfDeterministic
	default:
		return verdictContinues
	}
}

// haveCommonStart reports whether one text is a non-empty prefix of the other, ignoring surrounding whitespace.
func haveCommonStart(left, right string) bool {
	left, right = strings.TrimSpace(left), strings.TrimSpace(right)
	length := min(len(left), len(right))
	return length > 0 && left[:length] == right[:length]
}

// restartsNumbering reports whether both replies number their tokens from the same start, as test servers do.
func restartsNumbering(original, continued []string) bool {
	originalStart, isOriginalNumbered := findSequenceStart(original)
	continuedStart, isContinuedNumbered := findSequenceStart(continued)
	return isOriginalNumbered && isContinuedNumbered && originalStart == continuedStart
}

// findSequenceStart returns a number n such that texts[i] contains n+i, for at least two texts.
func findSequenceStart(texts []string) (int, bool) {
	runLengths := make(map[int]int)
	for index, text := range texts {
		for _, digits := range numberPattern.FindAllString(text, -1) {
			number, _ := strconv.Atoi(digits) // Nine digits always fit.
			if start := number - index; runLengths[start] == index {
				if runLengths[start]++; index > 0 && index == len(texts)-1 {
					return start, true
				}
			}
		}
	}
	return 0, false
}
