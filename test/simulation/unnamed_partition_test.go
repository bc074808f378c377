package simulation

import (
	"net/http"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// restartWithoutName gives the replicas of one partition a file that has no other replica and no partition.
func (c *cluster) restartWithoutName(name string) (restarted []*replica) {
	all := c.replicas
	defer func() { c.replicas = all }()
	c.replicas = c.listReplicas(name)
	for _, r := range c.replicas {
		r.Partition = ""
	}
	c.config = c.buildConfig()
	c.restartReplicas()
	return c.replicas
}

func TestLastPartitionTakesKeysWithoutItsName(t *testing.T) {
	runPartitionedScript(t, func(*settings) {}, func(c *cluster) {
		entry := c.listReplicas("b")[0]
		c.repeatAdminCall(entry, http.MethodPost, "partitions/a/drain")
		entry.waitForDivision("0:a:retired 1:b:6", 6)
		stored := entry.buildKeyedStream("stored", simtext.Reply{Nonce: 1, TokenCount: 5})
		storedID := c.requireStatus(stored, http.StatusOK).requestID
		c.killPartitionReplicas("a")
		c.restartWithoutName("b")
		c.requireStatus(entry.buildKeyedStream("new", simtext.Reply{Nonce: 2, TokenCount: 5}), http.StatusOK)
		stored.address, stored.lastEventID = entry.Listen, "1"
		testutil.ExpectEqual(c.t, "ID", storedID, c.requireStatus(stored, http.StatusOK).requestID)
	})
}

func TestPartitionWithoutItsNameDeniesNoKeyOrIDOfAnother(t *testing.T) {
	runPartitionedScript(t, func(*settings) {}, func(c *cluster) {
		key := request.FormatHomeKey(0, "stored")
		stored := c.listReplicas("b")[0].buildKeyedStream(key, simtext.Reply{Nonce: 1, TokenCount: 5})
		storedID := c.requireStatus(stored, http.StatusOK).requestID
		testutil.ExpectEqual(c.t, "partition", 0, findPartition(storedID))
		c.killPartitionReplicas("a")
		entry := c.restartWithoutName("b")[0]
		stored.lastEventID = "1"
		c.requireStatus(stored, http.StatusServiceUnavailable)
		c.requireStatus(httpCall{address: entry.Listen, path: requestsPath + storedID}, http.StatusServiceUnavailable)
	})
}
