package telemetry

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

func newTestRecorder(t testing.TB, options Options) (*Recorder, *prometheus.Registry) {
	registry := prometheus.NewRegistry()
	options.Registerer = registry
	recorder := NewRecorder(options)
	recorder.AddModel("sim")
	t.Cleanup(func() {
		if err := recorder.Close(); err != nil {
			t.Error(err)
		}
	})
	return recorder, registry
}

// newSummary describes a request that was queued for 1 ms, preempted, paused for 2 ms and completed.
func newSummary() *request.Summary {
	id := request.NewID(0, time.Now())
	return &request.Summary{
		Id: id[:], Spec: &request.Spec{Model: "sim", Survival: make([]float32, predictor.ThresholdCount)},
		Status: request.Status_COMPLETED, Result: &request.Result{FinishReason: "stop"},
		AcceptTime: 1000, StartTime: 2000, FirstTokenTime: 2500, FinishTime: 9000, AttemptCount: 2,
		Attempts: []*request.Attempt{
			{StartTime: 2000, StopTime: 3000, StopReason: request.StopReason_PREEMPTED},
			{StartTime: 5000, StopTime: 9000, StopReason: request.StopReason_FINISHED},
		},
	}
}

func newCall(firstToken time.Duration, tokenCount int) Observation {
	start, summary := time.Now(), newSummary()
	return Observation{
		Route: "POST /v1/chat/completions", Status: http.StatusOK, Model: "sim", ID: request.ID(summary.Id),
		StartTime: start, TimeToFirstToken: firstToken, TokenCount: tokenCount, Summary: summary, Stream: true,
	}
}

func TestWindowsOfReplicasMergeAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fast, _ := newTestRecorder(t, Options{})
		slow, _ := newTestRecorder(t, Options{})
		for index := 1; index <= 1000; index++ {
			map[bool]*Recorder{true: fast, false: slow}[index <= 995].RecordCall(newCall(time.Duration(index)*time.Millisecond, 200))
		}
		time.Sleep(ShortWindowSeconds * time.Second)
		merged := fast.GetActivity()["sim"]
		merged.MergeActivity(slow.GetActivity()["sim"])
		quantiles, slowest := merged.Last10Seconds.FirstToken[0].ComputeQuantiles(), merged.Last10Seconds.Slowest
		for expected, actual := range map[float64]float64{500: quantiles.P50, 990: quantiles.P99, 1000: quantiles.Max} {
			if math.Abs(actual/expected-1) > 0.022 {
				t.Errorf("expected %g ms within 2.2%%, actual %g", expected, actual)
			}
		}
		if len(slowest) != slowestCount || slowest[0].FirstToken != 1000 || slowest[slowestCount-1].FirstToken != 993 {
			t.Errorf("expected the requests of 1000 to 993 ms, actual %+v", slowest)
		}

		time.Sleep((LongWindowSeconds + 1 - ShortWindowSeconds) * time.Second)
		fast.RecordCall(newCall(time.Second, 201)) // This reuses the first slot of the ring.
		time.Sleep((ShortWindowSeconds + 1) * time.Second)
		if activity := fast.GetActivity()["sim"]; len(activity.Last10Seconds.Slowest) > 0 || len(activity.LastMinute.Slowest) != 1 || len(activity.LastMinute.FirstToken[1]) != 1 {
			t.Errorf("expected one medium reply, only in the last minute, actual %+v", activity)
		}
	})
}

func TestFirstTokenOmitsRetriesAndUnknownLengths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, _ := newTestRecorder(t, Options{})
		for _, edit := range []func(*Observation){
			func(call *Observation) { call.Resumed = true },
			func(call *Observation) { call.StartTime = call.StartTime.Add(time.Second) },
			func(call *Observation) { call.Route = "GET /v1/requests/{id}" },
			func(call *Observation) { call.Summary.Status = request.Status_RUNNING },
		} {
			call := newCall(time.Millisecond, 10)
			edit(&call)
			recorder.RecordCall(call)
		}
		time.Sleep(time.Second)
		if recorded := recorder.GetActivity()["sim"].LastMinute.Slowest; len(recorded) > 0 {
			t.Errorf("expected no sample, actual %+v", recorded)
		}
	})
}

func TestFailureFloodHasBoundedLogAndSeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		recorder, registry := newTestRecorder(t, Options{Logger: slog.New(slog.NewTextHandler(&output, nil))})
		for index := range 1001 {
			if index == 1000 {
				time.Sleep(time.Second)
			}
			summary, unique := newSummary(), fmt.Sprint("value", index)
			summary.Spec.Caller, summary.Spec.Model = unique, []string{"sim", unique}[index%2]
			summary.Result.Failure = &request.Failure{HttpStatus: http.StatusBadGateway, Code: unique, Message: "quoted prompt"}
			recorder.RecordResult(summary, 5)
		}
		synctest.Wait()
		if text := output.String(); strings.Count(text, "\n") != lineBurst+1 || countSuppressed(text) != 990 || strings.Contains(text, "quoted prompt") {
			t.Errorf("expected %d lines that count 990 others and hold no message, actual:\n%s", lineBurst+1, text)
		}
		if families, err := registry.Gather(); err != nil || strings.Contains(fmt.Sprint(families), `"value`) {
			t.Errorf("expected no label chosen by a client or server, actual %v with error %v", families, err)
		}
	})
}

func countSuppressed(text string) (total int) {
	for _, field := range strings.Fields(text) {
		var count int
		if _, err := fmt.Sscanf(field, "suppressed_count=%d", &count); err == nil {
			total += count
		}
	}
	return total
}

func TestListPhases(t *testing.T) {
	for expected, edit := range map[string]func(*request.Summary){
		"queued 1ms, attempt 1ms, paused 2ms, attempt 4ms":                  func(*request.Summary) {},
		"accepting 800µs, queued 1ms, attempt 1ms, paused 2ms, attempt 4ms": func(summary *request.Summary) { summary.Spec.ReceiveTime = 200 },
		"accepting 1ms, queued 1ms, attempt 1ms, paused 2ms, attempt 4ms":   func(summary *request.Summary) { clear(summary.Id) }, // The ID's time.
		"queued 9ms":                           func(summary *request.Summary) { summary.StartTime, summary.FinishTime, summary.Attempts = 0, 0, nil },
		"queued 1ms, omitted 3ms, attempt 4ms": func(summary *request.Summary) { summary.Attempts = summary.Attempts[1:] },
		"queued 1ms, attempt 1ms, attempt 6ms": func(summary *request.Summary) { summary.Attempts[1].StartTime = 1 }, // A leader with a slow clock.
		"queued 1ms, attempt 1ms, paused 7ms": func(summary *request.Summary) {
			summary.FinishTime, summary.AttemptCount, summary.Attempts = 0, 1, summary.Attempts[:1]
		},
	} {
		summary := newSummary()
		edit(summary)
		var descriptions []string
		for _, phase := range ListPhases(summary, time.UnixMicro(10000)) {
			descriptions = append(descriptions, fmt.Sprint(phase.Kind, " ", phase.End.Sub(phase.Start)))
		}
		if actual := strings.Join(descriptions, ", "); actual != expected {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
}

func TestSpansContinueTraceOfEarlierLeader(t *testing.T) {
	const client = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-0"
	for traceparent, expectedNames := range map[string]string{
		"": "queued,attempt,paused,attempt,chat sim", client + "1": "queued,attempt,paused,attempt,chat sim", client + "0": "",
	} {
		exporter := tracetest.NewInMemoryExporter()
		earlier, _ := newTestRecorder(t, Options{SpanExporter: exporter})
		current, _ := newTestRecorder(t, Options{SpanExporter: exporter})
		summary := newSummary()
		summary.Spec.Traceparent = traceparent
		sent := earlier.BuildTraceparent(request.ID(summary.Id), 1, traceparent)
		current.RecordResult(summary, 5)
		for _, recorder := range []*Recorder{earlier, current} {
			if err := recorder.tracer.provider.ForceFlush(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		var names, contexts []string
		for _, span := range exporter.GetSpans() {
			names = append(names, span.Name)
			contexts = append(contexts, fmt.Sprintf("00-%s-%s-%s", span.SpanContext.TraceID(), span.SpanContext.SpanID(), span.SpanContext.TraceFlags()))
		}
		if strings.Join(names, ",") != expectedNames || len(names) > 0 && slices.Index(contexts, sent) != 1 || len(names) == 0 && !strings.HasSuffix(sent, "-00") {
			t.Errorf("traceparent %q: expected spans %q with first attempt %s, actual %q %q", traceparent, expectedNames, sent, names, contexts)
		}
	}
}

func TestSpanExporterConfiguration(t *testing.T) {
	const endpoint = "OTEL_EXPORTER_OTLP_ENDPOINT"
	for _, testCase := range []struct {
		environment map[string]string
		isInvalid   bool
	}{
		{nil, false},
		{map[string]string{endpoint: "http://collector.invalid", "OTEL_TRACES_EXPORTER": "None"}, false},
		{map[string]string{endpoint: "collector.invalid:4318"}, true},
		{map[string]string{endpoint: "http://collector.invalid", "OTEL_EXPORTER_OTLP_PROTOCOL": "grpc"}, true},
	} {
		exporter, err := NewSpanExporter(func(name string) string { return testCase.environment[name] })
		if exporter != nil || (err != nil) != testCase.isInvalid {
			t.Errorf("%+v: expected no exporter, actual %v with error %v", testCase, exporter, err)
		}
	}
}

func BenchmarkRecordRequest(b *testing.B) {
	for name, options := range map[string]Options{"metrics": {}, "tracing": {SpanExporter: tracetest.NewNoopExporter()}} {
		b.Run(name, func(b *testing.B) {
			recorder, _ := newTestRecorder(b, options)
			call := newCall(100*time.Millisecond, 100)
			b.ReportAllocs()
			for b.Loop() {
				recorder.BuildTraceparent(call.ID, 1, "")
				recorder.RecordResult(call.Summary, call.TokenCount)
				recorder.RecordCall(call)
			}
		})
	}
}
