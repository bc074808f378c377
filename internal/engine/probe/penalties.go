package probe

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
)

const (
	// repeatedWord is forced repeatedTokenCount times, so that both replies of a comparison have the same tokens.
	repeatedWord       = " fox"
	repeatedTokenCount = 12
	// fallbackTokenID replaces that word on a server that does not tokenize.
	fallbackTokenID = 100
	// forcingBias is the largest logit_bias, with which a token beats any other.
	forcingBias = 100
	// minLogprobShift is the shift that counts as a penalty's. A repetition penalty of 1.05 gives about 1.
	minLogprobShift = 0.05
	// exactMargin is the lead that a repeated token gets in a tie, and so the smallest penalty that is found.
	// noisyMargin replaces it if the server's rounding varies. It is over one step of a 16-bit logit.
	exactMargin, noisyMargin = 0.01, 0.14
	// tieCount is the number of lost ties that prove a penalty. It is doubled if the rounding varies.
	tieCount = 4
	// logprobTolerance is the difference below which two logprobs stem from the same computation.
	logprobTolerance = 1e-3

	logprobsPath           = "choices.0.logprobs.content"
	neutralRepetitionField = `,"repetition_penalty":1`
)

// vllmParameters are the defaults that vLLM's Responses API repeats.
var vllmParameters = []string{"temperature", "top_p", "presence_penalty", "frequency_penalty"}

// finding is the result of a test for a penalty.
type finding uint8

const (
	penaltyUnknown finding = iota
	penaltyAbsent
	penaltyPresent
)

// describePenalties looks for the penalties that vLLM and SGLang take from the model's configuration.
func (session *session) describePenalties() {
	described := &session.profile
	// A penalty that no test can exclude counts as present, unless the operator vouches for the server.
	isAssumed := sync.OnceValue(func() bool { return !described.IsOptedIn && !session.ignoresSampling() })
	mayApply := func(result finding) bool { return result == penaltyPresent || result == penaltyUnknown && isAssumed() }
	output, repetition := penaltyAbsent, penaltyUnknown
	switch described.Engine {
	case profile.EngineVLLM:
		output, repetition = session.findVLLMPenalties()
	case profile.EngineSGLang: // Its chat endpoint has no other default penalty.
		if described.CanTokenize || isAssumed() {
			repetition = session.findShiftedLogprobs()
		}
	default:
		return
	}
	described.HasOutputPenalty, described.HasRepetitionPenalty = mayApply(output), mayApply(repetition)
}

// ignoresSampling reports whether neutral penalties and a forced token leave the server's reply as it was. Such a
// server, which no real engine is, has no sampler whose state a cut could reset.
func (session *session) ignoresSampling() bool {
	if session.original == nil {
		return false
	}
	fields := fmt.Sprintf(`%s,"max_tokens":3,"stream":true,"presence_penalty":0,"frequency_penalty":0%s%s`,
		session.original.parameters, neutralRepetitionField, formatForcedToken(fallbackTokenID))
	forced := session.generateSample(adapter.ChatPath, session.buildBody(adapter.ChatPath, probePrompt, fields))
	return haveCommonStart(forced.joinText(), session.original.joinText())
}

func (session *session) findVLLMPenalties() (output, repetition finding) {
	response := session.fetchJSON("/v1/responses", fmt.Appendf(nil,
		`{"model":%s,"input":"Hi","max_output_tokens":1,"store":false}`, jsonwrite.Quote(session.options.Model)))
	// A proxy that translates this API fills in values of its own, but has no field of vLLM's.
	if response.Get("kv_transfer_params").Exists() && response.Get("presence_penalty").Type == gjson.Number {
		session.profile.SamplingDefaults, output = formatDefaults(response, vllmParameters), penaltyAbsent
		if hasOutputPenalty(response) {
			return penaltyPresent, penaltyUnknown
		}
	}
	switch combined := session.findBrokenTie(""); {
	case combined == penaltyAbsent:
		return penaltyAbsent, penaltyAbsent
	case output == penaltyAbsent, combined == penaltyUnknown:
		return output, combined
	default:
		if output = session.findBrokenTie(neutralRepetitionField); output == penaltyAbsent {
			return output, penaltyPresent
		}
		return output, penaltyUnknown
	}
}

// findBrokenTie is for logprobs that exclude the bias and the penalties. It biases the reply's first token so that, at
// the second position, it barely leads the likeliest new token. Any penalty for repeating it then breaks that tie.
func (session *session) findBrokenTie(fields string) finding {
	fields += `,"return_tokens_as_token_ids":true,"return_token_ids":true`
	first := session.generateLogprobs(1, fields)
	tokenID, isKnown := parseTokenID(first.Get(logprobsPath + ".0"))
	if !isKnown {
		return penaltyUnknown
	}
	biases := map[int]float64{}
	for _, promptTokenID := range first.Get("prompt_token_ids").ForEach { // A repetition penalty applies to these too.
		biases[int(promptTokenID.Int())] = -forcingBias
	}
	measure := func(bias float64) tie {
		biases[tokenID] = bias
		return session.measureTie(tokenID, biases, fields)
	}
	var firstDeficit float64
	for index, count, margin := 0, tieCount, exactMargin; index < count; index++ {
		forced := measure(forcingBias)
		if !forced.isRepeated {
			return penaltyUnknown
		}
		if index == 0 {
			firstDeficit = forced.deficit
		} else if math.Abs(forced.deficit-firstDeficit) > logprobTolerance {
			count, margin = 2*tieCount, noisyMargin
		}
		switch leading := measure(forced.deficit + margin); {
		case !leading.isValid:
			return penaltyUnknown
		case leading.isRepeated && leading.deficit > forced.deficit-noisyMargin:
			// A negative penalty lets the token win although it trails.
			bias := leading.deficit - margin
			if trailing := measure(bias); trailing.isRepeated && bias < trailing.deficit {
				return penaltyPresent
			}
			return penaltyAbsent
		}
	}
	return penaltyPresent
}

// tie is the second position of a reply whose first token has a bias.
type tie struct {
	isValid, isRepeated bool
	// deficit, if isRepeated is set, is the lead that the likeliest new token has without the bias.
	deficit float64
}

func (session *session) measureTie(tokenID int, biases map[int]float64, fields string) (result tie) {
	positions := session.generateLogprobs(2, fields+formatBiases(biases)).Get(logprobsPath).Array()
	isChosen := func(position gjson.Result) bool {
		chosenID, isKnown := parseTokenID(position)
		return isKnown && chosenID == tokenID
	}
	if len(positions) < 2 || !isChosen(positions[0]) {
		return tie{}
	}
	result.deficit = math.Inf(-1)
	for _, other := range positions[1].Get("top_logprobs").ForEach {
		otherID, _ := parseTokenID(other)
		if _, isBiased := biases[otherID]; !isBiased {
			result.deficit = max(result.deficit, other.Get("logprob").Num-positions[1].Get("logprob").Num)
		}
	}
	result.isValid = math.Abs(result.deficit) < forcingBias
	result.isRepeated = result.isValid && isChosen(positions[1])
	return result
}

// parseTokenID reads an entry of logprobs in the form of return_tokens_as_token_ids.
func parseTokenID(entry gjson.Result) (tokenID int, isKnown bool) {
	digits, hasPrefix := strings.CutPrefix(entry.Get("token").Str, "token_id:")
	tokenID, err := strconv.Atoi(digits)
	return tokenID, hasPrefix && err == nil
}

// findShiftedLogprobs is for logprobs that include the penalties. Rounding errors have either sign, while a
// repetition penalty moves the repeated token in one direction at every position but the first.
func (session *session) findShiftedLogprobs() finding {
	tokenID := fallbackTokenID
	if session.profile.CanTokenize {
		tokenID = readCount(session.tokenizeRepeatedWord().Get("0"))
	}
	generateForced := func(fields string) []gjson.Result {
		return session.generateLogprobs(repeatedTokenCount, formatForcedToken(tokenID)+fields).Get(logprobsPath).Array()
	}
	actual := generateForced("")
	if len(actual) < repeatedTokenCount {
		return penaltyUnknown
	}
	neutral := generateForced(neutralRepetitionField)
	if len(neutral) < repeatedTokenCount {
		return penaltyUnknown
	}
	const runnerUpPath = "top_logprobs.1.logprob" // The forced token's own logprob rounds to 0.
	raisedCount := 0
	for index := 1; index < repeatedTokenCount; index++ {
		if !actual[index].Get(runnerUpPath).Exists() {
			return penaltyUnknown
		}
		shift := actual[index].Get(runnerUpPath).Num - neutral[index].Get(runnerUpPath).Num
		if shift > minLogprobShift {
			raisedCount++
		} else if shift < -minLogprobShift {
			raisedCount--
		}
	}
	if max(raisedCount, -raisedCount) >= repeatedTokenCount-2 {
		return penaltyPresent
	}
	return penaltyAbsent
}

// generateLogprobs returns a response with logprobsPath, or an empty result. Each of fields has a leading comma.
func (session *session) generateLogprobs(tokenCount int, fields string) gjson.Result {
	fields = fmt.Sprintf(`,"max_tokens":%d,"ignore_eos":true,"logprobs":true,"top_logprobs":10%s`, tokenCount, fields)
	return session.fetchJSON(adapter.ChatPath, session.buildBody(adapter.ChatPath, probePrompt, fields))
}

func formatBiases(biases map[int]float64) string {
	encoded, _ := json.Marshal(biases) // Every value is finite.
	return `,"logit_bias":` + string(encoded)
}

func formatForcedToken(tokenID int) string {
	return formatBiases(map[int]float64{tokenID: forcingBias})
}
