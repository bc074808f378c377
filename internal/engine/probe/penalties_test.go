package probe

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/testing/testutil"
)

// promptTokenID is in the prompt, and is the likeliest token after the first, 100. Token 101 is next.
const promptTokenID = 7

// sampler answers requests for logprobs greedily.
type sampler struct {
	presence, frequency, repetition float64
	// isProcessed selects SGLang's logprobs, which include the bias and the penalties, instead of vLLM's.
	isProcessed bool
	// getNoise, if set, is added to the logit of token 101.
	getNoise     func(requestNumber, position int) float64
	requestCount int
}

func (sampler *sampler) computeLogits(position int) map[int]float64 {
	logits := map[int]float64{100: 8, promptTokenID: 20, 101: 15}
	if position == 0 {
		logits[100] = 25
	}
	if sampler.getNoise != nil {
		logits[101] += sampler.getNoise(sampler.requestCount, position)
	}
	return logits
}

func sortTokens(logits map[int]float64) []int {
	return slices.SortedFunc(
		maps.Keys(logits),
		func(left, right int) int { return cmp.Compare(logits[right], logits[left]) },
	)
}

func (sampler *sampler) respond(writer http.ResponseWriter, body gjson.Result) {
	sampler.requestCount++
	repetition, counts := cmp.Or(body.Get("repetition_penalty").Num, sampler.repetition, 1), map[int]float64{}
	var entries []string
	for position := range int(body.Get("max_tokens").Int()) {
		reported, processed := sampler.computeLogits(position), map[int]float64{}
		for tokenID, logit := range reported {
			logit += body.Get(fmt.Sprint("logit_bias.", tokenID)).Num
			if counts[tokenID] > 0 || tokenID == promptTokenID {
				logit /= repetition
			}
			processed[tokenID] = logit - min(1, counts[tokenID])*sampler.presence - counts[tokenID]*sampler.frequency
		}
		chosen := sortTokens(processed)[0]
		if counts[chosen]++; sampler.isProcessed {
			reported = processed
		}
		var sum float64
		for _, logit := range reported {
			sum += math.Exp(logit)
		}
		encode := func(tokenID int) string {
			return fmt.Sprintf(`"token":"token_id:%d","logprob":%g`, tokenID, reported[tokenID]-math.Log(sum))
		}
		top := sortTokens(reported)
		entries = append(entries, fmt.Sprintf(`{%s,"top_logprobs":[{%s},{%s},{%s}]}`,
			encode(chosen), encode(top[0]), encode(top[1]), encode(top[2])))
	}
	fmt.Fprintf(writer, `{"prompt_token_ids":[%d],"choices":[{"logprobs":{"content":[%s]}}]}`,
		promptTokenID, strings.Join(entries, ","))
}

// newSamplingServer obeys logit_bias in a stream. Without a sampler it rejects logprobs.
func newSamplingServer(engine profile.Engine, sampler *sampler) routes {
	server := newEngineRoutes(
		engine,
	).interceptChat("logit_bias", respondOK(encodeDeltas("content", "x", "x")+stopEvent))
	if sampler == nil {
		return server.interceptChat("logprobs", respondWith(http.StatusBadRequest, ""))
	}
	sampler.isProcessed = engine == profile.EngineSGLang
	return server.interceptChat("logprobs", sampler.respond)
}

func formatPenalties(described profile.Profile) string {
	return fmt.Sprintf("output=%t repetition=%t", described.HasOutputPenalty, described.HasRepetitionPenalty)
}

const (
	noPenalty         = "output=false repetition=false"
	repetitionPenalty = "output=false repetition=true"
	anyPenalty        = "output=true repetition=true"
)

func TestDefaultPenaltyIsFoundInLogprobs(t *testing.T) {
	// One step of a 16-bit logit, which differs between any two consecutive requests.
	getNoise := func(requestNumber, position int) float64 { return float64((requestNumber+position)%3-1) / 16 }
	for _, testCase := range []struct {
		name     string
		engine   profile.Engine
		sampler  *sampler
		expected string
	}{
		{"no default on SGLang", profile.EngineSGLang, &sampler{}, noPenalty},
		{"rounding errors on SGLang", profile.EngineSGLang, &sampler{getNoise: getNoise}, noPenalty},
		{"repetition penalty on SGLang", profile.EngineSGLang, &sampler{repetition: 1.01}, repetitionPenalty},
		{"no logprobs on SGLang", profile.EngineSGLang, nil, repetitionPenalty},
		{"no default on vLLM", profile.EngineVLLM, &sampler{}, noPenalty},
		{"rounding errors on vLLM", profile.EngineVLLM, &sampler{getNoise: getNoise}, noPenalty},
		{"repetition penalty on vLLM", profile.EngineVLLM, &sampler{repetition: 1.01}, repetitionPenalty},
		{"presence penalty on vLLM", profile.EngineVLLM, &sampler{presence: 1.5}, anyPenalty},
		{"penalty and rounding errors", profile.EngineVLLM, &sampler{presence: 0.5, getNoise: getNoise}, anyPenalty},
		{"small frequency penalty on vLLM", profile.EngineVLLM, &sampler{frequency: 0.02}, anyPenalty},
		{"negative penalty on vLLM", profile.EngineVLLM, &sampler{presence: -0.1}, anyPenalty},
		{"no logprobs on vLLM", profile.EngineVLLM, nil, anyPenalty},
	} {
		actual := formatPenalties(requireProfile(t, Options{}, newSamplingServer(testCase.engine, testCase.sampler)))
		testutil.ExpectEqual(t, testCase.name, testCase.expected, actual)
	}
}

func TestOperatorVouchesOnlyForPenaltiesThatWereNotFound(t *testing.T) {
	for _, continuation := range []string{ContinuationProbed, ContinuationPrefill} {
		for sampler, expected := range map[*sampler]bool{nil: false, {presence: 1.5}: true} {
			described := requireProfile(
				t,
				Options{Continuation: continuation},
				newSamplingServer(profile.EngineVLLM, sampler),
			)
			testutil.ExpectEqual(
				t,
				fmt.Sprintf("%s with %+v", continuation, sampler),
				expected,
				described.HasOutputPenalty,
			)
		}
	}
}

func TestVLLMReportsItsDefaultsInResponses(t *testing.T) {
	for response, expected := range map[string]string{
		`{"kv_transfer_params":null,"top_p":0.9,"presence_penalty":0}`: "top_p=0.9 presence_penalty=0; " +
			repetitionPenalty,
		`{"kv_transfer_params":null,"presence_penalty":0.001}`: "presence_penalty=0.001; " + anyPenalty,
		`{"temperature":1,"presence_penalty":0}`:               "; " + anyPenalty,
	} {
		server := newSamplingServer(profile.EngineVLLM, nil)
		server["/v1/responses"] = respondOK(response)
		described := requireProfile(t, Options{}, server)
		testutil.ExpectEqual(t, response, expected, described.SamplingDefaults+"; "+formatPenalties(described))
	}
}
