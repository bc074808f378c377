package api

import (
	"slices"
	"testing"
	"time"

	"lengthwise/internal/telemetry"
)

// BenchmarkTimeToSubmit reports the median time from the start of the handler to Backend.Submit, for a 3 KB body and no predictor.
func BenchmarkTimeToSubmit(b *testing.B) {
	for name, fields := range map[string]string{
		"chat/completions": `"messages":` + buildHistory(3000),
		"responses":        `"input":` + buildHistory(3000),
		"messages":         `"max_tokens":9,"messages":` + buildHistory(3000),
	} {
		b.Run(name, func(b *testing.B) {
			backend, listener := newFakeBackend(), listenOnLoopback(b)
			submitTimes, delays := make(chan time.Time, 1), make(chan time.Duration, 1)
			backend.onSubmit = func(stored *fakeRequest) {
				submitTimes <- time.Now()
				completeImmediately(stored)
			}
			startServer(b, listener, backend, Options{Observer: func(observation telemetry.Observation) { delays <- (<-submitTimes).Sub(observation.StartTime) }})
			var samples []time.Duration
			for b.Loop() {
				postBody(b, "http://"+listener.Addr().String()+"/v1/"+name, `{"model":"sim",`+fields+`}`)
				samples = append(samples, <-delays)
			}
			slices.Sort(samples)
			b.ReportMetric(samples[len(samples)/2].Seconds()*1e6, "p50-µs")
		})
	}
}
