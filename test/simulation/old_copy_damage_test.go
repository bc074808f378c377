package simulation

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"
)

// The damaged directory has the only copy of a request: one peer has missed it, and the other is restored from before.
func TestOldCopyPermitsNoDiscardOfDamagedData(t *testing.T) {
	t.Run("crash", func(t *testing.T) { runOldCopyBesideDamagedData(t, (*replica).killProcess) })
	// A reboot deletes the sync marker, so nothing shows that the directory is an old copy.
	t.Run("reboot", func(t *testing.T) { runOldCopyBesideDamagedData(t, (*replica).cutPower) })
}

func runOldCopyBesideDamagedData(t *testing.T, stopRestored func(*replica, *rand.Rand) repairFunc) {
	runScript(t, func(c *cluster, damaged, lagging *replica) {
		var restored *replica
		for _, r := range c.listFollowers(damaged) {
			if r != lagging {
				restored = r
			}
		}
		lagging.killProcess(newRandom(1))
		oldDisk := restored.copyDisk()
		id := c.requireStatus(damaged.buildShortRequest(), http.StatusOK).requestID
		time.Sleep(time.Minute)
		damaged.killProcess(newRandom(1))
		stopRestored(restored, newRandom(1))
		damaged.invertIndexTables()
		restored.files = oldDisk
		startHosts(c.replicas...)
		damaged.requireDamageWait()
		c.requireStatus(httpCall{address: lagging.Listen, path: requestsPath + id}, http.StatusServiceUnavailable)

		damaged.killProcess(newRandom(1))
		damaged.invertIndexTables()
		damaged.startProcess()
		for _, r := range c.replicas {
			c.waitUntilReadable(r, id)
		}
	})
}
