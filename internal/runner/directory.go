package runner

import (
	"context"
	"hash/maphash"
	"maps"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/request"
)

const sidecarPrefix = httpstream.SidecarScheme + "://"

// IsSidecar reports whether server, a normalized URL, names a sidecar.
func IsSidecar(server string) bool { return strings.HasPrefix(server, sidecarPrefix) }

func (target *Target) getID() request.ID { return request.ID(target.Id) }

// DirectoryOptions configures a Directory. Descriptors, IsAttemptOpen, FindReleaseTerm, ReceiveNotice and EndNotice
// may be nil.
type DirectoryOptions struct {
	// Name is this replica's name.
	Name string
	// GetPool returns nil for an unknown model. A model that it has returned never becomes unknown.
	GetPool      func(model string) *engine.Pool
	GetClusterID func() string
	// FindProfile returns the profile of a pool's server, or the zero Profile.
	FindProfile func(model, server string) profile.Profile
	// Descriptors is charged one descriptor per local attempt and one per connection to a sidecar.
	Descriptors *descriptor.Budget
	// DialSidecar and DialReplica return an authenticated connection whose other end is passed to Runner.Serve.
	DialSidecar func(ctx context.Context, address string) (net.Conn, error)
	DialReplica func(ctx context.Context, name string) (net.Conn, error)
	// IsConnected reports whether another replica answers.
	IsConnected func(name string) bool
	// IsAttemptOpen is Options.IsAttemptOpen of this replica's runner.
	IsAttemptOpen func(id request.ID, attemptNumber uint32) bool
	// FindReleaseTerm returns the term in which to release an attempt, or false if a leader may still attach to it.
	FindReleaseTerm func(detached *DetachedAttempt) (term uint64, isClosed bool)
	// ReceiveNotice learns that the sidecar at server is shutting down. It must not block.
	ReceiveNotice func(server string) NoticeAnswer
	// EndNotice learns that another process has replaced that sidecar. It must not block.
	EndNotice func(server string)
	// IsIsolated reports whether this replica is cut off from the servers.
	IsIsolated func() bool
	// ComputeBatchInterval returns the time for which runners may hold output, given the number of attempts that
	// this replica follows or runs.
	ComputeBatchInterval func(attemptCount int) time.Duration
}

// Directory leads a replica's shard leaders to the runner of each attempt. It is safe for concurrent use.
// Its methods do not block, and never call Observer.OnUpdate themselves.
type Directory struct {
	options       DirectoryOptions
	local         *Runner
	ctx           context.Context
	stop          context.CancelFunc
	goroutines    sync.WaitGroup
	batchInterval atomic.Int64
	// linkSeed and connectionCount outlive the links, so that a new link supersedes a closed one of the same name.
	linkSeed        maphash.Seed
	connectionCount atomic.Uint64
	// hasSilentConnection is set from a link's timeout until the next probe. Only Run uses probeDelayTickCount.
	hasSilentConnection atomic.Bool
	probeDelayTickCount int

	mutex sync.Mutex
	// links is keyed by a sidecar's URL or a replica's name.
	links map[string]*link
	// slotCounts maps the URL of each sidecar to its slots by model.
	slotCounts map[string]map[string]int
}

// NewDirectory starts the replica's own runner. The caller must call Run, and finally Close.
func NewDirectory(options DirectoryOptions) *Directory {
	directory := &Directory{
		options: options, local: New(Options{Descriptors: options.Descriptors, IsAttemptOpen: options.IsAttemptOpen}),
		links: map[string]*link{}, slotCounts: map[string]map[string]int{}, linkSeed: maphash.MakeSeed(),
	}
	directory.ctx, directory.stop = context.WithCancel(context.Background())
	return directory
}

// GetLocalRunner returns the runner of the replica's plain servers.
func (directory *Directory) GetLocalRunner() *Runner { return directory.local }

// SetSlotCount sets the slots that a pool has on server, and 0 takes the server out of the pool. The directory keeps a
// connection to each sidecar with slots, so that neither a first Start nor a new leader waits for a handshake.
func (directory *Directory) SetSlotCount(model, server string, slotCount int) {
	if !IsSidecar(server) {
		return
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	counts := directory.slotCounts[server]
	if slotCount == 0 {
		if delete(counts, model); len(counts) == 0 {
			delete(directory.slotCounts, server)
			if unlisted := directory.links[server]; unlisted != nil {
				unlisted.isListed.Store(false)
			}
		}
		return
	}
	if counts == nil {
		counts = map[string]int{}
	}
	counts[model], directory.slotCounts[server] = slotCount, counts
	directory.ensureLinkLocked(server, true).isListed.Store(true)
}

// getSlotCount returns the server's slots in all pools, or 0 if the target's pool does not list it.
func (directory *Directory) getSlotCount(target *Target) int {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if directory.slotCounts[target.Server][target.Model] == 0 {
		return 0
	}
	totalCount := 0
	for _, count := range directory.slotCounts[target.Server] {
		totalCount += count
	}
	return totalCount
}

func (directory *Directory) ensureLinkLocked(name string, isSidecar bool) *link {
	if found := directory.links[name]; found != nil {
		return found
	}
	created := &link{
		directory: directory, name: name, isSidecar: isSidecar,
		redial: make(chan struct{}, 1), streams: map[uint64]*remoteStream{},
	}
	created.ctx, created.cancel = context.WithCancel(directory.ctx)
	directory.links[name] = created
	if directory.ctx.Err() == nil {
		directory.goroutines.Go(func() {
			if descriptors := directory.options.Descriptors; descriptors != nil && isSidecar {
				if descriptors.Acquire(created.ctx) != nil {
					return
				}
				defer descriptors.Release()
			}
			created.maintainConnection()
		})
	}
	return created
}

func (directory *Directory) dialRunner(ctx context.Context, dialed *link) (net.Conn, error) {
	if dialed.isSidecar {
		return directory.options.DialSidecar(ctx, strings.TrimPrefix(dialed.name, sidecarPrefix))
	}
	return directory.options.DialReplica(ctx, dialed.name)
}

func (directory *Directory) newHello(linkName string) *Hello {
	return &Hello{LinkId: maphash.String(directory.linkSeed, linkName), ConnectionNumber: directory.connectionCount.Add(1)}
}

func (directory *Directory) openStream(name string, stream *remoteStream, byteOffset uint64) Handle {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	directory.ensureLinkLocked(name, IsSidecar(name)).addStream(stream, byteOffset)
	return stream
}

// Start runs an attempt on its server's sidecar, or else on this replica's runner. start must not change afterwards.
func (directory *Directory) Start(start *Start, observer Observer) Handle {
	target := start.Target
	pool := directory.options.GetPool(target.Model)
	if IsSidecar(target.Server) && pool != nil {
		start = start.restrictForSidecar()
		stream := &remoteStream{target: target, observer: observer, start: start, isStartedHere: true}
		return directory.openStream(target.Server, stream, uint64(len(start.Output)))
	}
	follower := directory.newLocalFollower(observer)
	directory.local.startAttempt(job{start: start, pool: pool}, follower)
	return follower
}

func (directory *Directory) newLocalFollower(observer Observer) *follower {
	observer.batchInterval = &directory.batchInterval
	return &follower{observer: observer}
}

// Attach follows an attempt that an earlier leader has started.
func (directory *Directory) Attach(attach *Attach, observer Observer) Handle {
	name := attach.Replica
	if IsSidecar(attach.Target.Server) {
		name = attach.Target.Server
	}
	if name != "" && name != directory.options.Name {
		stream := &remoteStream{target: attach.Target, observer: observer}
		stream.isPinned.Store(attach.Pinned)
		return directory.openStream(name, stream, attach.ByteOffset)
	}
	follower := directory.newLocalFollower(observer)
	directory.local.attachAttempt(attach, follower)
	return follower
}

// Warm prepares a connection for a Start on server.
func (directory *Directory) Warm(model, server string) {
	if IsSidecar(server) {
		directory.mutex.Lock()
		defer directory.mutex.Unlock()
		directory.ensureLinkLocked(server, true).warmConnection()
	} else if pool := directory.options.GetPool(model); pool != nil {
		pool.WarmConnection(server, directory.options.FindProfile(model, server))
	}
}

// IsReachable is false if attaching to the runner of replica is known to be pointless.
func (directory *Directory) IsReachable(replica string) bool {
	return replica == directory.options.Name || directory.options.IsConnected(replica)
}

// IsReceivingFrom reports whether this replica follows attempts on server's sidecar, and has missed no heartbeat of it.
func (directory *Directory) IsReceivingFrom(server string) bool {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	found := directory.links[server]
	return found != nil && found.isReceiving()
}

// HasDetachedAttempts reports whether this replica's runner holds a connection of shard that no leader follows.
func (directory *Directory) HasDetachedAttempts(shard int) bool {
	return directory.local.hasDetachedAttempts(shard)
}

// Run supervises the connections to other runners until ctx ends.
func (directory *Directory) Run(ctx context.Context) {
	timing.RunPeriodically(ctx, tickInterval, func() {
		runtime.Gosched() // A timer overtakes the run queue, where the links' readers may wait with new bytes.
		directory.checkLinks()
		if directory.options.IsIsolated() { // Only the successor can start these attempts again where they can run.
			directory.local.abortInheritedAttempts("the replica that held the connection is cut off from the servers")
		}
	})
}

func (directory *Directory) checkLinks() {
	directory.mutex.Lock()
	links := slices.Collect(maps.Values(directory.links))
	directory.mutex.Unlock()
	attemptCount := int(directory.local.runningCount.Load())
	for _, checked := range links {
		if streamCount := checked.checkLiveness(); streamCount > 0 {
			attemptCount += streamCount
		} else if !checked.isListed.Load() {
			directory.closeIfUnused(checked)
		}
	}
	directory.probeLinksIfDue(links)
	directory.batchInterval.Store(int64(directory.options.ComputeBatchInterval(attemptCount)))
}

// closeIfUnused closes the link to a replica or to an unlisted sidecar, once it has no call left to send.
func (directory *Directory) closeIfUnused(checked *link) {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if !checked.isListed.Load() && checked.isUnused() {
		checked.cancel()
		delete(directory.links, checked.name)
	}
}

// Close stops the attempts of this replica's runner. Those of other runners wait for another leader.
func (directory *Directory) Close() {
	directory.mutex.Lock()
	directory.stop()
	directory.mutex.Unlock()
	directory.goroutines.Wait()
	directory.local.Close()
}
