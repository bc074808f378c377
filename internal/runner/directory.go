package runner

import (
	"strings"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/engine"
)

// IsSidecar reports whether server, a normalized URL, names a sidecar.
func IsSidecar(server string) bool { return strings.HasPrefix(server, "sidecar://") }

// DirectoryOptions configures a Directory.
type DirectoryOptions struct {
	// Name is this replica's name.
	Name string
	// GetPool returns nil for an unknown model.
	GetPool     func(model string) *engine.Pool
	Descriptors *descriptor.Budget
}

// Directory leads a replica's shard leaders to the runner of each attempt. It is safe for concurrent use.
// Its methods do not block, and never call Observer.OnUpdate themselves.
type Directory struct {
	options DirectoryOptions
	local   *Runner
}

// NewDirectory starts the replica's own runner. The caller must call Close.
func NewDirectory(options DirectoryOptions) *Directory {
	return &Directory{options: options, local: New(Options{Descriptors: options.Descriptors})}
}

// GetLocalRunner returns the runner of the replica's plain servers.
func (directory *Directory) GetLocalRunner() *Runner { return directory.local }

// Start runs an attempt on its server's sidecar, or else on this replica's runner. start must not change afterwards.
func (directory *Directory) Start(start *Start, observer Observer) Handle {
	follower := &follower{observer: observer}
	directory.local.startAttempt(job{start: start, pool: directory.options.GetPool(start.Target.Model)}, follower)
	return follower
}

// Attach follows an attempt that an earlier leader has started.
func (directory *Directory) Attach(attach *Attach, observer Observer) Handle {
	follower := &follower{observer: observer}
	directory.local.attachAttempt(attach, follower)
	return follower
}

// Warm prepares a connection for a Start on server.
func (directory *Directory) Warm(model, server string) {
	if pool := directory.options.GetPool(model); pool != nil {
		pool.WarmConnection(server)
	}
}

// IsReachable is false if attaching to the runner of replica is known to be pointless.
func (directory *Directory) IsReachable(replica string) bool {
	return replica == directory.options.Name
}

// HasDetachedAttempts reports whether this replica's runner holds a connection of shard that no leader follows.
func (directory *Directory) HasDetachedAttempts(shard int) bool {
	return directory.local.hasDetachedAttempts(shard)
}

// Close stops the attempts of this replica's runner. Those of other runners wait for another leader.
func (directory *Directory) Close() { directory.local.Close() }
