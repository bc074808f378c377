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

func TestLastHourExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, _ := newTestRecorder(t, Options{})
		recorder.RecordAcceptance(newSpec(300), "")
		time.Sleep(59 * time.Minute)
		testutil.ExpectEqual(t, "predicted tokens", 300, recorder.GetActivity()["sim"].LastHour.ArrivalTokenCount)
		time.Sleep(time.Minute)
		testutil.ExpectEqual(t, "arrivals after an hour", 0, recorder.GetActivity()["sim"].LastHour.ArrivalCount)
	})
}

func TestLoadHistoryCorrectsPredictionsAndCountsEachRequestOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, _ := newTestRecorder(t, Options{})
		accept := func() *request.Summary {
			summary := &request.Summary{Spec: newSpec(300), AcceptTime: time.Now().UnixMicro()}
			recorder.RecordLoad(summary, 0, 0)
			return summary
		}
		expectSamples := func(expected ...LoadSample) {
			t.Helper()
			var partition Activity // Its second replica has refused nothing.
			partition.MergeActivity(recorder.GetActivity()["sim"])
			partition.MergeActivity(&Activity{AcceptedLoad: recorder.GetActivity()["sim"].AcceptedLoad})
			partition.CountAcceptedLoad()
			if actual := partition.Load.ListSamples(time.Now()); !slices.Equal(expected, actual) {
				t.Errorf("expected the samples %v, actual %v", expected, actual)
			}
		}
		accept()
		time.Sleep(10 * time.Second)
		long, short := accept(), accept()
		recorder.RecordCall(Observation{Model: "sim", RefusalCause: "max_wait", UnservedSpec: newSpec(50)})
		time.Sleep(10 * time.Second)
		expectSamples(LoadSample{3, 650})
		recorder.RecordLoad(long, 0, 1024)
		short.Status = request.Status_COMPLETED
		recorder.RecordLoad(short, 0, 20)
		time.Sleep(10 * time.Second)
		expectSamples(LoadSample{}, LoadSample{3, 1536 + 20 + 50})
		time.Sleep(10 * time.Minute)
		expectSamples()
	})
}

func TestDeliveryKeepsDelayWithinBound(t *testing.T) {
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
		delivery := recorder.FindDelivery(call.ID)
		// The leader had the first token 1.5 ms after the receipt.
		testutil.ExpectEqual(t, "delay", 1398500*time.Microsecond, delivery.Delay)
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
		testutil.ExpectEqual(t, "delivery", Delivery{}, delivery)
	})
}

func TestGenerationIsMeasuredInFirstAttempt(t *testing.T) {
	summary := &request.Summary{Spec: &request.Spec{}, AttemptCount: 2, FirstTokenTime: 100_000, Attempts: []*request.Attempt{
		{StopTime: 7_600_000, StopReason: request.StopReason_PREEMPTED},
		{StartTime: 20_000_000, StopTime: 22_000_000, PrefixTokenCount: 251},
	}}
	prefill, tokenInterval, _ := measureGeneration(summary, 300)
	testutil.ExpectEqual(t, "prefill", 100*time.Millisecond, prefill)
	testutil.ExpectEqual(t, "time per token", 30*time.Millisecond, tokenInterval)
	summary.Attempts[0].StopReason = request.StopReason_SERVER_FAILED
	_, _, isKnown := measureGeneration(summary, 300)
	testutil.ExpectEqual(t, "sample of a failed attempt", false, isKnown)
}

func TestReplyThatOutlastsShortOnesCountsAsLong(t *testing.T) {
	spec := newSpec(0) // One reply in 20 has 4,096 to 6,144 tokens, and the others 96 to 128.
	for index, threshold := range predictor.Thresholds {
		if threshold >= 6144 {
			spec.Survival[index] = 0
		} else if threshold >= 128 {
			spec.Survival[index] = 0.05
		}
	}
	testutil.ExpectInRange(t, "mean at the arrival", 362, 363, computeMeanLength(spec))
	testutil.ExpectInRange(t, "mean after 256 tokens", 5119, 5121, computeMeanLengthBeyond(spec, 256))
	testutil.ExpectEqual(t, "mean past the prediction", 8192, computeMeanLengthBeyond(spec, 8192))
}
