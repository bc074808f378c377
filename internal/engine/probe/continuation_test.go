package probe

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

var probedOptions = Options{Continuation: ContinuationProbed, Engine: "generic"}

func TestProbeClassifiesEngines(t *testing.T) {
	const passed, newTurn = "cut: no_reasoning", "uncut: new_turn"
	const rejected, ignored = "uncut: continuation_rejected", "uncut: prefix_ignored"
	for _, testCase := range []struct {
		name     string
		engine   *wordEngine
		expected string
	}{
		{"deterministic", &wordEngine{selectWord: selectNumberedWord}, passed},
		{"numbered and non-deterministic", &wordEngine{selectWord: selectTaggedWord}, passed},
		{"non-deterministic", &wordEngine{selectWord: selectSampledWord}, passed},
		{"one repeated word", &wordEngine{selectWord: func(int, int) string { return " x" }}, passed},
		{"ignores max_tokens", &wordEngine{selectWord: selectNumberedWord, ignoresLimit: true}, passed},
		{"busy at first", &wordEngine{selectWord: selectNumberedWord, busyCount: 2}, passed},
		{"busy for continuations", &wordEngine{selectWord: selectNumberedWord, continuationStatus: 429}, "error"},
		{"rejects with 400", &wordEngine{selectWord: selectNumberedWord, continuationStatus: 400}, rejected},
		{"rejects with 500", &wordEngine{selectWord: selectNumberedWord, continuationStatus: 500}, rejected},
		{"restarts its reply", &wordEngine{selectWord: selectLetterWord, startsNewTurn: true}, newTurn},
		{"restarts with other words", &wordEngine{selectWord: selectTaggedWord, startsNewTurn: true}, newTurn},
		{"random and starts a new turn", &wordEngine{selectWord: selectSampledWord, startsNewTurn: true}, ignored},
		{
			"answers a new turn differently",
			&wordEngine{selectWord: selectLetterWord, startsNewTurn: true, newTurnIndex: 15}, ignored,
		},
	} {
		actual := summarizeContinuation(
			describeHandler(t, probedOptions, routes{adapter.ChatPath: testCase.engine.respond}),
		)
		testutil.ExpectEqual(t, testCase.name, testCase.expected, actual)
	}
}

func TestProbeChecksChannelAndPromptSize(t *testing.T) {
	encodeReasoning := func(tokens ...string) string { return encodeDeltas("reasoning_content", tokens...) }
	remainder, answer := encodeReasoning(" d", " e", " f"), encodeDeltas("content", " end")
	const failed = "uncut: mandatory_reasoning"
	for name, testCase := range map[string]struct {
		openStream, closedStream string
		promptTokenCount         int
		expected                 string
	}{
		"exact":                      {remainder, answer, 23, "cut: field"},
		"remainder as text":          {encodeDeltas("content", " d", " e", " f"), answer, 23, failed},
		"reasoning starts again":     {encodeReasoning("a", " b", " c"), answer, 23, failed},
		"prefix is dropped":          {encodeReasoning("x", " y", " z"), answer, 20, failed},
		"template adds empty block":  {remainder, answer, 27, failed},
		"answer is labelled wrongly": {remainder, encodeReasoning(" end"), 23, failed},
	} {
		server := routes{
			adapter.ChatPath: respondOK(encodeReasoning("a", " b", " c", " d", " e", " f") + encodeEnding(20)),
		}
		server.interceptChat("messages.1", func(writer http.ResponseWriter, body gjson.Result) {
			stream := testCase.openStream + encodeEnding(testCase.promptTokenCount)
			if text := body.Get(
				"messages.1.content",
			).Str; text == probeAnswer ||
				text == "<think>a b c</think>"+probeAnswer {
				stream = testCase.closedStream + encodeEnding(testCase.promptTokenCount+1)
			}
			_, _ = io.WriteString(writer, stream)
		})
		testutil.ExpectEqual(
			t,
			name,
			testCase.expected,
			summarizeContinuation(describeHandler(t, probedOptions, server)),
		)

		configured, expected := probedOptions, testCase.expected != failed
		configured.ReasoningContinuation = string(profile.EncodingField)
		testutil.ExpectEqual(
			t,
			name+" with a configured encoding",
			expected,
			requireProfile(t, configured, server).ContinuesText,
		)
	}
}

func TestProbeRejectsTemplateThatChangesPrompt(t *testing.T) {
	for _, testCase := range []struct{ firstToken, engine, expected string }{
		{"<think>", "generic", "uncut: no_reasoning_parser"}, {"The", "vllm", "uncut: prompt_changed"},
	} {
		original := encodeDeltas("content", testCase.firstToken, " b", " c", " d", " e", " f") + encodeEnding(21)
		server := routes{adapter.ChatPath: respondOK(original)}.
			interceptChat("messages.1", respondOK(encodeDeltas("content", " d", " e", " f")+encodeEnding(21+3+4)))
		actual := summarizeContinuation(
			describeHandler(t, Options{Continuation: ContinuationProbed, Engine: testCase.engine}, server),
		)
		testutil.ExpectEqual(t, testCase.engine, testCase.expected, actual)
	}
}

func TestPrefixEndsBeforeWhitespace(t *testing.T) {
	server := routes{
		adapter.ChatPath: respondOK(encodeDeltas("content", "a", " b", "\n", "c", " d", " e") + encodeEnding(20)),
	}
	server.interceptChat("messages.1", func(writer http.ResponseWriter, body gjson.Result) {
		testutil.ExpectEqual(t, "prefix", "a b\nc", body.Get("messages.1.content").Str)
		_, _ = io.WriteString(writer, encodeDeltas("content", " d", " e")+encodeEnding(24))
	})
	testutil.ExpectEqual(t, "ContinuesText", true, requireProfile(t, probedOptions, server).ContinuesText)
}

func TestUnrecognizedServerIsCutOnlyIfItsPoolOptsIn(t *testing.T) {
	for continuation, expected := range map[string]struct {
		summary                  string
		isOptedIn                bool
		requestCount, probeCount int64
	}{
		ContinuationAuto:    {"uncut: unrecognized_engine", false, 2, 0},
		ContinuationProbed:  {"cut: no_reasoning", true, 3, 1},
		ContinuationPrefill: {"cut: disabled", true, 0, 0},
		ContinuationNone:    {"uncut: disabled", false, 0, 0},
	} {
		originals, continuations := &wordEngine{selectWord: selectLetterWord}, &wordEngine{selectWord: selectLetterWord}
		server := routes{adapter.ChatPath: originals.respond}.interceptChat("messages.1", continuations.respond)
		described := requireProfile(t, Options{Continuation: continuation}, server)
		actual := expected
		actual.summary, actual.isOptedIn = summarizeContinuation(described, nil), described.IsOptedIn
		actual.requestCount, actual.probeCount = originals.requestCount.Load(), continuations.requestCount.Load()
		testutil.ExpectEqual(t, continuation, expected, actual)
	}
}

func TestServerThatDoesNotAnswerProbePromptIsNotCut(t *testing.T) {
	for name, answerProbe := range map[string]responder{
		"status 400": respondWith(400, ""), "status 500": respondWith(500, ""),
		"empty reply": respondOK(stopEvent + doneEvent), "disconnect": disconnect,
	} {
		server := newEngineRoutes(profile.EngineGeneric).interceptChat(`messages.#(content%"Repeat*")`, answerProbe)
		actual := summarizeContinuation(describeHandler(t, probedOptions, server))
		testutil.ExpectEqual(t, name, "uncut: prompt_rejected", actual)
	}
}

func TestCheckContinuationNoticesChangedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &wordEngine{selectWord: selectLetterWord}
		prober := startProber(t, probedOptions, routes{adapter.ChatPath: engine.respond})
		described, _ := describeServer(t, prober)
		for _, engine.startsNewTurn = range []bool{false, true} {
			isExact, err := prober.CheckContinuation(t.Context(), virtualServer, described, false)
			testutil.ExpectEqual(t, "error", nil, err)
			testutil.ExpectEqual(t, "is exact", !engine.startsNewTurn, isExact)
		}
	})
}

func TestDroppedReasoningIsNoticedIfItsStartRecurs(t *testing.T) {
	reasoning := encodeDeltas("reasoning_content", "a", " b", " c", " a", " b", " c")
	server := routes{adapter.ChatPath: respondOK(reasoning + encodeEnding(20))}.
		interceptChat(`messages.#(content%"*The")`, respondOK(encodeDeltas("content", " end")+encodeEnding(20)))
	actual := summarizeContinuation(describeHandler(t, probedOptions, server))
	testutil.ExpectEqual(t, "continuation", "uncut: mandatory_reasoning", actual)
}

func TestProbeRejectsServerThatClosesTurn(t *testing.T) {
	encodeReply := func(promptTokenCount int, tokens ...string) responder {
		return respondOK(encodeDeltas("content", tokens...) + encodeEnding(promptTokenCount))
	}
	for expected, continued := range map[profile.Obstacle]responder{
		profile.ObstaclePromptChanged: encodeReply(25, " d", " e"), profile.ObstaclePrefixIgnored: encodeReply(24, "x"),
		profile.ObstacleReplyEnded: encodeReply(23),
	} {
		server := routes{adapter.ChatPath: encodeReply(20, "a", " b", " c", " d", " e", " f")}
		described := requireProfile(t, Options{Engine: "llamacpp"}, server.interceptChat("messages.1", continued))
		testutil.ExpectEqual(t, "obstacle", expected, described.TextObstacle)
	}
}

func TestProbeClassifiesSimulatedServers(t *testing.T) {
	for mode, expected := range map[simserver.ContinuationMode]bool{
		simserver.ContinuationHonor: true, simserver.ContinuationReject: false, simserver.ContinuationIgnore: false,
	} {
		for _, encoding := range []string{ContinuationAuto, string(profile.EncodingField)} {
			synctest.Test(t, func(t *testing.T) {
				server, err := simserver.New(simserver.Options{Quirks: simserver.Quirks{Continuation: mode}})
				testutil.RequireNoError(t, err)
				defer server.Close()
				options := Options{Continuation: ContinuationProbed, ReasoningContinuation: encoding}
				described, err := describeServer(t, startProber(t, options, server))
				testutil.RequireNoError(t, err)
				testutil.ExpectEqual(t, string(mode)+" with encoding "+encoding, expected, described.ContinuesText)
			})
		}
	}
}
