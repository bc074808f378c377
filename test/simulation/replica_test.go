package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/base/boot"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/syncmarker"
	"lengthwise/internal/config"
	"lengthwise/internal/gateway"
)

// replica is one gateway host. At most one fault at a time operates on it.
type replica struct {
	config.Replica
	cluster *cluster
	// files is the disk that the next process starts on.
	files *vfs.MemFS
	// marker survives the process and every replacement of files, but no power loss.
	marker *syncmarker.Memory
	// bootCount rises with each power loss.
	bootCount  atomic.Int64
	process    *process
	isTargeted atomic.Bool
	// damagedIDs lists the requests that damageResult has received.
	damagedIDs []string
	damageWait atomic.Pointer[damageWait]
	// hasSecondCaller adds a caller to the API keys that the replica reads next.
	hasSecondCaller atomic.Bool
	// gate, if set before the start, is the replica's gateway.Options.Gate.
	gate *overload.Gate
	// bytesPerSecond, if positive, limits both directions of each connection that the replica opens.
	bytesPerSecond int
}

// process is one run of a replica. Goroutines cannot be killed, so a killed
// process loses its network and shuts down on a disk that nobody reads again.
type process struct {
	replica *replica
	disk    *faultyDisk
	// terminate is SIGTERM.
	terminate context.CancelFunc
	exited    chan struct{}
	logLevel  slog.LevelVar

	mutex    sync.Mutex
	isKilled bool
}

func newReplica(c *cluster, name string) *replica {
	return &replica{
		Replica: config.Replica{Name: name, Listen: name + ":8080", Peer: name + ":7080", Admin: name + adminPort},
		cluster: c, files: vfs.NewCrashableMem(), marker: &syncmarker.Memory{},
	}
}

func (r *replica) startProcess() {
	c := r.cluster
	ctx, terminate := context.WithCancel(c.ctx)
	started := &process{replica: r, disk: newFaultyDisk(r.files, c.SyncLatency), terminate: terminate, exited: make(chan struct{})}
	r.process = started
	c.network.SetSilent(r.Name, false)
	options := started.buildOptions()
	c.processes.Go(func() {
		defer close(started.exited)
		err := gateway.Run(ctx, options)
		if err != nil && !started.wasKilled() && !started.disk.isFailing.Load() && !started.disk.hasFailedRead.Load() {
			c.checkNoError(fmt.Errorf("%s exited without a fault: %w", r.Name, err))
		}
	})
}

func (p *process) buildOptions() gateway.Options {
	c := p.replica.cluster
	environment := map[string]string{
		config.ClusterSecretVariable: clusterSecret, config.APIKeysVariable: "simulation:" + apiKey,
		config.AllowPlaintextVariable: "true",
	}
	c.addPartitionVariables(environment)
	handler := slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: &p.logLevel, ReplaceAttr: p.recordDamageWait})
	return gateway.Options{
		Config: c.config, Name: p.replica.Name, DataDirectory: dataDirectory,
		Logger: slog.New(handler).With("replica", p.replica.Name),
		Replication: replication.Options{
			LogRetention: c.LogRetention, ForceMembers: c.forcedMembers, SyncMarker: p.replica.marker,
		},
		Store:  store.Options{CheckpointInterval: c.CheckpointInterval, MemoryBytes: 2 << 20},
		Bodies: c.Bodies,
		ReadBootClock: func() (boot.Clock, error) {
			return boot.Clock{ID: fmt.Sprint(p.replica.Name, p.replica.bootCount.Load()), Uptime: time.Since(time.Unix(0, 0))}, nil
		},
		Gate: p.replica.gate,
		FS:   p.disk, Listen: p.openListener, Dial: p.openConnection, Descriptors: c.descriptors,
		ReloadConfig: func() (*config.Config, error) { return c.config, nil },
		Getenv: func(name string) string {
			if name == config.APIKeysVariable && p.replica.hasSecondCaller.Load() {
				return environment[name] + ",second:" + apiKey + "-2"
			}
			return cmp.Or(c.readFrontendSecret(name), environment[name])
		},
	}
}

func (p *process) wasKilled() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isKilled
}

func (p *process) openListener(address string) (net.Listener, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isKilled {
		return nil, net.ErrClosed
	}
	return p.replica.cluster.network.Listen(address)
}

func (p *process) openConnection(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := p.replica.cluster.network.NewDialer(p.replica.Name)(ctx, network, address)
	if err == nil && p.wasKilled() {
		return nil, errors.Join(net.ErrClosed, connection.Close())
	}
	if bytesPerSecond := p.replica.bytesPerSecond; err == nil && bytesPerSecond > 0 {
		return throttledConnection{connection, bytesPerSecond}, nil
	}
	return connection, err
}

// kill ends the process at once, if it has not been killed yet. survival selects the unsynced writes that the disk keeps.
func (p *process) kill(survival vfs.CrashCloneCfg) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isKilled {
		return
	}
	p.isKilled = true
	p.logLevel.Set(slog.LevelError + 1)
	p.replica.cluster.network.Crash(p.replica.Name)
	p.replica.marker = p.replica.marker.Clone()
	p.replica.files = p.replica.files.CrashClone(survival)
	p.terminate()
}

// cutPower kills the process without closing its connections, and deletes its sync marker.
func (p *process) cutPower(survival vfs.CrashCloneCfg) {
	if !p.wasKilled() {
		p.replica.cluster.network.SetSilent(p.replica.Name, true)
		p.kill(survival)
	}
	p.replica.marker = &syncmarker.Memory{}
	p.replica.bootCount.Add(1)
}
