package learner

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/testing/testutil"
)

const samplePrompt = "Say yes or no."

func buildBody(historyBytes int) []byte {
	return []byte(`{"model":"sim","messages":[{"role":"user","content":"` + strings.Repeat("a", historyBytes) +
		`"},{"role":"user","content":"` + samplePrompt + `"}]}`)
}

func recordLongReply(learner *Learner, spec *request.Spec) {
	id := request.NewID(0, time.Now())
	summary := &request.Summary{Id: id[:], Status: request.Status_RUNNING, Spec: spec}
	learner.Record(store.Progress{Summary: summary})
	learner.Record(store.Progress{Summary: summary, TokenCount: 256})
}

func TestBodiesOutsideTheLogAreLoadedAtBoundedRate(t *testing.T) {
	const duration, maxByteRate = 20, sampleRate * bytesPerSample
	testCases := []struct {
		name                       string
		bodyBytes                  int
		hasNoLoader                bool
		loadError                  error
		minLoadCount, maxLoadCount float64
		isLearned                  bool
	}{
		{name: "small", minLoadCount: duration * sampleRate, maxLoadCount: (duration + 1) * sampleRate, isLearned: true},
		{name: "100 KB", bodyBytes: 100_000, minLoadCount: 100, maxLoadCount: (duration + 2) * maxByteRate / 100_000, isLearned: true},
		{name: "larger than one second's bytes", bodyBytes: 12 << 20, minLoadCount: 2, maxLoadCount: 4},
		{name: "load fails", loadError: errors.New("lost"), minLoadCount: 1, maxLoadCount: (duration + 1) * sampleRate},
		{name: "no loader", hasNoLoader: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				trained, err := predictor.New(predictor.Options{})
				if err != nil {
					t.Fatal(err)
				}
				options := Options{Predictor: trained, FS: vfs.NewMem(), StatePath: "state", Logger: slog.New(slog.DiscardHandler)}
				body, loadCount := buildBody(testCase.bodyBytes), 0.0
				if !testCase.hasNoLoader {
					options.LoadBody = func(context.Context, *request.Spec) ([]byte, error) {
						loadCount++
						return body, testCase.loadError
					}
				}
				learner := Start(options)
				for range duration * 1000 {
					recordLongReply(learner, &request.Spec{BodyChunks: []byte("digest")})
					time.Sleep(time.Millisecond)
				}
				learner.Close()
				testutil.ExpectInRange(t, "load count", testCase.minLoadCount, testCase.maxLoadCount, loadCount)
				longShare := trained.Predict(predictor.Input{Prompt: samplePrompt}).ComputeSurvival(256)
				testutil.ExpectEqual(t, "long share is over 0.5", testCase.isLearned, longShare > 0.5)
			})
		})
	}
}

// BenchmarkSample measures the learner's work for one sampled request of 4 KB.
func BenchmarkSample(b *testing.B) {
	trained, err := predictor.New(predictor.Options{})
	if err != nil {
		b.Fatal(err)
	}
	learner := Start(Options{Predictor: trained, FS: vfs.NewMem(), StatePath: "state", Logger: slog.New(slog.DiscardHandler)})
	learner.Close()
	summary := &request.Summary{Id: make([]byte, len(request.ID{})), Spec: &request.Spec{
		Body: []byte(`{"model":"sim","messages":[{"role":"user","content":"` + strings.Repeat("Some more words. ", 240) + `"}]}`),
	}}
	for b.Loop() {
		learner.train(b.Context(), store.Progress{Summary: summary})
		learner.train(b.Context(), store.Progress{Summary: summary, TokenCount: 256})
	}
}
