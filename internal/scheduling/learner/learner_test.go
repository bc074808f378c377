package learner

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

func startLearner(t *testing.T, fs vfs.FS) (*Learner, func() float64) {
	trained, err := predictor.New(predictor.Options{})
	if err != nil {
		t.Fatal(err)
	}
	predictLongShare := func() float64 {
		return trained.Predict(predictor.Input{Prompt: "Say yes or no.", PromptTokenCount: 8}).ComputeSurvival(256)
	}
	return Start(Options{Predictor: trained, FS: fs, StatePath: "state", Logger: slog.New(slog.DiscardHandler)}), predictLongShare
}

func TestLearnsFromRunningRepliesAndSurvivesRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		learner, predictLongShare := startLearner(t, fs)
		initial := predictLongShare()
		for range 500 {
			id := request.NewID(0, time.Now())
			summary := &request.Summary{Id: id[:], Status: request.Status_RUNNING, Spec: &request.Spec{
				Body: []byte(`{"model":"sim","messages":[{"role":"user","content":"Say yes or no."}]}`),
			}}
			learner.Record(store.Progress{Summary: summary})
			learner.Record(store.Progress{Summary: summary, TokenCount: 256})
			learner.Record(store.Progress{Summary: summary, FromTokenCount: 256, TokenCount: 512})
			time.Sleep(10 * time.Millisecond)
		}
		learner.Close()
		learned := predictLongShare()
		if initial > 0.2 || learned < 0.5 {
			t.Errorf("expected the long share to rise from under 0.2 to over 0.5, actual %.3f to %.3f", initial, learned)
		}
		restarted, predictLongShare := startLearner(t, fs)
		defer restarted.Close()
		if actual := predictLongShare(); actual != learned {
			t.Errorf("expected %.3f after a restart, actual %.3f", learned, actual)
		}
	})
}
