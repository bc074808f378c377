package engine

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// callArrayPattern matches the start of forced calls in the JSON form that SGLang imposes if a model's own format has no
// grammar. No parser for whole replies reads that form.
var callArrayPattern = regexp.MustCompile(`^\s*\[\s*\{`)

// endsInsideCall reports whether a choice's last call is malformed, or has been ended by a client's stop string or stop
// token. SGLang's streaming parsers then close the arguments themselves, while its parser for whole replies omits the
// call. answer is the text of rawTokenIDs, and parsed is that parser's response to it.
func (filter *callFilter) endsInsideCall(
	choiceIndex int, rawTokenIDs, answer string, parsed gjson.Result, post adapter.PostFunc,
) bool {
	received, body := filter.received[choiceIndex], gjson.ParseBytes(filter.parser.clientBody)
	calls, stopFields := filter.parser.toolCallIndexers[int64(choiceIndex)], received.stopFields
	if choiceIndex == 0 {
		stopFields = filter.parser.finalStopFields
	}
	stop := gjson.Get("{"+string(stopFields)+"}", "matched_stop")
	isForced := body.Get("tool_choice").IsObject() || body.Get("tool_choice").Str == "required"
	isMatched := func(tokenID gjson.Result) bool { return tokenID.Raw == stop.Raw }
	lacksCall := func(parsed gjson.Result) bool {
		return parsed.Get("calls").IsArray() && len(parsed.Get("calls").Array()) < calls.CountCalls()
	}
	isTextStop := stop.Type == gjson.String && !markupPattern.MatchString(stop.Str)
	switch {
	case isForced && isTextStop:
		return true
	case isForced && callArrayPattern.MatchString(answer): // The decoder ignores a final token after the array.
		return json.NewDecoder(strings.NewReader(answer)).Decode(new(json.RawMessage)) != nil
	case !parsed.Get("calls").IsArray(): // Without a verdict, a stop token or markup ends a whole call.
		return isTextStop
	case !lacksCall(parsed):
		return false
	case stop.Type == gjson.String:
		return true
	case !slices.ContainsFunc(body.Get("stop_token_ids").Array(), isMatched) &&
		!filter.lacksRequiredArgument(received, calls):
		return false
	}
	// The final token may close the call, or be no part of it.
	rawTokenIDs = rawTokenIDs[:max(1, strings.LastIndexByte(rawTokenIDs, ','))] + "]"
	answer = filter.detokenizeAnswer(received, rawTokenIDs, post)
	return lacksCall(adapter.ParseCalls(answer, filter.parser.clientBody, post))
}

func (filter *callFilter) lacksRequiredArgument(received *receivedOutput, calls *openai.ToolCallIndexer) bool {
	name, _ := calls.EndsBeforeArguments()
	arguments := gjson.ParseBytes(received.arguments[received.lastCallOffset:]).Map()
	return slices.ContainsFunc(filter.parser.findParameters(name).Get("required").Array(), func(key gjson.Result) bool {
		return !arguments[key.Str].Exists()
	})
}

// endChoiceWithLength replaces the finish_reason of a choice in a finished outcome.
func (filter *callFilter) endChoiceWithLength(outcome *Outcome, choiceIndex int) {
	if choiceIndex == 0 {
		filter.parser.finishReason = "length"
		outcome.Result.FinishReason, outcome.Result.FinalChunk = "length", filter.parser.buildFinalChunk()
		return
	}
	var events request.Output
	for event := range outcome.FinalOutput.Events() {
		if event.Kind == request.ChunkEvent {
			choice := gjson.GetBytes(event.Data, "choices.0")
			if reason := choice.Get("finish_reason"); int(choice.Get("index").Int()) == choiceIndex && reason.Str != "" {
				const key = `"finish_reason":`
				event.Data = bytes.Replace(event.Data, []byte(key+reason.Raw), []byte(key+`"length"`), 1)
			}
		}
		events = events.Append(event.Kind, event.Data)
	}
	outcome.FinalOutput = events
}
