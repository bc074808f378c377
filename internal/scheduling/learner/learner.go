// Package learner trains a pool's predictor on the requests in the replicated
// log and keeps its state across restarts. Every replica applies every request,
// so learning needs extra traffic only for a body that is not in the log.
package learner

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"lengthwise/internal/base/panics"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

const (
	// sampleRate bounds the requests learned from per second, and with it the CPU cost at any load.
	// A request is sampled at acceptance, before its length is known, so the sample is unbiased.
	sampleRate = 100
	// bytesPerSample is the body size that counts as one more sample. It bounds the bytes parsed and loaded per second.
	bytesPerSample = 16 << 10
	// loadTimeout bounds the wait for a body that is not in the log.
	loadTimeout = time.Second
	// maxPendingCount bounds the backlog while a restarted replica replays its log.
	maxPendingCount = 1 << 16
	// maxSampleAge discards samples whose end was skipped by a snapshot or an overflow.
	maxSampleAge = 2 * time.Hour

	trainInterval = 100 * time.Millisecond
	saveInterval  = time.Minute
)

// Options configures a Learner. All fields but LoadBody are required.
type Options struct {
	Predictor *predictor.Predictor
	FS        vfs.FS
	// StatePath names the file that holds the learned state.
	StatePath string
	// LoadBody returns a body that is not in the log. Without it, such a request is not learned from.
	LoadBody func(ctx context.Context, spec *request.Spec) ([]byte, error)
	Logger   *slog.Logger
}

// Learner feeds one predictor from a background goroutine.
type Learner struct {
	options Options
	sampler *rate.Limiter
	stop    context.CancelFunc
	worker  sync.WaitGroup
	// samples and isModified belong to the background goroutine.
	samples    map[request.ID]sample
	isModified bool

	mutex   sync.Mutex
	pending []store.Progress
}

type sample struct {
	input      predictor.Input
	acceptTime time.Time
}

// Start loads the saved state, if it is usable, and starts learning.
func Start(options Options) *Learner {
	ctx, stop := context.WithCancel(context.Background())
	learner := &Learner{options: options, sampler: rate.NewLimiter(sampleRate, sampleRate), stop: stop, samples: map[request.ID]sample{}}
	if err := learner.loadState(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("saved predictor state is unusable; learning restarts from the model", "path", options.StatePath, "error", err)
	}
	learner.worker.Go(func() { learner.run(ctx) })
	return learner
}

// Record queues progress for learning without blocking.
func (learner *Learner) Record(progress store.Progress) {
	if progress.IsAcceptance() && !learner.sampler.Allow() {
		return
	}
	learner.mutex.Lock()
	defer learner.mutex.Unlock()
	if len(learner.pending) < maxPendingCount {
		learner.pending = append(learner.pending, progress)
	}
}

// Close stops learning and saves the state.
func (learner *Learner) Close() {
	learner.stop()
	learner.worker.Wait()
}

func (learner *Learner) run(ctx context.Context) {
	saveTime := time.Now().Add(saveInterval)
	timing.RunPeriodically(ctx, trainInterval, func() {
		if learner.trainPending(ctx); !time.Now().Before(saveTime) {
			saveTime = time.Now().Add(saveInterval)
			maps.DeleteFunc(learner.samples, func(_ request.ID, sampled sample) bool { return time.Since(sampled.acceptTime) > maxSampleAge })
			learner.saveIfModified()
		}
	})
	learner.trainPending(ctx)
	learner.saveIfModified()
}

func (learner *Learner) trainPending(ctx context.Context) {
	learner.mutex.Lock()
	pending := learner.pending
	learner.pending = nil
	learner.mutex.Unlock()
	for _, progress := range pending {
		if err := panics.Catch(func() { learner.train(ctx, progress) }); err != nil {
			learner.options.Logger.Error("learning from a request panicked", "id", request.ID(progress.Summary.Id), "error", err)
		}
	}
}

// readInput returns false if the body is unavailable, or if earlier bodies have used up the sample rate.
// A body is charged after it is read, so that small requests cannot keep a large one from being sampled.
func (learner *Learner) readInput(ctx context.Context, spec *request.Spec) (predictor.Input, bool) {
	if learner.sampler.Tokens() <= -1 {
		return predictor.Input{}, false
	}
	body := spec.Body
	if spec.IsBodyChunked() && learner.options.LoadBody != nil {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		var err error
		if body, err = learner.options.LoadBody(ctx, spec); err != nil {
			return predictor.Input{}, false
		}
	}
	for cost := len(body) / bytesPerSample; cost > 0; cost -= sampleRate {
		learner.sampler.ReserveN(time.Now(), min(cost, sampleRate))
	}
	parsed, err := openai.ParseRequest(spec.Endpoint, body)
	if err != nil {
		return predictor.Input{}, false
	}
	return parsed.BuildPredictorInput(spec.Caller).Truncate(), true
}

func (learner *Learner) train(ctx context.Context, progress store.Progress) {
	summary, id := progress.Summary, request.ID(progress.Summary.Id)
	if progress.IsAcceptance() {
		if input, isAvailable := learner.readInput(ctx, summary.Spec); isAvailable {
			learner.samples[id] = sample{input: input, acceptTime: time.Now()}
		}
		return
	}
	sampled, isSampled := learner.samples[id]
	if !isSampled {
		return
	}
	learner.options.Predictor.Observe(sampled.input, predictor.Observation{
		FromTokenCount: progress.FromTokenCount,
		TokenCount:     progress.TokenCount,
		Finished:       summary.Status == request.Status_COMPLETED && summary.Result.FinishReason != "length",
	})
	learner.isModified = true
	if summary.IsFinished() {
		delete(learner.samples, id)
	}
}

func (learner *Learner) loadState() error {
	file, err := learner.options.FS.Open(learner.options.StatePath)
	if err != nil {
		return err
	}
	defer file.Close()
	state, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	return learner.options.Predictor.UnmarshalBinary(state)
}

func (learner *Learner) saveIfModified() {
	if !learner.isModified {
		return
	}
	if err := learner.saveState(); err != nil {
		learner.options.Logger.Warn("predictor state was not saved", "path", learner.options.StatePath, "error", err)
		return
	}
	learner.isModified = false
}

func (learner *Learner) saveState() error {
	state, err := learner.options.Predictor.MarshalBinary()
	if err != nil {
		return err
	}
	temporaryPath := learner.options.StatePath + ".tmp"
	file, err := learner.options.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(state)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return learner.options.FS.Rename(temporaryPath, learner.options.StatePath)
}
