// Package bodystore keeps large request bodies and presentations out of the replicated log.
//
// A body is cut into content-defined chunks, named by a digest that includes
// the caller, so the turns of a conversation share their common chunks and two
// callers share none. The shard leader sends new chunks to every voter, and the
// log record, which lists the digests, is proposed once a majority has synced
// them. Each replica fetches the chunks that its state machine refers to and that
// it lacks, and erases those that nothing has used for a while. A few new chunks
// travel in the log record instead; see delta.go and journal/body-store.md.
package bodystore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

const (
	defaultMaxInlineBytes = 16 << 10
	defaultRetention      = 2 * time.Minute

	// maxPayloadBytes is the size at which a call takes no further record.
	maxPayloadBytes = 1 << 20
	// callTimeout ends a call to a peer that is connected but sends nothing.
	callTimeout = 3 * time.Second
	// loadTimeout is the time without a new chunk after which Load stops asking.
	loadTimeout   = 4 * time.Second
	retryInterval = 20 * time.Millisecond
)

var (
	// ErrLost reports that every voter has answered and none has one of a body's chunks.
	// Every other error of Load means that the body is not available yet.
	ErrLost = request.ErrLost

	errClosed    = errors.New("body store is closed")
	errRepairing = errors.New("this replica is fetching request bodies from its peers")
	// errUnreadable is a reply to transport.KindFetchChunks, which the caller recognizes by its text.
	errUnreadable   = errors.New("this replica cannot read some of its request bodies")
	errUnobtainable = errors.New("no reachable replica can read a chunk of the request body")
)

// Cluster is implemented by replication.Node.
type Cluster interface {
	GetVoters() []string
	// GetRemainingVoters returns the voters that are not being removed.
	GetRemainingVoters() []string
	IsCurrent(shard int) bool
	ReadBarrier(ctx context.Context, shard int) error
}

// Shard lists the chunk digests of the bodies that must be kept. It is implemented by store.Shard.
type Shard interface {
	// ListRecentBodies includes every live request, and reads only memory.
	ListRecentBodies() [][]byte
	VisitBodies(visit func(chunks []byte)) error
}

// Options configures a Store. Zero values select the defaults; the first four fields are required.
type Options struct {
	Directory string
	Transport *transport.Transport
	Cluster   Cluster
	Shards    []Shard
	FS        vfs.FS
	Logger    *slog.Logger
	// MaxInlineBytes is the size of the largest body that stays in the log. The default is 16 KiB.
	MaxInlineBytes int
	// MaxDeltaBytes is the size of the largest delta. The default is MaxInlineBytes.
	MaxDeltaBytes int
	// Retention is the least time that a chunk outlives its last use, for the conversation's
	// next turn. The chunk leaves the disk within three times as long. The default is 2 minutes.
	Retention time.Duration
}

// Store is one replica's body store. It is safe for concurrent use.
type Store struct {
	options  Options
	chunks   *chunkStore
	splitter *splitter
	// ctx ends with Close.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	// preparations limits chunking and compression to a quarter of the processors, so that they do not delay other work.
	preparations chan struct{}
	// senders maps a replica's name to the *batcher of its transport.KindPutChunks calls.
	senders sync.Map
	deltas  deltaQueue
	// lastMajority lists the voters that have answered the last call to a majority first.
	lastMajority atomic.Pointer[[]string]
	// isRepaired is set once the replica has had every body that it needed and could obtain.
	isRepaired atomic.Bool
	// restartCount counts the transport.KindBodyStoreRestart calls that this replica received.
	restartCount atomic.Uint64
	// unobtainableTime is the time since which every complete repair has ended in errUnobtainable, or nil.
	unobtainableTime atomic.Pointer[time.Time]
	// uploads maps each *upload whose request is not committed yet to its start time.
	uploads sync.Map
}

// Open registers handlers on options.Transport, and indexes the existing files in the background.
func Open(options Options) (*Store, error) {
	options.FS, options.Logger = cmp.Or(options.FS, vfs.Default), cmp.Or(options.Logger, slog.Default())
	options.MaxInlineBytes = cmp.Or(options.MaxInlineBytes, defaultMaxInlineBytes)
	options.MaxDeltaBytes = cmp.Or(options.MaxDeltaBytes, options.MaxInlineBytes)
	options.Retention = cmp.Or(options.Retention, defaultRetention)
	store := &Store{options: options, splitter: newSplitter(), preparations: make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))}
	store.deltas.added = make(chan struct{}, 1)
	store.ctx, store.cancel = context.WithCancelCause(context.Background())
	var err error
	directory := packfile.Directory{FS: options.FS, Path: options.Directory}
	if store.chunks, err = openChunkStore(store.ctx, directory, options.Logger); err != nil {
		return nil, err
	}
	options.Transport.HandleCall(transport.KindPutChunks,
		func(ctx context.Context, _ string, records []byte) ([]byte, error) {
			return store.chunks.storePayload(ctx, records)
		})
	options.Transport.HandleCall(transport.KindRenewChunks, store.handleRenew)
	options.Transport.HandleCall(transport.KindFetchChunks, store.handleFetch)
	options.Transport.HandleCall(transport.KindRepairChunks, store.handleRepair)
	options.Transport.HandleCall(transport.KindBodyStoreRestart, store.handleRestart)
	store.workers.Go(func() {
		store.chunks.indexFiles()
		store.runMaintenance()
	})
	return store, nil
}

// CheckReady returns an error until the replica has fetched what it lacked at its start. Taking
// the next replica down before then could leave a body on too few.
func (store *Store) CheckReady() error {
	if !store.isRepaired.Load() {
		return errRepairing
	}
	return nil
}

// GetDiskBytes returns the size of the files.
func (store *Store) GetDiskBytes() uint64 { return store.chunks.getDiskBytes() }

// GetDamageCounts returns the number of chunks that were found damaged, and the bytes that scrubs have verified.
func (store *Store) GetDamageCounts() (chunkCount, scrubbedByteCount int64) {
	return store.chunks.damagedCount.Load(), store.chunks.scrubbedByteCount.Load()
}

// Close waits for the running write. No call of Commit may be running.
func (store *Store) Close() {
	store.cancel(errClosed)
	store.workers.Wait()
	store.chunks.writes.permits <- struct{}{}
}
