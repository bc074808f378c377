package probe

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

func newSimulatedServer(t *testing.T, engine string, options simserver.Options) *simserver.Server {
	quirks, quirksError := simserver.GetEngineQuirks(engine)
	options.Quirks = quirks
	server, err := simserver.New(options)
	if err = errors.Join(quirksError, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return server
}

func TestSimulatedServersAreDescribedQuicklyInOneSlot(t *testing.T) {
	for engine, expected := range map[string]string{
		"plain": "generic cut: field ", "vllm": "vllm cut: field cache_salt",
		"sglang": "sglang cut: markers cache_salt", "llamacpp": "llamacpp cut: field cache_prompt",
	} {
		synctest.Test(t, func(t *testing.T) {
			options := Options{Continuation: ContinuationAuto}
			if engine == "plain" {
				options.Continuation = ContinuationProbed
			}
			var profiles [2]profile.Profile
			for index := range profiles {
				server := newSimulatedServer(t, engine, simserver.Options{SlotCount: 1, PrefixCacheTokenCount: 1 << 16})
				startTime := time.Now()
				described, err := describeServer(t, startProber(t, options, server))
				if duration := time.Since(startTime); duration > 1700*time.Millisecond {
					t.Errorf("%s: expected a description within 1.7 s, actual %s", engine, duration)
				}
				actual := string(
					described.Engine,
				) + " " + summarizeContinuation(
					described,
					err,
				) + " " + string(
					described.CacheIsolation,
				)
				testutil.ExpectEqual(t, engine, expected, actual)
				testutil.ExpectEqual(
					t,
					engine+": default penalty",
					false,
					described.HasOutputPenalty || described.HasRepetitionPenalty,
				)
				testutil.ExpectEqual(t, engine+": requests that found no slot", 0, server.GetStatus().FullCount)
				profiles[index] = described
			}
			testutil.ExpectEqual(t, engine+": profile of a second server", profiles[0], profiles[1])
		})
	}
}

// Whichever request fails, and for however long, the result is the server's true profile or none.
func TestFailureNeverChangesProfile(t *testing.T) {
	failures := map[string]responder{
		"status 500": respondWith(500, ""), "status 502": respondWith(502, ""), "status 503": respondWith(503, ""),
		"status 429": respondWith(429, ""), "disconnect": disconnect,
		"hang": func(http.ResponseWriter, gjson.Result) { time.Sleep(2 * requestTimeout) },
		"truncated body": func(writer http.ResponseWriter, _ gjson.Result) {
			writer.Header().Set("Content-Length", "1000")
			_, _ = io.WriteString(writer, encodeDeltas("content", "x"))
		},
	}
	for _, engine := range []string{"vllm", "sglang", "llamacpp"} {
		for name, fail := range failures {
			for _, failureCount := range []int64{1, 1000} {
				synctest.Test(t, func(t *testing.T) { checkEveryFailurePoint(t, engine, name, fail, failureCount) })
			}
		}
	}
}

func checkEveryFailurePoint(t *testing.T, engine, name string, fail responder, failureCount int64) {
	server := newSimulatedServer(t, engine, simserver.Options{ContextLength: 4096})
	var requestCount, firstFailure atomic.Int64
	prober := startProber(t, Options{}, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if offset := requestCount.Add(
			1,
		) - firstFailure.Load(); firstFailure.Load() > 0 && offset >= 0 &&
			offset < failureCount {
			fail(writer, gjson.Result{})
		} else {
			server.ServeHTTP(writer, request)
		}
	}))
	expected, err := describeServer(t, prober)
	testutil.ExpectEqual(t, "error without a failure", nil, err)
	for index := range requestCount.Load() {
		requestCount.Store(0)
		firstFailure.Store(index + 1)
		if actual, err := describeServer(t, prober); err == nil && actual != expected {
			t.Errorf("%s with %s from request %d on, %d times: expected an error or %+v, actual %+v",
				engine, name, index+1, failureCount, expected, actual)
		}
	}
	time.Sleep(2 * requestTimeout)
}

func TestUnusableServerHasNoProfile(t *testing.T) {
	const key = "secret-key"
	quoteKey := `{"error":{"message":"wrong key ` + key + `\n` + strings.Repeat("x", 5000) + `"}}`
	for _, status := range []int{401, 403, 404, 429, 500, 502, 503} {
		server := routes{
			adapter.ChatPath: respondWith(status, quoteKey),
			completionsPath:  respondWith(status, quoteKey),
		}
		_, err := describeHandler(t, Options{GetAPIKey: func() string { return key }}, server)
		if err == nil {
			t.Fatalf("status %d: expected an error", status)
		}
		if message := err.Error(); len(message) > maxMessageBytes ||
			!strings.Contains(message, "wrong key [redacted] x") {
			t.Errorf("status %d: expected one short line without the key, actual %q", status, message)
		}
		testutil.ExpectEqual(
			t,
			http.StatusText(status)+" is ErrBusy",
			status == 429 || status == 503,
			errors.Is(err, ErrBusy),
		)
	}
}

func TestRefusedConnectionKeepsItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := startProber(t, Options{}, routes{}).Identify(t.Context(), "http://server:81")
		testutil.ExpectEqual(t, "is ECONNREFUSED", true, errors.Is(err, syscall.ECONNREFUSED))
	})
}

func TestEndlessResponsesAreNotReadToTheirEnd(t *testing.T) {
	fragments := []string{encodeDeltas("content", " x"), encodeDeltas("other", "x"), strings.Repeat("[", 1<<16)}
	for _, fragment := range fragments {
		_, _ = describeHandler(t, Options{}, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for byteCount := 0; ; byteCount += len(fragment) {
				if _, err := io.WriteString(writer, fragment); err != nil {
					return
				} else if byteCount > 4*maxBodyBytes {
					t.Errorf("%s: expected a closed connection, actual %d bytes written", request.URL.Path, byteCount)
					return
				}
			}
		}))
	}
}

func TestServerThatIsReplacedDuringDescriptionHasNoProfile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prober := startProber(t, Options{}, newEngineRoutes(profile.EngineVLLM))
		_, err := prober.Describe(
			t.Context(),
			virtualServer,
			profile.Identity{Engine: profile.EngineVLLM, Model: "other"},
		)
		testutil.ExpectEqual(t, "is ErrReplaced", true, errors.Is(err, ErrReplaced))
	})
}

func TestDescriptionMeasuresPrefill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cost := simserver.CostModel{Fixed: 3 * time.Second, PerOutputToken: 100 * time.Millisecond}
		prober := startProber(t, probedOptions, newSimulatedServer(t, "plain", simserver.Options{Cost: cost}))
		identity, _ := prober.Identify(t.Context(), virtualServer)
		description, err := prober.Describe(t.Context(), virtualServer, identity)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "prefill", 3*time.Second, description.Prefill.Round(time.Second/2))
	})
}

// llama.cpp closes its connection after a stream, and a proxy that has already reused it answers 502.
func TestProxyThatReusesClosingConnectionsChangesNoProfile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newSimulatedServer(t, "llamacpp", simserver.Options{})
		var lastEndTime atomic.Int64
		proxy := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(strings.NewReader(string(body)))
			isClosing := time.Since(time.Unix(0, lastEndTime.Load())) < 10*time.Millisecond
			if isClosing && strings.Contains(string(body), `"assistant"`) {
				writer.WriteHeader(http.StatusBadGateway)
				return
			}
			server.ServeHTTP(writer, request)
			lastEndTime.Store(time.Now().UnixNano())
		})
		actual := summarizeContinuation(describeServer(t, startProber(t, Options{}, proxy)))
		testutil.ExpectEqual(t, "continuation", "cut: field", actual)
	})
}
