package simulation

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestOperatorDeletesTheFilesOfADrainingPartition(t *testing.T) {
	runPartitionedScript(t, func(*settings) {}, func(c *cluster) {
		client, lines := c.newBatchClient(c.listReplicas("a")...), lineSet{count: 4, tokenCount: 5}
		endedPath := client.startBatch(lines.buildFile(), "24h")
		client.verifyResults(endedPath, lines, "completed", "")
		entry := c.listReplicas("b")[0]
		deletion := httpCall{method: http.MethodPost, address: entry.Admin, path: "/admin/v1/partitions/a/delete-files", body: "{}"}
		deleteFiles := func(expected string) {
			t.Helper()
			answer, err := c.fetchBody(deletion, callTimeout)
			c.requireNoError(err)
			testutil.ExpectEqual(t, "deletion", expected+"\n", string(answer))
		}
		_, err := c.fetchBody(deletion, callTimeout)
		testutil.ExpectErrorContains(t, err, "partition drain")

		openLines := lineSet{count: 4, tokenCount: 200}
		openPath := client.startBatch(openLines.buildFile(), "24h")
		c.repeatAdminCall(entry, http.MethodPost, "partitions/a/drain")
		deleteFiles(`{"file_count":3,"batch_count":1,"open_batch_count":1}`)
		testutil.ExpectEqual(t, "status of the ended batch", http.StatusNotFound, client.send(http.MethodGet, endedPath, "", nil).statusCode)
		client.verifyResults(openPath, openLines, "completed", "")
		deleteFiles(`{"file_count":1,"batch_count":1,"open_batch_count":0}`)
		time.Sleep(3 * time.Second)
		testutil.ExpectEqual(t, "stored bytes", "0", c.fetchAdminJSON("status?fresh").Get("batches.file_bytes").Raw)
	})
}
