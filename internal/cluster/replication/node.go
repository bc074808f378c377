package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/reconfiguration"
	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/syncmarker"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/cluster/wal"
)

// Node is one replica's part of all shards. Its methods are safe for concurrent use.
type Node struct {
	options     Options
	configured  *schema.Membership
	id          uint64
	incarnation uint64
	openTime    time.Time
	// supportedVersion is the highest cluster version of this build.
	supportedVersion uint64
	shards           []*shard
	disk             *wal.Log
	writer           recordWriter
	observer         LeadershipObserver

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  func() error
	failures   chan error

	events           *queue[event]
	writes           *queue[logWrite]
	loads            *queue[messageLoad]
	deletions        *queue[uint64]
	deferredAppliers deferredAppliers
	snapshotSlots    *semaphore.Weighted

	ineligible, isImpaired, isDraining atomic.Bool
	isFlushScheduled                   atomic.Bool
	clientLoad                         atomic.Uint64
	clusterID                          atomic.Uint64
	clusterVersion                     atomic.Uint64
	members                            atomic.Pointer[schema.Membership]
	diskMonitor                        diskMonitor
	counters                           counters
	publishedIdentity                  atomic.Pointer[schema.Identity]
	addresses                          *reconfiguration.AddressBook
	// newestMembership has the highest revision that this run has seen in shard 0 or in a report.
	newestMembership atomic.Pointer[schema.Membership]
	// waitReason is nil unless the replica waits for a founding or for the evidence of a recovery.
	waitReason atomic.Pointer[waitReason]
	// hasFoundedSecondCluster is true once another cluster has reported this replica as its member.
	hasFoundedSecondCluster atomic.Bool

	// The remaining fields belong to the event loop.
	loopMutex      sync.Mutex
	now            time.Duration
	timer          *time.Timer
	timerDeadline  time.Duration
	tickTime       time.Duration
	heartbeatTime  time.Duration
	flush          flushState
	round          roundState
	identity       *schema.Identity // nil until the cluster is founded or joined
	flags          uint64
	peers          map[uint64]*peer
	peerAddresses  map[string]string
	pendingPeers   []*peer
	batchBuffer    []byte
	pendingShards  []*shard
	pendingWrite   logWrite
	lastSequence   uint64
	syncedSequence uint64
	retention      retention
	placement      placementState
	recovery       *recovery.Machine
	restart        restartState
	force          forceState
	founding       foundingState
	waitLogTime    time.Duration
	// shortageEndTime is shortageHoldTime after this replica was last short of CPU time.
	shortageEndTime time.Duration
}

// Open reads the log and registers the node's handlers on the transport. It
// wraps ErrCorrupt or ErrIncompatible if the directory cannot be used.
func Open(options Options) (*Node, error) {
	options = applyDefaults(options)
	if err := validateOptions(options); err != nil {
		return nil, fmt.Errorf("open replication: %w", err)
	}
	disk, replay, err := openLog(options)
	if err != nil {
		return nil, fmt.Errorf("read log in directory %q: %w", options.Directory, err)
	}
	marker, err := options.SyncMarker.Load()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read sync marker: %w", err), disk.Close())
	}
	n := newNode(options, disk, replay, marker)
	n.registerHandlers()
	return n, nil
}

func applyDefaults(options Options) Options {
	options.ShardCount = cmp.Or(options.ShardCount, len(options.StateMachines))
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.LogRetention = cmp.Or(options.LogRetention, 5*time.Minute)
	options.LogRetentionBytes = cmp.Or(options.LogRetentionBytes, 1<<30)
	options.ForceMembers = slices.Compact(slices.Sorted(slices.Values(options.ForceMembers)))
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.SyncMarker == nil {
		options.SyncMarker = &syncmarker.Memory{}
	}
	return options
}

func validateOptions(options Options) error {
	if options.ShardCount < 1 || options.ShardCount != len(options.StateMachines) {
		return fmt.Errorf("ShardCount=%d with %d state machines, expected equal and positive counts",
			options.ShardCount, len(options.StateMachines))
	}
	names := make(map[string]bool)
	for _, member := range options.Members {
		if member.Name == "" || names[member.Name] {
			return fmt.Errorf("member name %q is empty or duplicated", member.Name)
		}
		names[member.Name] = true
	}
	for _, name := range append([]string{options.Name}, options.ForceMembers...) {
		if !names[name] {
			return fmt.Errorf("replica %q is not among the configured members", name)
		}
	}
	return nil
}

func newNode(options Options, disk *wal.Log, replay *logReplay, marker recovery.Marker) *Node {
	n := &Node{
		options: options, id: computeRaftID(options.Name), incarnation: generateID(), openTime: time.Now(), disk: disk, writer: disk,
		supportedVersion: uint64(options.Transport.GetSupportedVersion()),
		failures:         make(chan error, 1), snapshotSlots: semaphore.NewWeighted(maxConcurrentSnapshots),
		events: newQueue[event](), writes: newQueue[logWrite](), loads: newQueue[messageLoad](), deletions: newQueue[uint64](),
		configured: buildMembership(options.Members), peers: make(map[uint64]*peer),
		lastSequence: replay.lastSequence, syncedSequence: replay.lastSequence, retention: replay.retention,
	}
	n.deferredAppliers = deferredAppliers{queue: make(chan *applier, options.ShardCount), signal: make(chan struct{}, 1)}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.timer = time.AfterFunc(never, n.handleTimer)
	n.closeOnce = sync.OnceValue(func() error {
		n.cancel()
		n.loopMutex.Lock() // No iteration starts after the cancellation.
		n.timer.Stop()
		n.loopMutex.Unlock()
		n.goroutines.Wait()
		for _, s := range n.shards {
			s.applier.endLeadership()
		}
		return errors.Join(n.writeRestartToken(), n.disk.Close())
	})
	for number, stateMachine := range options.StateMachines {
		n.shards = append(n.shards, newShard(n, number, replay.getLog(uint64(number)), stateMachine))
	}
	n.recovery = recovery.New(n.buildRecoveryOptions(replay, marker))
	n.restart.writtenSequence = replay.lastSequence
	n.addresses = reconfiguration.NewAddressBook(n.configured)
	n.initializePlacement()
	n.raiseClusterVersion(max(replay.clusterVersion, transport.MinVersion))
	if replay.replica != nil {
		n.restoreIdentity(replay.replica)
		if replay.clusterVersion < transport.MinVersion {
			n.queueReplicaRecord() // It precedes every entry of this release, so an earlier release refuses the log.
		}
	}
	n.updatePeers()
	return n
}

// generateID returns a random number other than 0.
func generateID() uint64 { return rand.Uint64() | 1 }

func (n *Node) registerHandlers() {
	for _, kind := range []transport.Kind{
		transport.KindRaftBatch, transport.KindRecoveryPoll, transport.KindRecoveryReport,
		transport.KindMembershipChange, transport.KindRestartNotice,
	} {
		n.options.Transport.HandleMessage(kind, func(from string, payload []byte) {
			n.runInline(event{from: from, kind: kind, payload: payload})
		})
	}
	n.options.Transport.HandleStream(transport.KindSnapshot, n.handleSnapshotStream)
	n.options.Transport.WatchPeers(func(name string, state transport.PeerState) {
		n.postFunction(func() { n.handlePeerState(n.getPeer(name), state) })
	})
}

// Start starts the node's goroutines. Call it once, before Transport.Start and Close.
func (n *Node) Start(observer LeadershipObserver) {
	n.observer = observer
	n.goroutines.Go(n.runPostedEvents)
	wakeup.Send(n.events.signal) // The first iteration starts the timer.
	n.goroutines.Go(func() { n.writes.consumeUntilDone(n.ctx, n.commitWrites) })
	n.goroutines.Go(func() { n.loads.consumeUntilDone(n.ctx, n.loadMessages) })
	n.goroutines.Go(func() { n.deletions.consumeUntilDone(n.ctx, n.deleteRecords) })
	for _, s := range n.shards {
		n.goroutines.Go(s.applier.runUrgentTasks)
		n.goroutines.Go(n.runDeferredAppliers)
	}
}

// Close stops all goroutines and closes the log. It transfers no leadership and
// leaves the transport open.
func (n *Node) Close() error { return n.closeOnce() }

// Failed delivers the disk or state machine error that stopped the node.
func (n *Node) Failed() <-chan error { return n.failures }

func (n *Node) reportFailure(err error) {
	if n.ctx.Err() != nil {
		return
	}
	n.cancel()
	select {
	case n.failures <- err:
	default:
	}
}

// GetLeader returns the shard's leader, or "" if it is unknown, and the term.
func (n *Node) GetLeader(shard int) (name string, term uint64) {
	leader := n.shards[shard].published.leader.Load()
	return leader.name, leader.term
}

// IsCurrent reports whether this replica's copy of the shard follows the
// leader. It is false until the replica has caught up after a start, and while
// it is cut off, lags by seconds or installs a snapshot. It stays true through
// an ordinary election.
func (n *Node) IsCurrent(shard int) bool {
	return n.shards[shard].published.current.Load() && n.ctx.Err() == nil && !n.hasFoundedSecondCluster.Load()
}
