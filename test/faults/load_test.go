//go:build faults && linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/workload"
)

const (
	// segmentDuration is the length of each of the consecutive runs that form the base load.
	segmentDuration = 5 * time.Second
	silenceTimeout  = 4 * keepAliveInterval
	retryTimeout    = time.Minute
	drainTimeout    = 5 * time.Minute
	historySuffix   = ".history"
)

// loadGenerator starts overlapping bench runs, each with its own seed and history file.
type loadGenerator struct {
	t             *testing.T
	cluster       *devcluster.Cluster
	corpus        *workload.Corpus
	kinds         workload.KindShares
	runs          sync.WaitGroup
	runCount      atomic.Uint64
	acceptedCount atomic.Int64
	// completedDigests maps the ID of each completed request to the digest of its text, if keepsDigests is set.
	completedDigests sync.Map
	keepsDigests     atomic.Bool
}

func newLoadGenerator(t *testing.T, cluster *devcluster.Cluster) *loadGenerator {
	generator := &loadGenerator{t: t, cluster: cluster, corpus: workload.GenerateCorpus(*seed)}
	t.Cleanup(generator.runs.Wait)
	return generator
}

// RecordHeader implements history.Recorder.
func (*loadGenerator) RecordHeader(*history.Header) error { return nil }

// RecordRequest implements history.Recorder.
func (generator *loadGenerator) RecordRequest(request *history.Request) error {
	if acceptance := request.FindAcceptance(); acceptance != nil {
		generator.acceptedCount.Add(1)
		if client := request.Clients[0]; client.Ending == history.Ending_COMPLETED && generator.keepsDigests.Load() {
			generator.completedDigests.Store(acceptance.RequestId, client.TextDigest)
		}
	}
	return nil
}

// startRun sends arrivals for duration of real time, in the background. editOptions changes the defaults.
func (generator *loadGenerator) startRun(duration time.Duration, editOptions func(*bench.Options)) {
	runNumber, urls := generator.runCount.Add(1), generator.cluster.GetURLs()
	if *frontendCount > 0 {
		urls = generator.cluster.GetFrontendURLs()
	}
	busiestIndex := int(runNumber) % len(urls)
	options := bench.Options{
		Workload: workload.Options{
			Name: workload.Steady, Seed: *seed<<32 | runNumber, Corpus: generator.corpus, Kinds: generator.kinds,
			Scale: float64(*serverCount) / workload.ReferenceServerCount, LoadFactor: *loadFactor, TimeScale: *timeScale,
			WarmUp: -1, Peak: time.Duration(float64(duration) * *timeScale), Recovery: -1,
		},
		URLs: slices.Concat(urls[busiestIndex:], urls[:busiestIndex]), APIKey: apiKey,
		KeylessShare: 0.1, DuplicateShare: 0.03, MaxDuplicateCount: 4, DisconnectShare: 0.05, StatusReadShare: 0.25,
		SilenceTimeout: silenceTimeout, RetryTimeout: retryTimeout, DrainTimeout: drainTimeout,
	}
	editOptions(&options)
	generator.runs.Go(func() {
		ctx := generator.t.Context()
		file, err := history.CreateFile(filepath.Join(generator.cluster.Directory, fmt.Sprintf("run%04d%s", runNumber, historySuffix)))
		if err == nil {
			options.Recorders = []history.Recorder{file, generator}
			_, err = bench.Run(ctx, options)
			err = errors.Join(err, file.Close())
		}
		if err != nil && ctx.Err() == nil {
			generator.t.Errorf("run %d: %v", runNumber, err)
		}
	})
}

// startBaseLoad sends the steady workload until the returned function is called.
func (generator *loadGenerator) startBaseLoad() (stopArrivals func()) {
	return generator.startSteadyLoad(func(*bench.Options) {})
}

func (generator *loadGenerator) startSteadyLoad(editOptions func(*bench.Options)) (stopArrivals func()) {
	ctx, cancel := context.WithCancel(generator.t.Context())
	generator.runs.Go(func() {
		for ticks := time.Tick(segmentDuration); ctx.Err() == nil; {
			generator.startRun(segmentDuration, editOptions)
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	})
	return cancel
}

// startReportBurst sends about as many reports as the pool has slots, within two seconds.
func (generator *loadGenerator) startReportBurst() {
	generator.startRun(2*time.Second, func(options *bench.Options) {
		options.Workload.Name, options.Workload.LoadFactor = workload.Burst, 25 / *timeScale
	})
}

// startExtraClients adds a quarter of the base load for the duration of a fault.
func (h *harness) startExtraClients(editOptions func(*bench.Options)) {
	h.load.startRun(*faultDuration, func(options *bench.Options) {
		options.Workload.LoadFactor /= 4
		editOptions(options)
	})
}

// startRetryStorm repeats every key on several replicas and kills a leader meanwhile.
func (h *harness) startRetryStorm() repairFunc {
	h.startExtraClients(func(options *bench.Options) {
		options.KeylessShare, options.DuplicateShare, options.MaxDuplicateCount = 0, 1, 32
	})
	time.Sleep(*faultDuration / 4)
	return targetGateways((*harness).selectLeader, (*harness).killGateways)(h)
}

// resumeOnLaggingReplica moves every extra client to another replica mid-stream, while one replica syncs slowly.
func (h *harness) resumeOnLaggingReplica() repairFunc {
	h.startExtraClients(func(options *bench.Options) { options.DisconnectShare, options.StatusReadShare = 1, 1 })
	return targetGateways((*harness).selectLeader, injectSyncFault(syncFault{delay: 600 * time.Millisecond}))(h)
}

func (h *harness) startBlockedClients() repairFunc {
	h.startExtraClients(func(options *bench.Options) { options.StopReadingShare = 1 })
	return func() {} // Each client resumes reading by itself, after its reply's duration.
}
