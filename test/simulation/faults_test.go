package simulation

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/base/timing"
)

// repairFunc ends a fault.
type repairFunc func()

// faultKind has exactly one of the two injection functions.
type faultKind struct {
	name              string
	injectIntoReplica func(*replica, *rand.Rand) repairFunc
	injectIntoServer  func(*server, *rand.Rand) repairFunc
	// losesData marks a fault after which the replica lacks writes that it had synced.
	losesData bool
}

var (
	powerLoss       = &faultKind{name: "power-loss", injectIntoReplica: (*replica).cutPower}
	serverPartition = &faultKind{name: "partition-servers", injectIntoReplica: (*replica).disconnectFromServers}
	pause           = &faultKind{name: "pause", injectIntoReplica: (*replica).pauseProcess}

	replicaFaultKinds = []*faultKind{
		powerLoss,
		{name: "torn-write", injectIntoReplica: (*replica).cutPowerDuringWrite},
		{name: "crash", injectIntoReplica: (*replica).killProcess},
		{name: "crash-during-recovery", injectIntoReplica: (*replica).interruptRecovery, losesData: true},
		{name: "graceful-restart", injectIntoReplica: (*replica).terminateProcess},
		{name: "empty-disk", injectIntoReplica: (*replica).eraseDisk, losesData: true},
		{name: "corrupt-disk", injectIntoReplica: (*replica).corruptDisk, losesData: true},
		{name: "old-disk", injectIntoReplica: (*replica).restoreOldDisk, losesData: true},
		{name: "membership-change", injectIntoReplica: (*replica).removeMember, losesData: true},
		{name: "slow-disk", injectIntoReplica: (*replica).delaySyncs},
		{name: "failing-disk", injectIntoReplica: (*replica).failSyncs},
		{name: "state-read-errors", injectIntoReplica: (*replica).failStateReads},
		{name: "nearly-full-disk", injectIntoReplica: (*replica).fillDisk},
		{name: "partition", injectIntoReplica: (*replica).disconnectFromPeers},
		{name: "partition-one-peer", injectIntoReplica: (*replica).disconnectFromOnePeer},
		{name: "partition-outbound", injectIntoReplica: (*replica).blockOutbound},
		{name: "partition-inbound", injectIntoReplica: (*replica).blockInbound},
		serverPartition,
		{name: "silent-host", injectIntoReplica: (*replica).silenceHost},
		pause,
		{name: "cpu-quota", injectIntoReplica: (*replica).throttleProcess},
		{name: "slow-links", injectIntoReplica: (*replica).delayPeerLinks},
		{name: "slow-reads", injectIntoReplica: (*replica).delayReads},
	}
)

func (r *replica) killProcess(random *rand.Rand) repairFunc {
	r.process.kill(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
	return r.startProcess
}

func (r *replica) cutPower(random *rand.Rand) repairFunc {
	r.process.cutPower(vfs.CrashCloneCfg{UnsyncedDataPercent: drawElement(random, 0, 50), RNG: random})
	return r.startProcess
}

// cutPowerDuringWrite cuts the power just before one of the next syncs, and keeps a random half of the unsynced blocks.
func (r *replica) cutPowerDuringWrite(random *rand.Rand) repairFunc {
	running, directory := r.process, drawElement(random, logDirectory, logDirectory, stateDirectory)
	survival := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}
	var remainingSyncCount atomic.Int32
	remainingSyncCount.Store(1 + random.Int32N(6))
	running.disk.beforeSync.Store(new(func(filePath string) {
		if strings.HasPrefix(filePath, directory) && remainingSyncCount.Add(-1) == 0 {
			running.cutPower(survival)
		}
	}))
	select {
	case <-running.exited:
	case <-time.After(2 * time.Second):
	}
	running.cutPower(survival)
	return r.startProcess
}

// interruptRecovery restarts the replica, on its own or an empty disk, and cuts the power while it catches up.
func (r *replica) interruptRecovery(random *rand.Rand) repairFunc {
	restart := drawElement(random, r.killProcess, r.eraseDisk)(random)
	time.Sleep(drawDuration(random, 2*time.Second))
	restart()
	time.Sleep(drawDuration(random, 30*r.cluster.NetworkLatency))
	return r.cutPowerDuringWrite(random)
}

func (r *replica) terminateProcess(*rand.Rand) repairFunc {
	r.process.terminate()
	<-r.process.exited
	return r.startProcess
}

func (r *replica) eraseDisk(random *rand.Rand) repairFunc {
	restart := r.killProcess(random)
	r.files = vfs.NewCrashableMem()
	return restart
}

func (r *replica) corruptDisk(random *rand.Rand) repairFunc {
	restart := r.killProcess(random)
	r.cluster.checkNoError(corruptFiles(r.files, random))
	return restart
}

func (r *replica) restoreOldDisk(random *rand.Rand) repairFunc {
	backup := r.files.CrashClone(vfs.CrashCloneCfg{})
	time.Sleep(drawDuration(random, roundDuration/2))
	restart := r.killProcess(random)
	r.files = backup
	return restart
}

func (r *replica) delaySyncs(random *rand.Rand) repairFunc {
	latency := &r.process.disk.syncLatency
	previous := latency.Swap(int64(drawElement(random, 100*time.Millisecond, 600*time.Millisecond, 5*time.Second)))
	return func() { latency.Store(previous) }
}

// failSyncs makes the process exit by itself. The repair is a power cycle.
func (r *replica) failSyncs(random *rand.Rand) repairFunc {
	r.process.disk.isFailing.Store(true)
	return func() {
		restart := r.cutPower(random)
		restart()
	}
}

// failStateReads fails one table read per interval, half of the time on a restarted process, whose cache is empty.
// A process exits if the read belongs to its start or to a checkpoint. The repair starts it again.
func (r *replica) failStateReads(random *rand.Rand) repairFunc {
	const exitTimeout = 3 * time.Second
	if random.IntN(2) == 0 {
		restart := r.killProcess(random)
		restart()
	}
	running, interval := r.process, drawElement(random, 20*time.Millisecond, time.Second)
	ctx, cancel := context.WithCancel(r.cluster.ctx)
	var injector sync.WaitGroup
	injector.Go(func() {
		timing.RunPeriodically(ctx, interval, func() { running.disk.failsNextTableRead.Store(true) })
		running.disk.failsNextTableRead.Store(false)
	})
	return func() {
		cancel()
		injector.Wait()
		select {
		case <-running.exited:
			r.startProcess()
		case <-time.After(exitTimeout):
			running.disk.hasFailedRead.Store(false)
		}
	}
}

func (r *replica) fillDisk(*rand.Rand) repairFunc {
	r.process.disk.isFull.Store(true)
	return func() { r.process.disk.isFull.Store(false) }
}
