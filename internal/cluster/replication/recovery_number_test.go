package replication

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// restoreReplacedDirectories runs replicas 1 and 2 of five on other directories, commits entries on replicas 0 to 2,
// and stops all five. Replicas 1 and 2 then have their first directories again, whose file IDs are unchanged.
func (c *testCluster) restoreReplacedDirectories(isReplacementEmpty bool) {
	var oldDisks []testDisk
	for _, r := range c.replicas[1:3] {
		crashReplicas(r)
		if oldDisks = append(oldDisks, r.disk.cloneSynced()); isReplacementEmpty {
			r.disk = c.createDisk()
		}
		c.startWithFileID("replacement", r)
		c.requireProgress(c.replicas...)
		time.Sleep(time.Second)
	}
	c.commitWithoutLastTwo()
	crashReplicas(c.replicas...)
	c.replicas[1].disk, c.replicas[2].disk = oldDisks[0], oldDisks[1]
}

func TestTwoReplacedDirectoriesKeepCommittedEntries(t *testing.T) {
	for _, isReplacementEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty=", isReplacementEmpty), func(t *testing.T) {
			runWithFileIDs(t, 5, func(c *testCluster) {
				c.restoreReplacedDirectories(isReplacementEmpty)
				for range 2 {
					crashReplicas(c.replicas[1:3]...)
					c.startWithFileID("original", c.replicas[1:]...)
					c.requireStillRecovering(c.replicas[1])
				}
				c.startWithFileID("original", c.replicas[0])
				c.requireProgress(c.replicas...)

				time.Sleep(time.Second)
				crashReplicas(c.replicas...) // The directories are no longer outdated.
				c.startWithFileID("original", c.replicas[1:]...)
				c.requireProgress(c.replicas[1:]...)
			})
		})
	}
}

func TestAssumeIntactLogOverridesRecoveryNumber(t *testing.T) {
	runWithFileIDs(t, 5, func(c *testCluster) {
		oldDisks := []testDisk{c.replicas[1].disk.cloneSynced(), c.replicas[2].disk.cloneSynced()}
		crashReplicas(c.replicas[1:3]...)
		startReplicas(c.replicas...)
		time.Sleep(5 * time.Second)
		c.crashIdleCluster()
		c.replicas[1].disk, c.replicas[2].disk = oldDisks[0], oldDisks[1]
		startReplicas(c.replicas[1:]...)
		c.requireStillRecovering(c.replicas[3])

		crashReplicas(c.replicas[1])
		c.options.AssumeIntactLog = true
		startReplicas(c.replicas[1])
		c.requireProgress(c.replicas[1:]...)
	})
}

// A number that a peer learned before its sync would make the replica's latest directory look outdated.
func TestPowerLossAfterRecoveryOutdatesNoDirectory(t *testing.T) {
	const syncDelay = 200 * time.Millisecond
	for delay := syncDelay / 2; delay < 4*syncDelay; delay += syncDelay / 2 {
		runWithFileIDs(t, 5, func(c *testCluster) {
			restarted := c.replicas[1:3]
			crashReplicas(restarted...)
			for _, r := range restarted {
				r.syncDelay.Store(int64(syncDelay))
			}
			startReplicas(restarted...)
			c.waitUntil("the recovery ends", func() bool { return !restarted[0].node.isRecovering() })
			for endTime := time.Now().Add(delay); time.Now().Before(endTime); time.Sleep(tickInterval) {
				for _, r := range restarted {
					r.deliverReport(c.replicas[3])
				}
			}
			crashReplicas(c.replicas...)
			for _, r := range restarted {
				r.syncDelay.Store(0)
			}
			startReplicas(c.replicas[1:]...)
			c.requireProgress(c.replicas[1:]...)
		})
	}
}

func TestDirectoriesFromBeforeUpgradeKeepCommittedEntries(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		var oldDisks []testDisk
		for _, isOldBuild := range []bool{true, false} {
			for _, r := range c.replicas {
				r.isOldBuild = isOldBuild
			}
			c.startWithFileID("original", c.replicas...)
			c.requireProgress(c.replicas...)
			time.Sleep(time.Second)
			if isOldBuild {
				crashReplicas(c.replicas...)
				oldDisks = []testDisk{c.replicas[1].disk.cloneSynced(), c.replicas[2].disk.cloneSynced()}
			}
		}
		c.requireError(nil, c.replicas[0].node.FinalizeUpgrade(c.createContext(time.Second)))
		time.Sleep(2 * time.Second)
		c.commitWithoutLastTwo()
		crashReplicas(c.replicas...)
		c.replicas[1].disk, c.replicas[2].disk = oldDisks[0], oldDisks[1]
		c.startWithFileID("original", c.replicas[1:]...)
		c.requireStillRecovering(c.replicas[1])
		c.startWithFileID("original", c.replicas[0])
		c.requireProgress(c.replicas...)
	})
}

func TestReplicaThatMissedRestartLearnsRecoveryNumber(t *testing.T) {
	runWithFileIDs(t, 5, func(c *testCluster) {
		restarted, isolated := c.replicas[1], c.replicas[4]
		c.network.Partition(getNames(isolated), getNames(c.replicas[:4]...))
		crashReplicas(restarted)
		c.startWithFileID("original", restarted)
		c.requireProgress(c.replicas[:4]...)
		time.Sleep(30 * time.Second)
		crashReplicas(c.replicas[0], c.replicas[2], c.replicas[3]) // They would pass the number on.
		c.network.Heal()
		time.Sleep(30 * time.Second)
		var expected uint64
		c.requireError(nil, restarted.node.callOnLoop(func() error {
			expected = restarted.node.recoveryNumbers.reported
			return nil
		}))
		c.requireError(nil, isolated.node.callOnLoop(func() error {
			testutil.ExpectEqual(c.t, "recovery number", expected, isolated.node.recoveryNumbers.highest[restarted.name])
			return nil
		}))
	})
}

func TestRecoveryNumberIsReportedAfterItsSync(t *testing.T) {
	const syncDelay = 200 * time.Millisecond
	runWithFileIDs(t, 3, func(c *testCluster) {
		r := c.replicas[1]
		readNumbers := func() (numbers recoveryNumbers) {
			c.requireError(nil, r.node.callOnLoop(func() error {
				numbers = r.node.recoveryNumbers
				return nil
			}))
			return numbers
		}
		previous := readNumbers().reported
		crashReplicas(r)
		setSyncDelay(syncDelay, r)
		startReplicas(r)
		for deadline := time.Now().Add(waitTimeout); readNumbers().written == previous && time.Now().Before(deadline); {
			time.Sleep(syncDelay / 10)
		}
		time.Sleep(syncDelay / 2)
		testutil.ExpectEqual(c.t, "reported number during the sync", previous, readNumbers().reported)
		c.waitUntil("the number is reported", func() bool { return readNumbers().reported > previous })
	})
}
