package replication

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/testing/testutil"
)

var scheduleCount = flag.Int("schedules", 8, "number of seeded fault schedules")

const faultsPerSchedule = 30

// faultSchedule injects random faults. At most one replica at a time has lost
// synced data without having caught up, which is the limit of the recovery rule.
type faultSchedule struct {
	*testCluster
	random  *rand.Rand
	backups map[*testReplica]testDisk
	damaged *testReplica
}

func (f *faultSchedule) selectReplica() *testReplica {
	return f.replicas[f.random.IntN(len(f.replicas))]
}

func (f *faultSchedule) splitReplicas() (left, right []string) {
	names := getNames(f.replicas...)
	f.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	size := 1 + f.random.IntN(len(names)-1)
	return names[:size], names[size+f.random.IntN(2):]
}

func (f *faultSchedule) healAll() {
	f.network.Heal()
	for _, r := range f.replicas {
		f.network.SetSilent(r.name, false)
		r.syncDelay.Store(0)
	}
	startReplicas(f.replicas...)
}

// isDamageRepaired reports whether the damaged replica's recovery is on its disk.
func (f *faultSchedule) isDamageRepaired() bool {
	r := f.damaged
	if r == nil {
		return true
	}
	if r.node == nil || slices.ContainsFunc(r.node.GetStatus().Shards, func(status ShardStatus) bool { return status.Recovering }) {
		return false
	}
	time.Sleep(2 * maxSyncDelay)
	return true
}

func (f *faultSchedule) replaceDisk(r *testReplica, disk testDisk) {
	if f.damaged == r || f.isDamageRepaired() {
		crashReplicas(r)
		f.damaged, r.disk = r, disk
		startReplicas(r)
	}
}

// changeMembership toggles the last replica. The outcome is irrelevant: the
// schedule ends by adding the replica.
func (f *faultSchedule) changeMembership(caller *testReplica) {
	ctx, member := f.createContext(time.Second), f.replicas[len(f.replicas)-1].getMember()
	switch {
	case caller.node == nil:
	case slices.Contains(caller.node.GetMembers(), member):
		_ = caller.node.RemoveMember(ctx, member.Name)
	default:
		_ = caller.node.AddMember(ctx, member)
	}
}

const maxSyncDelay = 800 * time.Millisecond

func (f *faultSchedule) injectFault() {
	r := f.selectReplica()
	faults := []struct {
		name   string
		inject func()
	}{
		{"heal", f.healAll},
		{"heal and verify", func() { f.healAll(); f.requireProgress(f.replicas[:len(f.replicas)-1]...) }},
		{"crash", func() { crashReplicas(r) }},
		{"restart", func() { crashReplicas(r); startReplicas(r) }},
		{"power loss", func() { cutPower(f.replicas...); startReplicas(f.replicas...) }},
		{"silence", func() { f.network.SetSilent(r.name, true) }},
		{"partition", func() { f.network.Partition(f.splitReplicas()) }},
		{"one-way partition", func() { f.network.PartitionOneWay(f.splitReplicas()) }},
		{"jitter", func() { f.network.SetLatency(time.Millisecond, f.drawDuration(60*time.Millisecond)) }},
		{"slow disk", func() { r.syncDelay.Store(int64(f.drawDuration(maxSyncDelay))) }},
		{"torn backup", func() {
			f.backups[r] = r.disk.cloneAfterCrash(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(f.random.Uint64(), 0))})
		}},
		{"old disk", func() { f.replaceDisk(r, f.backups[r].cloneSynced()) }},
		{"empty disk", func() { f.replaceDisk(r, f.createDisk()) }},
		{"membership", func() { f.changeMembership(r) }},
		{"eligibility", func() {
			if eligible := f.random.IntN(2) == 0; r.node != nil {
				r.node.SetLeadershipEligible(eligible)
			}
		}},
	}
	fault := faults[f.random.IntN(len(faults))]
	f.t.Logf("%s: %s, %s", time.Now().Format("04:05.000"), fault.name, r.name)
	fault.inject()
}

// drawDuration favors short durations, so that faults often overlap a recovery.
func (f *faultSchedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(limit)) >> f.random.IntN(5))
}

// The harness checks throughout that replicas agree, that a term has one leader,
// that committed proposals form a prefix and that reads are linearizable.
func TestFaultSchedules(t *testing.T) { runFaultSchedules(t, *scheduleCount, 0) }

func TestFaultSchedulesWithBusyLeaders(t *testing.T) { runFaultSchedules(t, *scheduleCount/2, 3) }

func runFaultSchedules(t *testing.T, seedCount, busyReplicaCount int) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			options := clusterOptions{replicaCount: 3 + int(seed%3), shardCount: 3, seed: seed, retentionBytes: 8 << 10 << (seed % 7)}
			runWithCluster(t, options, func(c *testCluster) {
				f := &faultSchedule{testCluster: c, random: rand.New(rand.NewPCG(seed, 0)), backups: make(map[*testReplica]testDisk)}
				for index, r := range c.replicas {
					f.backups[r] = r.disk.cloneSynced()
					r.isBusy.Store(index < busyReplicaCount)
				}
				for range faultsPerSchedule {
					f.injectFault()
					time.Sleep(f.drawDuration(5 * time.Second))
				}
				f.healAll()
				time.Sleep(2 * acknowledgementLifetime)
				testutil.RequireNoError(c.t, c.replicas[0].node.AddMember(c.createContext(waitTimeout), c.replicas[len(c.replicas)-1].getMember()))
				c.requireMembers(c.replicas...)
			})
		})
	}
}

// Restarts with a bare majority use restart tokens. Copies of the disk, taken at every stop, return at random.
func TestFaultSchedulesWithOrderlyRestarts(t *testing.T) {
	for seed := range uint64(*scheduleCount / 2) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			options := clusterOptions{replicaCount: 3 + 2*int(seed%2), shardCount: 2, seed: seed}
			runWithCluster(t, options, func(c *testCluster) {
				f := &faultSchedule{testCluster: c, random: rand.New(rand.NewPCG(seed, 1))}
				for range 4 {
					f.restoreCopyAcrossPartitions()
				}
			})
		})
	}
}

// restoreCopyAcrossPartitions lets one replica form a bare majority with one half of its peers and then, from a copy of
// its disk, meet a random other half. If it voted there, that side would lack the entries of the first.
func (f *faultSchedule) restoreCopyAcrossPartitions() {
	r := f.selectReplica()
	peers := slices.DeleteFunc(getNames(f.replicas...), func(name string) bool { return name == r.name })
	var copies []testDisk
	for range 2 + f.random.IntN(3) {
		f.network.Heal()
		f.network.Partition(append([]string{r.name}, peers[:len(peers)/2]...), peers[len(peers)/2:])
		startReplicas(r)
		time.Sleep(time.Second + f.drawDuration(4*time.Second))
		copies = append(copies, r.disk.cloneSynced())
		if f.random.IntN(4) == 0 {
			crashReplicas(r)
		}
		stopReplica(r)
		copies = append(copies, r.disk.cloneSynced())
		if f.random.IntN(2) == 0 {
			r.disk = copies[f.random.IntN(len(copies))].cloneSynced()
		}
		if f.random.IntN(2) == 0 {
			slices.Reverse(peers)
		}
	}
	f.healAll()
	f.requireProgress(f.replicas...)
}
