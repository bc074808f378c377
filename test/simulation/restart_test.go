package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/testing/testutil"
)

func (r *replica) stopInOrder() {
	r.process.terminate()
	<-r.process.exited
}

func TestSurvivorRestartsWithTwoOfFiveDownUnlessItsDiskIsOld(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) { c.resize(5, 2, 2) }, func(c *cluster) {
		entry, restarted := c.replicas[0], c.replicas[2]
		isServing := func(r *replica) bool {
			time.Sleep(10 * time.Second)
			reply, err := c.sendCall(httpCall{address: r.Listen, path: "/readyz"}, time.Second)
			return err == nil && reply.statusCode == http.StatusOK
		}
		for _, lost := range c.replicas[3:] {
			lost.killProcess(newRandom(1))
		}
		time.Sleep(2 * time.Second)
		restarted.stopInOrder()
		oldFiles := restarted.files.CrashClone(vfs.CrashCloneCfg{})
		restarted.startProcess()
		testutil.ExpectEqual(t, "ready with its own disk", true, isServing(restarted))
		id := c.submitAndDisconnect("a", 4, "after the copy")
		c.requireStatus(restarted.buildShortRequest(), http.StatusOK)

		restarted.stopInOrder()
		restarted.files = oldFiles
		restarted.startProcess()
		testutil.ExpectEqual(t, "ready with a restored copy", false, isServing(restarted))
		c.requireStatus(entry.buildShortRequest(), http.StatusServiceUnavailable)
		c.replicas[3].startProcess()
		c.replicas[4].startProcess()
		c.requireNoError(waitUntilSuccess(c.checkReady))
		c.useEntryReplica(restarted)
		c.expectState(id, `["completed",1]`)
	})
}
