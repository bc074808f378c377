package simulation

import (
	"context"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

var batchSeedCount = flag.Uint64("batches", 1, "number of seeds of the tests of batches under faults")

func TestBatchBelongsToItsCaller(t *testing.T) {
	runConfiguredScript(t, 1, func(c *cluster) {
		c.config.Pools[0].CacheIsolation = "assume"
		for _, r := range c.replicas {
			r.hasSecondCaller.Store(true)
		}
	}, func(c *cluster) {
		c.startFrontends(1)
		client, other := c.newBatchClient(c.listEntries()...), c.newBatchClient(c.listEntries()...)
		other.key += "-2"
		lines := lineSet{count: 6, tokenCount: 20}
		fileID := client.uploadFile(lines.buildFile())
		testutil.ExpectEqual(t, "content", lines.buildFile(), client.downloadFile(fileID))
		batchID := client.requireJSON(client.sendCreation(fileID, "24h", "key")).Get("id").Str
		testutil.ExpectEqual(t, "ID of a retry", batchID, client.requireJSON(client.sendCreation(fileID, "24h", "key")).Get("id").Str)
		testutil.ExpectEqual(t, "status of a conflict", http.StatusUnprocessableEntity, client.sendCreation(fileID, "1h", "key").statusCode)
		testutil.ExpectEqual(t, "status of another's creation", http.StatusNotFound, other.sendCreation(fileID, "24h", "key").statusCode)
		outputID := client.verifyResults(batchesPath+"/"+batchID, lines, "completed", "").Get("output_file_id").Str
		for _, call := range []string{
			"GET /v1/files/" + fileID, "GET /v1/files/" + outputID + "/content", "DELETE /v1/files/" + fileID,
			"GET /v1/batches/" + batchID, "POST /v1/batches/" + batchID + "/cancel",
		} {
			method, path, _ := strings.Cut(call, " ")
			testutil.ExpectEqual(t, "status of another's "+call, http.StatusNotFound, other.send(method, path, "", nil).statusCode)
		}
		for query, expected := range map[string][]string{
			"files": {outputID, fileID, "false"}, "files?order=asc&limit=1": {fileID, "true"},
			"files?after=" + outputID: {fileID, "false"}, "files?purpose=batch_output": {outputID, "false"},
			"files?purpose=vision": {"false"}, "batches": {batchID, "false"},
		} {
			page := client.fetchJSON(http.MethodGet, "/v1/"+query)
			testutil.ExpectEqual(t, query, fmt.Sprint(expected), fmt.Sprint(page.Get("[data.#.id,has_more]|@flatten").Array()))
			testutil.ExpectEqual(t, "another's "+query, "[]", other.fetchJSON(http.MethodGet, "/v1/"+query).Get("data").Raw)
		}
	})
}

func TestBadInputIsReportedWithItsLineNumber(t *testing.T) {
	runConfiguredScript(t, 1, func(c *cluster) { c.config.Limits.MaxStoredFileBytes = 2 << 20 }, func(c *cluster) {
		c.startFrontends(1)
		client, valid := c.newBatchClient(c.listEntries()...), lineSet{count: 2, tokenCount: 5}.buildFile()
		state := client.waitForBatch(client.startBatch(valid+"\n{\n"+`{"custom_id":"3","body":{"model":"absent","messages":[{"role":"user","content":"Hi"}]}}`, "24h"), nil)
		testutil.ExpectEqual(t, "status and errors", `["failed",["invalid_json_line","model_not_found"],[4,5]]`,
			state.Get("[status,errors.data.#.code,errors.data.#.line]").Raw)
		testutil.ExpectEqual(t, "requests of the failed batch", 0, c.countLineRequests())

		state = client.waitForBatch(client.startBatch(valid+"\n"+`{"custom_id":"3","body":{"model":"sim"}}`, "24h"), nil)
		testutil.ExpectEqual(t, "status and counts", `["completed",2,1]`, state.Get("[status,request_counts.completed,request_counts.failed]").Raw)
		testutil.ExpectEqual(t, "error record", `["3",4,400,"messages"]`, gjson.Get(client.downloadFile(state.Get("error_file_id").Str),
			"[custom_id,line,response.status_code,response.body.error.param]").Raw)

		storedSize := c.fetchAdminJSON("status?fresh").Get("batches.file_bytes").Int()
		for expected, reply := range map[string]httpReply{
			"400 invalid_value":  client.sendUpload(valid, "purpose", "vision"),
			"413 too_many_lines": client.sendUpload(strings.Repeat("{}\n", 50_001), "purpose", "batch"),
			"507 storage_full":   client.sendUpload(strings.Repeat("x", 3<<20), "purpose", "batch"),
		} {
			testutil.ExpectEqual(t, "refusal", expected, fmt.Sprint(reply.statusCode, " ", gjson.GetBytes(reply.body, "error.code")))
		}
		time.Sleep(3 * time.Second)
		testutil.ExpectEqual(t, "stored bytes after the refusals", storedSize, c.fetchAdminJSON("status?fresh").Get("batches.file_bytes").Int())
	})
}

func TestBatchYieldsToChatAndIsCancelled(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		client, lines := c.newBatchClient(c.replicas...), lineSet{count: 200, tokenCount: 60}
		path := client.startBatch(lines.buildFile(), "24h")
		client.waitForCompletedLines(path, 4)
		c.expectImmediateReplies()
		progress := c.fetchAdminJSON("status?fresh").Get("batches")
		testutil.ExpectEqual(t, "progress", `[1,"simulation","sim",200,false]`,
			progress.Get("[open_count,batches.0.caller,batches.0.model,batches.0.line_count,batches.0.is_aging]").Raw)
		testutil.ExpectInRange(t, "pending lines", 150, 196, progress.Get("pending_line_count").Int())

		// The next driver must find the requests of this one.
		testutil.ExpectEqual(t, "status", "cancelling", client.fetchJSON(http.MethodPost, path+"/cancel").Get("status").Str)
		repair := leader.killProcess(client.random)
		state := client.verifyResults(path, lines, "cancelled", "batch_cancelled")
		testutil.ExpectInRange(t, "completed lines", 4, 60, state.Get("request_counts.completed").Int())
		repair()
		requestCount := c.countLineRequests()
		time.Sleep(10 * time.Second)
		testutil.ExpectEqual(t, "requests after the cancellation", requestCount, c.countLineRequests())
		testutil.ExpectEqual(t, "running attempts", 0, c.countRunningAttempts())
	})
}

// saturatePool keeps every slot busy with long replies of normal priority.
func (c *cluster) saturatePool() (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	for index := range uint64(c.ServerCount*c.SlotCount + 1) {
		c.clients.Go(func() {
			for nonce := 1000 * index; timing.Sleep(ctx, pollInterval); nonce++ {
				c.readTimedReply(c.replicas[0].buildReplyCall("", simtext.Reply{Nonce: nonce + 1, TokenCount: 1000}))
			}
		})
	}
	return func() {
		cancel()
		c.clients.Wait()
	}
}

func TestBatchAgesToMeetItsWindow(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		defer c.saturatePool()()
		time.Sleep(5 * time.Second)
		client, lines := c.newBatchClient(c.replicas...), lineSet{count: 40, tokenCount: 10}
		path := client.startBatch(lines.buildFile(), "2m")
		time.Sleep(25 * time.Second)
		testutil.ExpectEqual(t, "requests in the first quarter", 0, c.countLineRequests())
		time.Sleep(45 * time.Second)
		testutil.ExpectInRange(t, "requests after half of the aging", 15, 25, c.countLineRequests())
		client.verifyResults(path, lines, "completed", "")
	})
}

func TestBatchExpiresWithoutCapacity(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		client, lines, startTime := c.newBatchClient(c.replicas...), lineSet{count: 300, tokenCount: 100}, time.Now()
		state := client.verifyResults(client.startBatch(lines.buildFile(), "1m"), lines, "expired", "batch_expired")
		testutil.ExpectInRange(t, "duration", time.Minute, 70*time.Second, time.Since(startTime))
		testutil.ExpectInRange(t, "completed lines", 20, 40, state.Get("request_counts.completed").Int())
	})
}

func TestFilesAreErasedAfterTheirDeletionOrExpiry(t *testing.T) {
	runConfiguredScript(t, 1, func(c *cluster) { c.config.Retention.Files = 5 * time.Minute }, func(c *cluster) {
		client, lines := c.newBatchClient(c.replicas...), lineSet{count: 30, tokenCount: 100, padding: cryptorand.Text()}
		path := client.startBatch(lines.buildFile(), "24h")
		inputPath := filesPath + "/" + client.fetchJSON(http.MethodGet, path).Get("input_file_id").Str
		client.fetchJSON(http.MethodDelete, inputPath)
		testutil.ExpectEqual(t, "status of the deleted file", http.StatusNotFound, client.send(http.MethodGet, inputPath, "", nil).statusCode)
		outputID := client.verifyResults(path, lines, "completed", "").Get("output_file_id").Str
		testutil.ExpectInRange(t, "files with a prompt at first", 1, 100, len(c.listFilesWith(lines.padding)))

		// The output must outlast the body store's sweeps, and a restart from a checkpoint.
		output := client.downloadFile(outputID)
		time.Sleep(4 * time.Minute)
		c.restartReplicasTogether()
		testutil.ExpectEqual(t, "output before its expiry", output, client.downloadFile(outputID))
		time.Sleep(2 * time.Minute)
		for _, collection := range []string{filesPath, batchesPath} {
			testutil.ExpectEqual(t, collection+" after the expiry", "[]", client.fetchJSON(http.MethodGet, collection).Get("data").Raw)
		}
		time.Sleep(erasureBound - time.Minute)
		testutil.ExpectEqual(t, "files with a prompt", "", strings.Join(c.listFilesWith(lines.padding), " "))
		for _, r := range c.replicas {
			testutil.ExpectEqual(t, "bytes of files on "+r.Name, 0, r.countBodyBytes())
		}
	})
}

func TestFileIsOnAMajorityWhenItsIDIsReturned(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		random := rand.New(rand.NewPCG(1, 1))
		var content strings.Builder
		for content.Len() < 5<<19 {
			fmt.Fprintf(&content, "%x", random.Uint64())
		}
		lagging := c.listFollowers(leader)[0]
		if lagging == follower {
			lagging = c.listFollowers(leader)[1]
		}
		repair := lagging.killProcess(random)
		fileID := c.newBatchClient(follower).uploadFile(content.String())
		repairs := []repairFunc{leader.cutPower(random), follower.cutPower(random), repair}
		for _, repair := range repairs {
			repair()
		}
		c.requireNoError(waitUntilSuccess(c.checkReady))
		for _, r := range []*replica{leader, follower} {
			r.eraseDisk(random)()
			c.requireNoError(waitUntilSuccess(c.checkReady))
		}
		for _, r := range c.replicas {
			testutil.ExpectEqual(t, "content on "+r.Name+" is equal", true, content.String() == c.newBatchClient(r).downloadFile(fileID))
		}
	})
}

func TestEveryLineGetsOneResultUnderFaults(t *testing.T) {
	for seed := range *batchSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runPartitionedScript(t, func(initial *settings) {
				initial.Seed, initial.Retention.Results, initial.Retention.Keys = seed, time.Hour, 24*time.Hour
			}, func(c *cluster) {
				c.startFrontends(1)
				random := rand.New(rand.NewPCG(seed, 2))
				client, lines := c.newBatchClient(c.listEntries()...), lineSet{count: 700, tokenCount: 50, padding: strings.Repeat("word ", 400)}
				stopFaults := c.crashReplicas(c.replicas, random)
				path := client.startBatch(lines.buildFile(), "24h")
				client.waitForCompletedLines(path, 400)
				stopFaults()
				repair := c.isolatePartition(formatPartitionName(random.IntN(2)), random.IntN(2) == 0)
				time.Sleep(10 * time.Second)
				repair()
				c.restartReplicasTogether()
				client.verifyResults(path, lines, "completed", "")
				testutil.ExpectEqual(t, "requests", lines.count, c.countLineRequests())
				testutil.ExpectEqual(t, "batches", 1, client.fetchJSON(http.MethodGet, batchesPath).Get("data.#").Int())
			})
		})
	}
}

func TestLineRunsAgainIfItsReplyExpiresUnread(t *testing.T) {
	runPartitionedScript(t, keepPoolWhole, func(c *cluster) {
		holder := int(c.findPoolHolder())
		client, lines := c.newBatchClient(c.listReplicas(formatPartitionName(1-holder))...), lineSet{count: 100, tokenCount: 100}
		path := client.startBatch(lines.buildFile(), "24h")
		client.waitForCompletedLines(path, 1)
		repair := c.isolatePartition(formatPartitionName(holder), false)
		time.Sleep(2 * ledgerResultRetention)
		repair()
		client.verifyResults(path, lines, "completed", "")
		testutil.ExpectInRange(t, "requests", lines.count+1, 2*lines.count, c.countLineRequests())
	})
}
