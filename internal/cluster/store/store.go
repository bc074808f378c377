// Package store is the replicated state machine: it applies each shard's log,
// keeps requests, tokens, results and idempotency keys, wakes subscribers and
// enforces retention.
//
// Applying an entry only changes memory, because the log already made it
// durable. A periodic checkpoint appends the changes to pack files and indexes
// them in a Pebble database, so that no compaction rewrites a token and a
// deletion can overwrite it in place. All reads reflect the locally applied
// log; callers add a read barrier where they need a linearizable answer.
package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/request"
)

const (
	// The format versions of the database and of snapshots. Format 1 has all data in the database. It is only read.
	inlineFormat = 1
	packFormat   = 2

	// flushTimeout stops a replica whose writes stall, while the log grows.
	flushTimeout = 2 * time.Minute

	// defaultCheckpointInterval is several times the duration of a short request, so most are written once, without
	// their prompt. A longer one would lengthen the replay at a start. See journal/follower-cost.md.
	defaultCheckpointInterval = 15 * time.Second
	defaultMemoryBytes        = 128 << 20
)

var errClosed = errors.New("store is closed")

// Progress reports that a request was accepted, passed 256, 512, 1024 ... tokens, or finished.
type Progress struct {
	Summary *request.Summary
	// FromTokenCount is the TokenCount of the request's previous Progress.
	FromTokenCount int
	TokenCount     int
	// FinishedCount is set for a finished request. It counts those of its shard, including this one, and
	// is the same on every replica.
	FinishedCount uint64
}

// IsAcceptance reports whether this is the request's first Progress, the only one whose spec always has the body or its chunks.
func (progress Progress) IsAcceptance() bool {
	return progress.TokenCount == 0 && !progress.Summary.IsFinished()
}

// Options configures a Store. Zero values select the defaults.
type Options struct {
	Directory  string
	FS         vfs.FS
	ShardCount int
	Logger     *slog.Logger
	// CheckpointInterval bounds the log that a restart replays and the output held in memory.
	CheckpointInterval time.Duration
	// MemoryBytes is the size of the block cache, and of the backlog that starts a checkpoint early.
	// A memtable is at most a quarter of it.
	MemoryBytes int64
	// ListCopies supplies the data of damaged records. It is not called before EnableWrites.
	ListCopies CopySource
	// FetchDamagedParts returns the parts of a finished request that every other voter reports as damaged. It may be nil.
	FetchDamagedParts func(ctx context.Context, id request.ID) RequestParts
	// LoadPresentation reads Spec.PresentationChunks from the body store. It is required if a spec has them.
	LoadPresentation func(ctx context.Context, spec *request.Spec) ([]byte, error)
	// OnApply receives the term and sequence number of each applied proposal. It must not block.
	OnApply func(shard int, term, sequence uint64)
	// OnProgress is called during Apply. It must neither block nor call the store.
	OnProgress func(Progress)
	// OnRestore receives the live requests of a snapshot, before any reader sees it. The entries that the snapshot
	// replaces cause no OnProgress. It may be nil, and must neither block nor call the store.
	OnRestore func(live []request.View)
}

// Store holds the state of every shard of one replica.
type Store struct {
	options  Options
	database *pebble.DB
	shards   []*Shard
	backlog  backlog
	codec    outputCodec
	loader   loader
	damage   damageList
	load     liveLoad
	// indexDamage is cancelled, with the cause, when Pebble finds a damaged block.
	indexDamage       context.Context
	reportIndexDamage context.CancelCauseFunc
	// failure is cancelled, with the cause, by the first unrecoverable error or by Close.
	failure context.Context
	fail    context.CancelCauseFunc
	// closeMutex is read-locked during each database read, which Pebble forbids after Close.
	closeMutex sync.RWMutex
	workers    sync.WaitGroup
}

// Open is OpenReadOnly followed by EnableWrites.
func Open(options Options) (*Store, error) {
	store, err := OpenReadOnly(options)
	if err != nil {
		return nil, err
	}
	if err := store.EnableWrites(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// OpenReadOnly loads the last checkpoint of every shard, and leaves the stored data unchanged. It wraps
// database.ErrCorrupt if the files are damaged. Pebble takes a damaged MANIFEST for an older state,
// so the caller must compare the shards' durable indexes with the log before it calls EnableWrites.
func OpenReadOnly(options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	if options.ListCopies == nil {
		options.ListCopies = func(context.Context, int, request.ID) iter.Seq[*Segment] { return slices.Values([]*Segment{}) }
	}
	if options.OnApply == nil {
		options.OnApply = func(int, uint64, uint64) {}
	}
	if options.OnProgress == nil {
		options.OnProgress = func(Progress) {}
	}
	store := &Store{options: options}
	store.backlog.initialize(options.MemoryBytes)
	store.loader.initialize()
	store.damage.initialize(options.Logger)
	store.codec = newOutputCodec()
	store.failure, store.fail = context.WithCancelCause(context.Background())
	store.indexDamage, store.reportIndexDamage = context.WithCancelCause(context.Background())
	names, err := options.FS.List(options.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list state directory %s: %w", options.Directory, err)
	}
	databaseOptions := buildDatabaseOptions(options)
	databaseOptions.ReadOnly = slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, database.TableSuffix) || strings.HasPrefix(name, "marker.manifest.")
	})
	if !databaseOptions.ReadOnly {
		databaseOptions.FS = vfs.NewMem() // The state is empty, and Pebble creates no database in read-only mode.
	}
	if err := store.openDatabase(databaseOptions); err != nil {
		return nil, err
	}
	if err := store.loadShards(); err != nil {
		err = fmt.Errorf("load state from %s: %w", options.Directory, err)
		return nil, errors.Join(err, store.GetIndexDamage(), store.database.Close())
	}
	return store, nil
}

// EnableWrites removes the data to which the last checkpoint does not refer, and starts the background work.
// No other call of the store may run concurrently. After an error the store can only be closed.
func (store *Store) EnableWrites() error {
	err := store.database.Close()
	if store.database = nil; err != nil {
		return err
	}
	databaseOptions := buildDatabaseOptions(store.options)
	database.MonitorFlushes(databaseOptions, func(err error) {
		store.fail(fmt.Errorf("flush state database in %s: %w", store.options.Directory, err))
	})
	if err := store.openDatabase(databaseOptions); err != nil {
		return err
	}
	writer := newWriteBatch(store.database)
	writer.setBytes(versionKey, []byte{packFormat})
	for _, shard := range store.shards {
		// These generations are left from an interrupted restore.
		lower, upper := shard.space.buildBounds()
		if shard.space.generation > 0 {
			writer.deleteRange(shard.space.withGeneration(0).buildPrefix(), lower)
		}
		writer.deleteRange(upper, shard.space.withGeneration(math.MaxUint32).buildPrefix())
		writer.recordError(errors.Join(
			shard.packs.results.removeTail(), shard.packs.prompts.removeTail(), store.removeOtherPacks(shard.space)))
	}
	if err := writer.commit(); err != nil {
		return fmt.Errorf("recover state in %s: %w", store.options.Directory, err)
	}
	store.workers.Go(store.runCheckpoints)
	store.workers.Go(store.runRepairs)
	store.workers.Go(store.runScrubs)
	return nil
}

func (store *Store) openDatabase(options *pebble.Options) (err error) {
	store.database, err = database.Open(store.options.Directory, options, store.options.Logger, store.reportIndexDamage)
	return err
}

func buildDatabaseOptions(options Options) *pebble.Options {
	memoryBytes := options.MemoryBytes
	databaseOptions := &pebble.Options{
		FS: options.FS,
		// The replicated log is the write-ahead log.
		DisableWAL:                  true,
		CacheSize:                   memoryBytes,
		MemTableSize:                uint64(memoryBytes / 4),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, 2 },
	}
	// Nearly every key lookup is for a new key, which a Bloom filter answers without I/O.
	databaseOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Values are rarely read again, so cheaper flushes and compactions matter most (journal/state-store.md).
	databaseOptions.Levels[0].BlockSize = 32 << 10
	databaseOptions.L0CompactionThreshold = 24
	// The default scheduler differs only by polling ten times a second. Each flush and each finished compaction starts the next one.
	databaseOptions.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	return databaseOptions
}

func (store *Store) loadShards() error {
	if _, err := readValue(store.database, versionKey, checkFormat); err != nil {
		return err
	}
	for index := range store.options.ShardCount {
		if err := store.loadShard(index); err != nil {
			return err
		}
	}
	return nil
}

// checkFormat takes the format version of the database or of a snapshot.
func checkFormat(encoded []byte) error {
	if len(encoded) != 1 || encoded[0] < inlineFormat || encoded[0] > packFormat {
		return fmt.Errorf("state format version is %v, expected %d to %d: upgrade this replica",
			encoded, inlineFormat, packFormat)
	}
	return nil
}

func (store *Store) loadShard(index int) error {
	space := keyspace{shard: index}
	_, err := readValue(store.database, buildGenerationKey(index), func(value []byte) error {
		space.generation = binary.BigEndian.Uint32(value)
		return nil
	})
	if err != nil {
		return err
	}
	packs, err := store.loadPacks(space)
	if err != nil {
		return err
	}
	shard := &Shard{store: store, index: index, writePermit: make(chan struct{}, 1)}
	shard.shardState, err = loadShardState(store.database, space, packs)
	shard.publishLoadedState()
	store.shards = append(store.shards, shard)
	return err
}

// GetShards returns the shards by index. The caller must not modify the slice.
func (store *Store) GetShards() []*Shard { return store.shards }

// GetDiskBytes returns the size of the database and the pack files.
func (store *Store) GetDiskBytes() (byteCount uint64) {
	_ = store.guardRead(func() error { // A closed store reports 0.
		byteCount = store.database.Metrics().DiskSpaceUsage()
		return nil
	})
	for _, shard := range store.shards {
		byteCount += uint64(shard.getReader().packs.byteCount.Load())
	}
	return byteCount
}

// Failed is closed after an unrecoverable error, which Err then returns, or after Close.
func (store *Store) Failed() <-chan struct{} { return store.failure.Done() }

// Err returns the reason why Failed is closed, or nil.
func (store *Store) Err() error { return context.Cause(store.failure) }

// IndexDamaged is closed once the database has a damaged block. The reads that need it fail, and a checkpoint
// that needs it stops the store. Only a new copy of the whole state repairs that.
func (store *Store) IndexDamaged() <-chan struct{} { return store.indexDamage.Done() }

// GetIndexDamage returns an error that wraps database.ErrCorrupt if IndexDamaged is closed, and otherwise nil.
func (store *Store) GetIndexDamage() error { return context.Cause(store.indexDamage) }

func (store *Store) guardRead(read func() error) error {
	if !store.closeMutex.TryRLock() {
		return errClosed
	}
	defer store.closeMutex.RUnlock()
	if err := store.Err(); err != nil {
		return err
	}
	return read()
}

// flush blocks until every committed batch is durable.
func (store *Store) flush() error {
	flushed, err := store.database.AsyncFlush()
	if err != nil {
		return fmt.Errorf("flush state database: %w", err)
	}
	select {
	case <-flushed:
		return nil
	case <-time.After(flushTimeout):
		return fmt.Errorf("flush state database in %s: not complete after %s", store.options.Directory, flushTimeout)
	case <-store.Failed():
		return store.Err()
	}
}

// Close closes the database without a final checkpoint: the next start replays
// the log, as it does after a crash. Replication must have stopped.
func (store *Store) Close() error {
	store.fail(errClosed)
	store.workers.Wait()
	store.closeMutex.Lock()
	defer store.closeMutex.Unlock()
	if store.database == nil { // EnableWrites has failed.
		return nil
	}
	return store.database.Close()
}
