package simserver

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

var reasoningReply = simtext.Reply{Nonce: 3, TokenCount: 30, ReasoningTokenCount: 10, CallTokenCount: 8}

func runWithEngine(t *testing.T, engine string, test func(*testing.T, *fixture)) {
	quirks, err := GetEngineQuirks(engine)
	testutil.RequireNoError(t, err)
	runWithServer(t, Options{Quirks: quirks}, test)
}

// postReply continues the assistant message with the JSON members prefill, unless that is empty.
func (f *fixture) postReply(reply simtext.Reply, prefill, extraFields string) result {
	if prefill != "" {
		prefill = `,{"role":"assistant",` + prefill + `}`
		extraFields += `,"continue_final_message":true,"add_generation_prompt":false`
	}
	return f.postChat(fmt.Sprintf(`{"messages":[{"role":"user","content":%q}%s]%s,"stream":true,"stream_options":{"include_usage":true},%s}`,
		testPrompt, prefill, extraFields, reply.AppendField(nil)))
}

func (r result) joinReasoning() string {
	return r.joinField("choices.0.delta.reasoning_content") + r.joinField("choices.0.delta.reasoning")
}

func verifyMessage(reply simtext.Reply, isObject bool, attempts ...result) error {
	verifier := simtext.NewMessageVerifier(reply, isObject)
	for _, r := range attempts {
		for channel, text := range []string{r.joinReasoning(), r.joinContent(), r.joinField("choices.0.delta.tool_calls.0.function.arguments")} {
			_ = verifier.AppendBytes(simtext.Channel(channel), []byte(text)) // CheckComplete repeats the error.
		}
	}
	return verifier.CheckComplete()
}

func TestReasoningPrefillHasEachEnginesEffect(t *testing.T) {
	const exact, changedPrompt, wrongText = "exact", "changed prompt", "wrong text"
	lastCutIndex := reasoningReply.TokenCount - reasoningReply.CallTokenCount
	// The forms are the open field, the closed field, the open marker and the closed marker.
	for engine, expected := range map[string][]string{
		EnginePlain:    {exact, exact, exact, exact},
		EngineVLLM:     {wrongText, exact, changedPrompt, exact},
		EngineSGLang:   {wrongText, wrongText, exact, exact},
		EngineLlamaCpp: {exact, exact, wrongText, changedPrompt},
	} {
		runWithEngine(t, engine, func(t *testing.T, f *fixture) {
			for cutIndex := 1; cutIndex <= lastCutIndex; cutIndex++ {
				first := f.postReply(reasoningReply, "", fmt.Sprintf(`,"max_tokens":%d`, cutIndex))
				field := fmt.Sprintf(`"reasoning_content":%q,"content":%q`, first.joinReasoning(), first.joinContent())
				prefills := map[int]string{0: field, 2: fmt.Sprintf(`"content":%q`, "<think>"+first.joinReasoning())}
				if first.joinContent() != "" {
					prefills = map[int]string{1: field, 3: fmt.Sprintf(`"content":%q`, "<think>"+first.joinReasoning()+"</think>"+first.joinContent())}
				} else if cutIndex == reasoningReply.ReasoningTokenCount {
					continue // No reasoning remains that could leak.
				}
				for formIndex, prefill := range prefills {
					second, actual := f.postReply(reasoningReply, prefill, ""), exact
					if verifyMessage(reasoningReply, false, first, second) != nil {
						actual = wrongText
					} else if second.joinField("usage.prompt_tokens") != fmt.Sprint(10+cutIndex) {
						actual = changedPrompt
					}
					// After the last content token nothing can be mislabelled, so only the dropped reasoning shows.
					if engine == EngineSGLang && cutIndex == lastCutIndex && actual == changedPrompt {
						actual = wrongText
					}
					if second.status != http.StatusOK || actual != expected[formIndex] {
						t.Errorf("%s with prefill %s: expected %s, actual %s and status %d", engine, prefill, expected[formIndex], actual, second.status)
					}
				}
			}
		})
	}
}

func TestContinuationWithoutReasoningIsLogged(t *testing.T) {
	runWithServer(t, Options{}, func(t *testing.T, f *fixture) {
		f.postReply(reasoningReply, fmt.Sprintf(`"content":%q`, f.postReply(reasoningReply, "", `,"max_tokens":12`).joinContent()), "")
		records := f.readRecords(PhaseEnd)
		testutil.ExpectEqual(t, "lost reasoning", "false true", fmt.Sprint(records[0].LostReasoning, records[1].LostReasoning))
	})
}

func TestForeignReasoningPrefillIsContinued(t *testing.T) {
	runWithServer(t, Options{}, func(t *testing.T, f *fixture) {
		const format = `{"stream":true,"continue_final_message":true,"messages":[{"role":"user","content":"Hi"},` +
			`{"role":"assistant","reasoning_content":"Let me see","content":%q}]}`
		testutil.ExpectEqual(t, "open reasoning continues", true, strings.HasPrefix(f.postChat(fmt.Sprintf(format, "")).joinReasoning(), " "))
		testutil.ExpectEqual(t, "reasoning after the answer started", "", f.postChat(fmt.Sprintf(format, "The")).joinReasoning())
		testutil.ExpectEqual(t, "prompt tokens", 5, f.readRecords(PhaseEnd)[1].PromptTokenCount)
	})
}

func TestOnlyLlamaCppContinuesGrammar(t *testing.T) {
	const format = `,"response_format":{"type":"json_object"}`
	for _, engine := range []string{EnginePlain, EngineVLLM, EngineSGLang, EngineLlamaCpp} {
		runWithEngine(t, engine, func(t *testing.T, f *fixture) {
			first := f.postReply(testReply, "", format+`,"max_tokens":5`)
			second := f.postReply(testReply, fmt.Sprintf(`"content":%q`, first.joinContent()), format)
			testutil.ExpectEqual(t, engine+": second object", engine != EngineLlamaCpp, strings.HasPrefix(second.joinContent(), "{"))
			testutil.ExpectEqual(t, engine+": valid", engine == EngineLlamaCpp, verifyMessage(testReply, true, first, second) == nil)
		})
	}
}

func TestStopLagCorruptsContinuation(t *testing.T) {
	for _, testCase := range []struct {
		engine, extraFields string
		isExact             bool
	}{{EngineVLLM, "", false}, {EngineVLLM, `,"include_stop_str_in_output":true`, true}, {EngineSGLang, "", true}} {
		runWithEngine(t, testCase.engine, func(t *testing.T, f *fixture) {
			fields := `,"stop":"###"` + testCase.extraFields
			testutil.RequireNoError(t, f.SetFaults(Faults{CutAfterTokenCount: 40}))
			first := f.postChat(buildChatBody("", fields)).joinContent()
			err := simtext.VerifyText(testReply, first+f.postChat(buildChatBody(first, fields)).joinContent())
			testutil.ExpectEqual(t, testCase.engine+fields+": exact", testCase.isExact, err == nil)
		})
	}
}

func TestVLLMRequestFields(t *testing.T) {
	runWithEngine(t, EngineVLLM, func(t *testing.T, f *fixture) {
		text := f.postChat(buildChatBody("", `,"temperature":0`)).joinContent()
		stopped := f.postChat(buildChatBody("", fmt.Sprintf(`,"temperature":0,"stop":%q,"include_stop_str_in_output":true`, text[50:70])))
		testutil.ExpectEqual(t, "text with the stop string", text[:70], stopped.joinContent())
		// The role, the first token, five chunks of 10 tokens, the remainder and [DONE].
		testutil.ExpectEqual(t, "event count", 9, strings.Count(f.postChat(buildChatBody("", `,"stream_interval":10`)).body, "data:"))
		hidden := f.postReply(reasoningReply, "", `,"include_reasoning":false`)
		// The role, 20 answer tokens, the usage and [DONE].
		testutil.ExpectEqual(t, "event count with hidden reasoning", 23, strings.Count(hidden.body, "data:"))
		testutil.ExpectEqual(t, "hidden reasoning", "", hidden.joinReasoning())
	})
}

func TestBufferedToolCallIsOneChunk(t *testing.T) {
	runWithServer(t, Options{Quirks: Quirks{BuffersToolCalls: true, TrailingSpaces: true}}, func(t *testing.T, f *fixture) {
		actual := f.postReply(reasoningReply, "", "")
		testutil.RequireNoError(t, verifyMessage(reasoningReply, false, actual))
		testutil.ExpectEqual(t, "argument chunks", 1, strings.Count(actual.body, `"arguments"`))
	})
}

func TestFullKVCachePausesYoungestGeneration(t *testing.T) {
	quirks, _ := GetEngineQuirks(EngineSGLang)
	runWithServer(t, Options{KVTokenCount: 100, Quirks: quirks}, func(t *testing.T, f *fixture) {
		go func() {
			testutil.ExpectEqual(t, "older duration", idleDuration, f.postChat(buildChatBody("", "")).duration)
		}()
		synctest.Wait()
		time.AfterFunc(1600*time.Millisecond, func() {
			load := gjson.Get(f.sendRequest(t.Context(), http.MethodGet, "/v1/loads", "").body, "loads.0")
			testutil.ExpectEqual(t, "load", "[1,1,60,100]", load.Get("[num_running_reqs,num_waiting_reqs,num_used_tokens,max_total_num_tokens]").Raw)
		})
		younger := f.postChat(buildChatBody("", ""))
		expectValidText(t, younger.joinContent())
		testutil.ExpectEqual(t, "younger generation paused", true, younger.duration > idleDuration+500*time.Millisecond)
		testutil.ExpectEqual(t, "usage at the end", kvUsage{evictionCount: 1}, f.kvCache.getUsage())
	})
}

func TestEngineEndpoints(t *testing.T) {
	paths := map[string][]string{EngineVLLM: {"/metrics"}, EngineSGLang: {"/ready", "/v1/loads"}, EngineLlamaCpp: {"/slots"}}
	for engine := range paths {
		runWithEngine(t, engine, func(t *testing.T, f *fixture) {
			fetchPath := func(path string) result { return f.sendRequest(context.Background(), http.MethodGet, path, "") }
			testutil.ExpectEqual(t, "owner", engine, gjson.Get(fetchPath("/v1/models").body, "data.0.owned_by").Str)
			for _, path := range []string{"/metrics", "/ready", "/v1/loads", "/slots"} {
				testutil.ExpectEqual(t, engine+" serves "+path, slices.Contains(paths[engine], path), fetchPath(path).status == http.StatusOK)
			}
		})
	}
}

func TestTruncationReopensReasoningOnVLLM(t *testing.T) {
	runWithEngine(t, EngineVLLM, func(t *testing.T, f *fixture) {
		first := f.postReply(reasoningReply, "", `,"max_tokens":4`)
		prefill := fmt.Sprintf(`"reasoning":%q,"content":""`, first.joinReasoning()+" x")
		tokenized := f.sendRequest(t.Context(), http.MethodPost, "/tokenize", fmt.Sprintf(
			`{"messages":[{"content":%q},{%s}],"continue_final_message":true,"add_generation_prompt":false}`, testPrompt, prefill))
		testutil.ExpectEqual(t, "token counts", "[17,17]", tokenized.joinField("[count,tokens.#]"))
		second := f.postReply(reasoningReply, prefill, `,"truncate_prompt_tokens":14,"truncation_side":"right"`)
		testutil.RequireNoError(t, verifyMessage(reasoningReply, false, first, second))
		testutil.ExpectEqual(t, "prompt tokens", "14", second.joinField("usage.prompt_tokens"))
	})
}
