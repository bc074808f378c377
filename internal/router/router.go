// Package router serves the client operations of one replica. It sends each write to the executor that leads its shard,
// reads from the local store, and tells the leaders which requests have readers. Package remote shares its Submitter.
package router

import (
	"context"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// staleCheckInterval bounds the time that a stream outlives its replica's contact with the shard.
const staleCheckInterval = 100 * time.Millisecond

// Options configures a Router. All fields are required.
type Options struct {
	Node      *replication.Node
	Store     *store.Store
	Bodies    *bodystore.Store
	Transport *transport.Transport
	Executor  *executor.Service
	// GetPartition returns the number of the replica's partition, or false if it must not serve.
	GetPartition func() (uint8, bool)
	// PredictLength replaces a submission's PredictorInput, if it has one, by its Survival.
	PredictLength func(spec *request.Spec)
	// AbandonAfter is executor.Options.AbandonAfter.
	AbandonAfter time.Duration
	// MaxObjectBytes is the size of the stored objects from which uploads are refused.
	MaxObjectBytes int64
}

// Router implements api.Backend for the replica's own partition, except for CheckReady.
type Router struct {
	Submitter
	options    Options
	name       string
	startTime  time.Time
	shards     []*store.Shard
	readers    readerSet
	retries    retryState
	keyBatcher KeyBatcher
	// bulkPermits maps a peer to the *semaphore.Weighted of the large submissions that are forwarded to it.
	bulkPermits sync.Map
	ctx         context.Context
	stop        context.CancelFunc
	workers     sync.WaitGroup
}

// New registers the router's handlers on options.Transport and starts its periodic work.
func New(options Options) *Router {
	ctx, stop := context.WithCancel(context.Background())
	router := &Router{
		options: options, name: options.Transport.GetName(), startTime: time.Now(), shards: options.Store.GetShards(),
		readers: readerSet{counts: map[request.ID]int{}, polled: map[request.ID]struct{}{}},
		ctx:     ctx, stop: stop,
	}
	router.Submitter = NewSubmitter(router)
	router.keyBatcher = KeyBatcher{Context: ctx, Go: router.workers.Go, RunRound: router.runKeyRound}
	router.startRetryTracking(ctx)
	router.workers.Go(func() { timing.RunPeriodically(ctx, options.Executor.GetReportInterval(), router.reportReaders) })
	router.workers.Go(func() { timing.RunPeriodically(ctx, staleCheckInterval, router.abortStaleStreams) })
	return router
}

// abortStaleStreams wakes the subscriptions of shards that this replica no longer follows, whose Read then fails.
func (router *Router) abortStaleStreams() {
	for index, shard := range router.shards {
		if !router.options.Node.IsCurrent(index) {
			shard.WakeSubscribers()
		}
	}
}

// Close waits for the router's goroutines.
func (router *Router) Close() {
	router.stop()
	router.workers.Wait()
}
