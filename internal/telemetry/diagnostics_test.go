package telemetry

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/testing/testutil"
)

// newSpec is predicted to reach its limit of maxTokenCount.
func newSpec(maxTokenCount uint32) *request.Spec {
	survival := slices.Repeat([]float32{1}, predictor.ThresholdCount)
	return &request.Spec{Model: "sim", MaxTokenCount: maxTokenCount, Survival: survival}
}

func TestOnlyRefusalsForCapacityCountAsDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, _ := newTestRecorder(t, Options{})
		lowPriority := newSpec(100)
		lowPriority.LowPriority = true
		for _, call := range []Observation{
			{Model: "sim", RefusalCause: "max_slowdown", UnservedSpec: newSpec(3000)},
			{Model: "sim", RefusalCause: "max_slowdown"}, // An SDK's retry.
			{Model: "sim", RefusalCause: "no_servers", UnservedSpec: lowPriority},
			{Model: "sim", RefusalCause: "cpu", UnservedSpec: newSpec(100)},
			{RefusalCause: "too_many_connections"},
		} {
			call.Status = http.StatusTooManyRequests
			recorder.RecordCall(call)
		}
		time.Sleep(time.Second)
		activity := recorder.GetActivity()
		window := &activity["sim"].Last10Seconds
		testutil.ExpectEqual(t, "refused work", RefusedWork{[3]uint64{2: 1}, 3000}, window.RefusedWork)
		testutil.ExpectEqual(t, "refusals for max_slowdown", 2, window.Refusals["max_slowdown"])
		testutil.ExpectEqual(t, "arrivals", 1, window.Trend.ArrivalCount)
		testutil.ExpectEqual(t, "refusals without a model", 1,
			activity[NoModel].LastMinute.Refusals["too_many_connections"])
	})
}

func TestLastHourCountsUnpredictedOutputAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, _ := newTestRecorder(t, Options{})
		spec := newSpec(300)
		recorder.RecordAcceptance(spec, "")
		recorder.RecordGrowth(spec, 0, 256)
		recorder.RecordGrowth(spec, 256, 512)
		recorder.RecordGrowth(spec, 512, 1024)
		time.Sleep(59 * time.Minute)
		trend := recorder.GetActivity()["sim"].LastHour
		testutil.ExpectEqual(t, "predicted tokens", 300, trend.ArrivalTokenCount)
		testutil.ExpectEqual(t, "excess tokens", 724, trend.ExcessTokenCount)
		time.Sleep(time.Minute)
		testutil.ExpectEqual(t, "arrivals after an hour", 0, recorder.GetActivity()["sim"].LastHour.ArrivalCount)
	})
}

func TestDeliveryKeepsDelayAndSilencesWithinBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, _ := newTestRecorder(t, Options{})
		call, view := newCall(0, 0), request.View{}
		for _, delay := range []time.Duration{1400, 30, 2300, 0, 30} {
			time.Sleep(delay * time.Millisecond)
			if delay > 0 {
				view.Output = view.Output.Append(request.TextEvent, []byte("a"))
			}
			call.RecordOutput(view)
		}
		recorder.RecordCall(call)
		delivery, start := recorder.FindDelivery(call.ID), call.StartTime.UnixMicro()
		// The leader had the first token 1.5 ms after the receipt.
		testutil.ExpectEqual(t, "delay", 1398500*time.Microsecond, delivery.Delay)
		if expected := []Interval{{start + 1_430_000, start + 3_730_000}}; !slices.Equal(expected, delivery.Silences) {
			t.Errorf("expected the silences %v, actual %v", expected, delivery.Silences)
		}
		for range maxDeliveryCount {
			recorder.RecordCall(newCall(time.Second, 1))
		}
		testutil.ExpectEqual(t, "delay of the oldest request", 0, recorder.FindDelivery(call.ID).Delay)
		testutil.ExpectEqual(t, "deliveries", maxDeliveryCount, len(recorder.deliveries.deliveries))
	})
}

func TestWithheldToolCallIsNoOverhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, _ := newTestRecorder(t, Options{})
		call := newCall(6*time.Second+2*time.Millisecond, 200)
		call.Summary.FinishTime, call.Summary.Result.FinishReason = call.Summary.FirstTokenTime+6e6, "tool_calls"
		recorder.RecordCall(call)
		time.Sleep(time.Second)
		window, delivery := recorder.GetActivity()["sim"].LastMinute, recorder.FindDelivery(call.ID)
		testutil.ExpectInRange(t, "first token in ms", 1.9, 2.1, window.FirstToken[0].ComputeQuantiles().Max)
		testutil.ExpectInRange(t, "overhead in ms", 0.4, 0.6, window.Overhead.ComputeQuantiles().Max)
		if delivery.Delay != 500*time.Microsecond || !slices.Equal(delivery.Silences, []Interval{{2500, 6_002_500}}) {
			t.Errorf("expected a delay of 0.5 ms and a silence of 6 s, actual %+v", delivery)
		}
	})
}

func BenchmarkRecordOutput(b *testing.B) {
	call, output := newCall(0, 0), make(request.Output, 2)
	for index := 0; b.Loop(); index++ {
		call.RecordOutput(request.View{Output: output[:1+index%2]})
	}
}
