package bench

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
	"lengthwise/internal/tools/workload"
)

var smallWorkload = workload.Options{Name: workload.Steady, Scale: 0.01, WarmUp: -1, Peak: 5 * time.Second}

func newServer(t *testing.T, options simserver.Options) *simserver.Server {
	t.Helper()
	server, err := simserver.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return server
}

func runAgainstServer(t *testing.T, slotCount int, options Options) (result *checker.Result) {
	t.Helper()
	options.Workload, options.Plain, options.DrainTimeout = smallWorkload, true, time.Hour
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		server := newServer(t, simserver.Options{SlotCount: slotCount, Log: simserver.NewAttemptLog(&log)})
		recorded, runErr := Run(t.Context(), serveReplicas(t, options, server))
		synctest.Wait()
		var records []simserver.AttemptRecord
		readErr := simserver.ReadAttemptLog(&log, func(record simserver.AttemptRecord) { records = append(records, record) })
		if err := errors.Join(runErr, readErr); err != nil {
			t.Fatal(err)
		}
		if options.RealEngine {
			records = nil
		}
		if result = checker.Check(recorded, records, checker.Options{MaxWait: time.Hour}); result.Err() != nil || result.CompletedCount != result.RequestCount {
			t.Fatalf("expected every request to complete, actual error %v:\n%s", result.Err(), result)
		}
	})
	return result
}

func TestIdleServerAddsOneRoundTrip(t *testing.T) {
	wait := runAgainstServer(t, 1000, Options{}).Report.Short.AddedWait
	if math.Abs(float64(wait.Mean)-0.002) > 1e-6 || math.Abs(float64(wait.Max)-0.002) > 1e-6 {
		t.Errorf("expected every added wait to be 2 ms, actual %+v", wait)
	}
}

func TestFullServerDoesNotDelaySending(t *testing.T) {
	figures := runAgainstServer(t, 1, Options{}).Report
	if figures.SendLag.Max != 0 || figures.Short.AddedWait.P99 < 60 || figures.Pool.SlotOverflowCount == 0 {
		t.Errorf("expected no lag, long waits and overflows, actual %+v, %+v and %d", figures.SendLag, figures.Short.AddedWait, figures.Pool.SlotOverflowCount)
	}
}

func TestRealEngineRepliesAreNotVerified(t *testing.T) {
	if slowdown := runAgainstServer(t, 1000, Options{RealEngine: true}).Report.Short.Slowdown.Max; slowdown > 1.01 {
		t.Errorf("expected max_tokens to bound every reply, actual slowdown %g", slowdown)
	}
}

func TestPartitionsAddUpToWorkload(t *testing.T) {
	remainingTokenCount := runAgainstServer(t, 1000, Options{}).Report.TokenCount
	for index := range 3 {
		remainingTokenCount -= runAgainstServer(t, 1000, Options{PartitionIndex: index, PartitionCount: 3}).Report.TokenCount
	}
	if remainingTokenCount != 0 {
		t.Errorf("expected equal token counts, actual difference %d", remainingTokenCount)
	}
}

func TestCancelledRunBreaksNoPromise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		recorded, err := Run(ctx, serveReplicas(t, Options{Workload: smallWorkload, Plain: true}, newServer(t, simserver.Options{})))
		result := checker.Check(recorded, nil, checker.Options{})
		if !errors.Is(err, context.DeadlineExceeded) || result.UnansweredCount == 0 || result.CountViolations() != 0 {
			t.Errorf("expected unanswered requests and no violation, actual error %v:\n%s", err, result)
		}
		time.Sleep(time.Second)
	})
}

func TestRunOverTLSWithAPIKey(t *testing.T) {
	t.Run("HTTP/1.1", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runOverTLS(t, false) }) })
	t.Run("HTTP/2", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runOverTLS(t, true) }) })
}

// runOverTLS needs virtual time, because its concurrent handshakes can exceed connectTimeout on a busy machine.
func runOverTLS(t *testing.T, usesHTTP2 bool) {
	network := memnet.New(memnet.Options{})
	listener, err := network.Listen("127.0.0.1:443")
	if err != nil {
		t.Fatal(err)
	}
	handler := newServer(t, simserver.Options{APIKey: "secret", TimeScale: 1000})
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}, EnableHTTP2: usesHTTP2}
	server.StartTLS()
	defer time.Sleep(time.Second) // The closes reach the client.
	defer server.Close()
	options := Options{
		Workload: smallWorkload, Plain: true, HTTP2: usesHTTP2, Dial: network.NewDialer("client"),
		URLs: []string{server.URL}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	if err := CheckReachable(t.Context(), options); err == nil || !strings.Contains(err.Error(), "API key") {
		t.Errorf("expected an error about the API key, actual %v", err)
	}
	figures := &history.ReportRecorder{}
	options.APIKey, options.Workload.TimeScale, options.Recorders = "secret\n", 1000, []history.Recorder{figures}
	if _, err := Run(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	if short := figures.BuildReport().Short; short.CompletedCount == 0 || short.CompletedCount != short.RequestCount {
		t.Errorf("expected every request to complete, actual %+v", short)
	}
}

func TestInvalidOptionsNameCause(t *testing.T) {
	urls := []string{"http://first"}
	for expected, options := range map[string]Options{
		"at least 1 URL":    {},
		`url="first:80"`:    {URLs: []string{"first:80"}},
		"partition=2/2":     {URLs: urls, PartitionIndex: 2, PartitionCount: 2},
		"duplicate share=5": {URLs: urls, DuplicateShare: 5},
		"control character": {URLs: urls, APIKey: "a\r\nb"},
		"start time":        {URLs: urls, StartTime: time.Unix(1, 0)},
	} {
		if _, err := newRunner(options.applyDefaults()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error containing %q, actual %v", expected, err)
		}
	}
}

func BenchmarkVerifyToken(b *testing.B) {
	const prefix = `{"id":"req_0123456789abcdef0123456789abcdef0123456789abcdef","object":"chat.completion.chunk","created":1,"model":"sim","choices":[{"index":0,"delta":{"content":"`
	for name, suffix := range map[string]string{"fast path": `"},"finish_reason":null}]}`, "full parse": `"}}]}`} {
		b.Run(name, func(b *testing.B) {
			reply, record := simtext.Reply{TokenCount: math.MaxInt32}, &history.Client{}
			stream := newStreamVerifier(&plannedRequest{runner: &runner{}, reply: reply, record: &history.Request{Clients: []*history.Client{record}}}, record)
			generator, _ := simtext.NewGenerator(reply, "", 1)
			event := &sse.Event{Data: []byte(prefix)}
			for b.Loop() {
				event.Data = append(append(event.Data[:len(prefix)], generator.GenerateToken()...), suffix...)
				stream.handleEvent(event, 0)
			}
			if record.StreamDefect != "" {
				b.Fatal(record.StreamDefect)
			}
		})
	}
}

func TestAgentTurnsReuseCacheOfRealReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		server := newServer(t, simserver.Options{Cost: simserver.GetCachingCostModel(), Log: simserver.NewAttemptLog(&log)})
		options := Options{Plain: true, Workload: workload.Options{
			Name: workload.Agents, Scale: 0.001, LoadFactor: 0.25, WarmUp: 10 * time.Second, Peak: 20 * time.Second,
		}}
		recorded, runErr := Run(t.Context(), serveReplicas(t, options, server))
		synctest.Wait()
		var records []simserver.AttemptRecord
		readErr := simserver.ReadAttemptLog(&log, func(record simserver.AttemptRecord) { records = append(records, record) })
		if err := errors.Join(runErr, readErr); err != nil {
			t.Fatal(err)
		}
		for _, request := range recorded.Requests {
			// An incomplete block of 16 tokens is not cached, and the client rounds up the size of each message.
			if cachedCount := request.Clients[0].CachedTokenCount; cachedCount < request.ReusableTokenCount-50 {
				t.Errorf("expected about %d cached tokens, actual %d", request.ReusableTokenCount, cachedCount)
			}
		}
		logged := checker.Check(recorded, records, checker.Options{}).Report.Throughput
		observed := checker.Check(recorded, nil, checker.Options{}).Report.Throughput
		if logged.TokenRate < 100 || logged.CachedInputShare < 0.8 || *logged.RepeatedPrefillShare > 0.01 ||
			observed.CachedInputShare != logged.CachedInputShare {
			t.Errorf("expected 100 tokens a second and 80%% cached input from logs and clients, actual %s and %s",
				logged, observed)
		}
	})
}

func TestServerLatenessIsReadFromStatus(t *testing.T) {
	server := httptest.NewServer(newServer(t, simserver.Options{TimeScale: 1000}))
	defer server.Close()
	rows := []workload.TraceRow{{OutputTokenCount: 1}, {Offset: time.Millisecond, OutputTokenCount: 1}}
	options := Options{URLs: []string{server.URL}, Plain: true}
	options.Workload = workload.Options{Name: workload.Replay, Trace: rows}
	_, runErr := Run(t.Context(), options)
	lateness, readErr := ReadServerLateness(t.Context(), options.URLs, "")
	if values := lateness.ListSecondsSince(simserver.LatenessHistogram{}); len(values) != len(rows) {
		t.Errorf("expected %d first tokens, actual %v with error %v", len(rows), values, errors.Join(runErr, readErr))
	}
}

func TestGapGuardsMeasureChunksAndNotTokens(t *testing.T) {
	for tokensPerChunk, expectedGap := range map[int]float64{1: 0.03, 6: 0.18} {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			quirks := simserver.Quirks{TokensPerChunk: tokensPerChunk}
			server := newServer(t, simserver.Options{Quirks: quirks, Log: simserver.NewAttemptLog(&log)})
			rows := []workload.TraceRow{{OutputTokenCount: 100}, {Offset: time.Second, OutputTokenCount: 600}}
			options := Options{Plain: true, SpreadsEvenly: true}
			options.Workload = workload.Options{Name: workload.Replay, Trace: rows}
			recorded, runErr := Run(t.Context(), serveReplicas(t, options, server))
			synctest.Wait()
			var records []simserver.AttemptRecord
			readErr := simserver.ReadAttemptLog(&log, func(r simserver.AttemptRecord) { records = append(records, r) })
			if err := errors.Join(runErr, readErr); err != nil {
				t.Fatal(err)
			}
			for _, request := range recorded.Requests {
				if urlIndex := request.Clients[0].Exchanges[0].UrlIndex; int64(urlIndex) != request.Index {
					t.Errorf("expected request %d on the URL of that index, actual %d", request.Index, urlIndex)
				}
			}
			figures := checker.Check(recorded, records, checker.Options{}).Report
			if float64(figures.HeadGaps.P99) != expectedGap || float64(figures.LaterGaps.P50) != expectedGap ||
				figures.MeetsGuards() != (expectedGap <= 0.15) {
				t.Errorf("tokensPerChunk=%d: expected gaps of %g s, actual %s and %s with guards %+v",
					tokensPerChunk, expectedGap, figures.HeadGaps, figures.LaterGaps, figures.Guards)
			}
		})
	}
}
