// Package gateway wires the components of one replica and runs them. The
// network and the file system are options, so that a whole cluster also runs
// inside one test process.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/backup"
	"lengthwise/internal/base/asynclog"
	"lengthwise/internal/base/boot"
	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/source"
	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/diskspeed"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
)

// Options configures a replica. Config, Name and DataDirectory are required.
type Options struct {
	Config *config.Config
	// Name selects one of Config.Replicas.
	Name          string
	DataDirectory string
	// RuntimeDirectory holds the sync marker, unless FS is set. The package syncmarker has the default.
	RuntimeDirectory string
	// BindIP, if set, replaces the host of the addresses that the replica listens on.
	BindIP string
	Logger *slog.Logger
	// ReloadConfig reads the configuration again, after a value from ReloadSignals or a call of the admin API.
	// The default returns Config, so that only the secrets and certificates change.
	ReloadConfig  func() (*config.Config, error)
	ReloadSignals <-chan os.Signal

	// Gate admits new submissions by the load of the process, and the caller runs it. Without one, CPU load refuses
	// nothing, which suits replicas that share a process or run in virtual time.
	Gate *overload.Gate

	// Replication, Store and Bodies hold the operator steps and tuning of those packages. The wiring sets their other fields.
	Replication replication.Options
	Store       store.Options
	Bodies      bodystore.Options

	// These default to the operating system's.
	Descriptors   *descriptor.Budget
	FS            vfs.FS
	Listen        func(address string) (net.Listener, error)
	Dial          transport.DialFunc
	LookupHost    source.LookupHost
	Getenv        func(name string) string
	ReadBootClock func() (boot.Clock, error)

	// diskSpeed is set by Run.
	diskSpeed *diskspeed.Monitor
}

func (options *Options) applyDefaults() {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Descriptors = cmp.Or(options.Descriptors, descriptor.NewBudget(0))
	options.FS = database.RetryingFS{FS: cmp.Or(options.FS, vfs.Default)}
	if options.Listen == nil {
		options.Listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	}
	if options.LookupHost == nil {
		options.LookupHost = net.DefaultResolver.LookupHost
	}
	if initial := options.Config; options.ReloadConfig == nil {
		options.ReloadConfig = func() (*config.Config, error) { return initial, nil }
	}
	if options.ReadBootClock == nil {
		options.ReadBootClock = boot.ReadClock
	}
	if options.Getenv == nil {
		options.Getenv = os.Getenv
	}
}

// Run serves until ctx ends, hands over its leadership and returns nil, or
// returns an unrecoverable error. If its log or index turns out to be corrupt and its
// peers hold the data, it moves its own aside and starts again, empty, to catch up.
func Run(ctx context.Context, options Options) error {
	usesSystemFiles := options.FS == nil
	options.applyDefaults()
	var stopLogger func()
	options.Logger, stopLogger = asynclog.Start(options.Logger)
	defer stopLogger()
	defer monitorDiskSpeed(&options)()
	if usesSystemFiles {
		defer openSyncMarker(&options)()
	}
	options.Replication.FoundsWithoutInit = hasOnlyLoopbackPeers(options.Config)
	options.Replication.GetAllowance, options.Replication.IsShortOfCPU = options.Gate.GetAllowance, options.Gate.IsShortOfCPU
	directory := dataDirectory{fs: options.FS, path: options.DataDirectory, isDamaged: new(atomic.Bool)}
	if err := directory.checkFence(); err != nil {
		return err
	}
	if err := backup.ActivateRestored(directory.fs, directory.path); err != nil {
		return err
	}
	if err := waitForUpgradeOfPeers(ctx, &options, directory); err != nil || ctx.Err() != nil {
		return err
	}
	options.Replication.HasDiscardedData = directory.hasQuarantinedData()
	for delay := time.Duration(0); ; delay = reopenInterval {
		if err := directory.restoreBodies(); err != nil {
			return err
		}
		startTime := time.Now()
		err := runUntilDiscard(ctx, &options, directory)
		if !errors.Is(err, database.ErrCorrupt) {
			return err
		}
		options.Logger.Error("discarding corrupt data and catching up from the other replicas", "error", err)
		if err := directory.quarantine(); err != nil {
			return err
		}
		// The peers hold the data, so any forced members are left over from an earlier recovery.
		options.Replication.HasDiscardedData, options.Replication.ForceMembers = true, nil
		// A disk that damages every copy must not keep the peers sending snapshots without a pause.
		if !timing.SleepUntil(ctx, startTime.Add(delay)) {
			return directory.restoreBodies()
		}
	}
}
