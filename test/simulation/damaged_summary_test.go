package simulation

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// cutPowerWithCheckpointedReply returns the ID of a request that is unfinished in every replica's last checkpoint.
func (c *cluster) cutPowerWithCheckpointedReply() string {
	id := c.submitReply("key", "", 3000)
	time.Sleep(35 * time.Second)
	for _, r := range c.replicas {
		r.cutPower(newRandom(1))
	}
	return id
}

func TestDamagedSummaryOfUnfinishedRequestIsReplacedAfterPowerLoss(t *testing.T) {
	runScript(t, func(c *cluster, damaged, _ *replica) {
		id := c.cutPowerWithCheckpointedReply()
		damaged.damageResult(id)
		startHosts(c.replicas...)
		damaged.requireDamageWait()
		c.requireWaitAndRelease(c.listFollowers(damaged))
		c.waitUntilReadable(damaged, id)
		testutil.ExpectEqual(t, "the data was discarded", true, damaged.hasDiscardedData())
	})
}

func TestDamagedSummariesOfMajorityAreKeptUntilOneIsRestored(t *testing.T) {
	runScript(t, func(c *cluster, _, _ *replica) {
		id := c.cutPowerWithCheckpointedReply()
		restored, intact := c.replicas[0], c.replicas[2]
		intactFiles := restored.copyDisk()
		for _, r := range c.replicas[:2] {
			r.damageResult(id)
		}
		startHosts(c.replicas...)
		time.Sleep(30 * time.Second)
		c.requireStatus(httpCall{address: intact.Listen, path: requestsPath + id}, http.StatusServiceUnavailable)
		for _, r := range c.replicas {
			testutil.ExpectEqual(t, r.Name+" discarded its data", false, r.hasDiscardedData())
		}
		restored.killProcess(newRandom(1))
		restored.files = intactFiles
		restored.startProcess()
		c.replicas[1].requireDamageWait()
		c.requireWaitAndRelease([]*replica{restored, intact})
		for _, r := range c.replicas {
			c.waitUntilReadable(r, id)
		}
	})
}
