package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/config"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

const (
	ledgerResultRetention = 10 * time.Second
	ledgerKeyRetention    = 30 * time.Second
)

var resizingCount = flag.Uint64("resizings", 2, "number of seeds of TestKeysHoldWhileTheClusterGrowsAndShrinks")

// runPartitionedScript starts a cluster whose keys expire after ledgerKeyRetention. edit changes its settings.
func runPartitionedScript(t *testing.T, edit func(*settings), script func(*cluster)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // As in runConfiguredScript.
	synctest.Test(t, func(t *testing.T) {
		initial := settings{
			Seed: 1, PartitionCount: 2, ReplicaCount: 3, ShardCount: 2, ServerCount: 6, SlotCount: 4, TimeScale: 1,
			Engine: "plain", NetworkLatency: time.Millisecond, CheckpointInterval: 5 * time.Second,
			Retention: config.Retention{Results: ledgerResultRetention, Keys: ledgerKeyRetention},
		}
		edit(&initial)
		c := newCluster(t, initial, &operationLog{})
		defer c.stopAll()
		c.startAll()
		time.Sleep(5 * time.Second) // The servers are divided, and all partitions have settled.
		script(c)
	})
}

func (r *replica) buildKeyedStream(key string, reply simtext.Reply) httpCall {
	body := fmt.Sprintf(`{"model":"sim","stream":true,"messages":[{"role":"user","content":"Hi"}],%s}`, reply.AppendField(nil))
	return httpCall{method: http.MethodPost, address: r.Listen, path: chatPath, body: body, idempotencyKey: key}
}

func findPartition(requestID string) uint8 {
	id, _ := request.ParseID(requestID)
	return id.Partition()
}

// findPoolHolder returns the number of the one of two partitions that has all servers.
func (c *cluster) findPoolHolder() uint8 {
	return findPartition(c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK).requestID)
}

func keepPoolWhole(initial *settings) { initial.KeepsPoolWhole = true }

func TestClaimOutlastsTheKeyOfALongRequest(t *testing.T) {
	runPartitionedScript(t, keepPoolWhole, func(c *cluster) {
		holder := c.findPoolHolder()
		key, reply := request.FormatHomeKey(1-holder, "long"), simtext.Reply{Nonce: 1, TokenCount: 3000}
		requestID := c.requireStatus(c.replicas[0].buildKeyedStream(key, reply), http.StatusOK).requestID
		testutil.ExpectEqual(c.t, "partition", holder, findPartition(requestID))
		// A resumption asks only the key's home where the request is.
		resumption := c.replicas[1].buildKeyedStream(key, reply)
		resumption.lastEventID = "1"
		for range 8 {
			time.Sleep(10 * time.Second)
			testutil.ExpectEqual(c.t, "ID", requestID, c.requireStatus(resumption, http.StatusOK).requestID)
		}
		c.requireStatus(c.replicas[5].buildKeyedStream(key, simtext.Reply{Nonce: 2, TokenCount: 1}), http.StatusUnprocessableEntity)
		c.waitForResult(c.replicas[0], requestID)
		time.Sleep(ledgerKeyRetention - 5*time.Second)
		c.requireStatus(resumption, http.StatusGone)
		time.Sleep(10 * time.Second)
		if c.requireStatus(c.replicas[3].buildKeyedStream(key, reply), http.StatusOK).requestID == requestID {
			c.t.Error("expected the expired key to start a new request, although its claim remains")
		}
	})
}

// The copies have different prompts, so each follows its own prefix to a partition, and admission there finds no key.
func TestConcurrentCopiesInTwoPartitionsStartOnce(t *testing.T) {
	runPartitionedScript(t, func(initial *settings) { initial.PartitionCount = 3 }, func(c *cluster) {
		partitions := map[uint8]bool{}
		for round := range 12 {
			var copies sync.WaitGroup
			replies := make([]httpReply, 4)
			for index := range replies {
				call := c.replicas[2*index].buildKeyedStream(request.FormatHomeKey(0, fmt.Sprint(round)), simtext.Reply{TokenCount: 1})
				call.body = strings.Replace(call.body, "Hi", strings.Repeat(fmt.Sprint(round, index, " "), 2500), 1)
				copies.Go(func() { replies[index], _ = c.sendCall(call, callTimeout) })
			}
			copies.Wait()
			slices.SortFunc(replies, func(left, right httpReply) int { return left.statusCode - right.statusCode })
			testutil.ExpectEqual(c.t, "statuses", "200 422 422 422",
				fmt.Sprint(replies[0].statusCode, replies[1].statusCode, replies[2].statusCode, replies[3].statusCode))
			partitions[findPartition(replies[0].requestID)] = true
		}
		testutil.ExpectEqual(c.t, "a request is outside its key's home", true, partitions[1] || partitions[2])
		c.requireNoError(waitUntilSuccess(c.checkSlotsFree))
	})
}

func TestPartitionThatIsDownFailsOnlyItsOwnCalls(t *testing.T) {
	for name, stop := range map[string]func(*replica, *rand.Rand) repairFunc{
		"killed": (*replica).killProcess, "silent": (*replica).cutPower,
	} {
		t.Run(name, func(t *testing.T) {
			runPartitionedScript(t, func(initial *settings) { initial.PartitionCount = 3 }, func(c *cluster) {
				entry, reply := c.listReplicas("c")[0], simtext.Reply{Nonce: 1, TokenCount: 5}
				stored := entry.buildKeyedStream(request.FormatHomeKey(0, "stored"), reply)
				storedID := c.requireStatus(stored, http.StatusOK).requestID
				testutil.ExpectEqual(c.t, "partition", 0, findPartition(storedID))
				for _, r := range c.listReplicas("a") {
					stop(r, newRandom(1))
				}
				time.Sleep(2 * time.Second)
				requireAtOnce := func(call httpCall, expectedStatus int) {
					startTime := time.Now()
					if c.requireStatus(call, expectedStatus); time.Since(startTime) > 300*time.Millisecond {
						c.t.Errorf("%+v took %s, expected no wait for the partition", call, time.Since(startTime))
					}
				}
				requireAtOnce(httpCall{address: entry.Listen, path: requestsPath + storedID}, http.StatusServiceUnavailable)
				requireAtOnce(stored, http.StatusServiceUnavailable)
				requireAtOnce(entry.buildKeyedStream(request.FormatHomeKey(0, "new"), reply), http.StatusServiceUnavailable)
				for index := range 12 {
					requireAtOnce(entry.buildKeyedStream("", reply), http.StatusOK)
					requireAtOnce(entry.buildKeyedStream(request.FormatHomeKey(uint8(1+index%2), fmt.Sprint(index)), reply), http.StatusOK)
				}
				c.requireNoError(entry.checkReady())
			})
		})
	}
}

func TestResponsesAndKeylessRetriesCrossPartitions(t *testing.T) {
	runPartitionedScript(t, func(*settings) {}, func(c *cluster) {
		var ids []string
		var inputTokenCount int64
		for turn := range uint8(4) {
			previous := "null"
			if turn > 0 {
				previous = fmt.Sprintf("%q", ids[turn-1])
			}
			reply := c.requireStatus(httpCall{
				method: http.MethodPost, address: c.replicas[turn].Listen, path: "/v1/responses",
				body:           fmt.Sprintf(`{"model":"sim","max_output_tokens":16,"input":"turn","previous_response_id":%s}`, previous),
				idempotencyKey: request.FormatHomeKey(turn%2, fmt.Sprint(turn)),
			}, http.StatusOK)
			testutil.ExpectEqual(c.t, "partition", turn%2, findPartition(reply.requestID))
			count := gjson.GetBytes(reply.body, "usage.input_tokens").Int()
			if count <= inputTokenCount {
				c.t.Errorf("turn %d has %d input tokens, expected more than the %d of the last", turn, count, inputTokenCount)
			}
			ids, inputTokenCount = append(ids, gjson.GetBytes(reply.body, "id").Str), count
		}
		c.requireStatus(httpCall{method: http.MethodDelete, address: c.replicas[5].Listen, path: "/v1/responses/" + ids[0]}, http.StatusOK)
		reply, err := c.sendCall(httpCall{
			method: http.MethodPost, address: c.replicas[0].Listen, path: "/v1/responses",
			body: fmt.Sprintf(`{"model":"sim","input":"turn","previous_response_id":%q}`, ids[3]),
		}, callTimeout)
		c.requireNoError(err)
		testutil.ExpectEqual(c.t, "a deleted turn ends the conversation", true, strings.Contains(string(reply.body), "deleted"))

		c.replicas[0].sendAsSDK(0, time.Second)
		time.Sleep(sdkBackoff)
		retryTime := time.Now()
		c.expectCreation("retry in another partition", c.replicas[4].sendAsSDK(1, callTimeout), retryTime, true)
		c.expectCreation("retry after the delivery", c.replicas[1].sendAsSDK(1, callTimeout), retryTime, false)
	})
}

// keyLedger submits a new key several times a second, and repeats earlier ones on random replicas.
type keyLedger struct {
	cluster *cluster
	mutex   sync.Mutex
	// entries lists the replicas that clients use.
	entries []*replica
	// answerCounts is keyed by the status.
	answerCounts map[int]int
	partitions   map[uint8]bool
}

func (ledger *keyLedger) setEntries(entries []*replica) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.entries = slices.Clone(entries)
}

func (ledger *keyLedger) run(ctx context.Context) {
	for nonce := uint64(1); timing.Sleep(ctx, 400*time.Millisecond); nonce++ {
		ledger.cluster.clients.Go(func() { ledger.followKey(nonce) })
	}
}

// followKey sends three copies of a call at once, and then further ones for as long as the key cannot have expired.
func (ledger *keyLedger) followKey(nonce uint64) {
	var (
		copies  sync.WaitGroup
		firstID string
	)
	c, deadline := ledger.cluster, time.Now().Add(ledgerKeyRetention-callTimeout)
	send := func(random *rand.Rand, tokenCount int) {
		ledger.mutex.Lock()
		call := drawElement(random, ledger.entries...).buildKeyedStream(fmt.Sprint(nonce), simtext.Reply{Nonce: nonce, TokenCount: tokenCount})
		isStored := firstID != ""
		ledger.mutex.Unlock()
		reply, err := c.sendCall(call, callTimeout)
		ledger.mutex.Lock()
		defer ledger.mutex.Unlock()
		ledger.answerCounts[reply.statusCode]++
		switch status := reply.statusCode; {
		case err != nil || status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests && !isStored:
		case status == http.StatusUnprocessableEntity && tokenCount != 10, status == http.StatusGone && tokenCount == 10:
		case status == http.StatusOK && tokenCount == 10 && (firstID == "" || firstID == reply.requestID):
			firstID, ledger.partitions[findPartition(reply.requestID)] = reply.requestID, true
		default:
			c.checkNoError(fmt.Errorf("key %d of request %q got status=%d and ID %q from %s: %s",
				nonce, firstID, status, reply.requestID, call.address, reply.body))
		}
	}
	for index := range uint64(3) {
		copies.Go(func() { send(newRandom(4*nonce+index), 10) })
	}
	copies.Wait()
	for random := newRandom(4*nonce + 3); timing.Sleep(c.ctx, drawDuration(random, 10*time.Second)) && time.Now().Before(deadline); {
		if send(random, 10); firstID != "" && time.Now().Before(deadline) && random.IntN(3) == 0 {
			send(random, 11)
		}
	}
}

// crashReplicas disturbs one replica after the other until stop is called.
func (c *cluster) crashReplicas(targets []*replica, random *rand.Rand) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var injector sync.WaitGroup
	injector.Go(func() {
		for timing.Sleep(ctx, drawDuration(random, 2*time.Second)) {
			target := drawElement(random, targets...)
			inject := drawElement(random, target.killProcess, target.cutPower, target.pauseProcess, target.disconnectFromPeers)
			c.logger.Info("INJECTED", "target", target.Name)
			repair := inject(random)
			time.Sleep(drawDuration(random, 3*time.Second))
			repair()
			time.Sleep(2 * time.Second)
		}
	})
	return func() {
		cancel()
		injector.Wait()
	}
}

func (c *cluster) repeatAdminCall(entry *replica, method, path string) {
	c.t.Helper()
	c.requireNoError(waitUntilSuccess(func() error {
		_, err := c.fetchBody(httpCall{method: method, address: entry.Admin, path: "/admin/v1/" + path, body: "{}"}, membershipCallTimeout)
		return err
	}))
}

// TestKeysHoldWhileTheClusterGrowsAndShrinks follows the manual from six voters to three partitions, and then drains
// the original one.
func TestKeysHoldWhileTheClusterGrowsAndShrinks(t *testing.T) {
	for seed := range *resizingCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runPartitionedScript(t, func(initial *settings) {
				initial.Seed, initial.PartitionCount, initial.ReplicaCount = seed, 0, 6
			}, func(c *cluster) { c.growAndShrink(newRandom(seed)) })
		})
	}
}

func (c *cluster) growAndShrink(random *rand.Rand) {
	original, moved := c.replicas[:3:3], c.replicas[3:]
	c.startFrontends(1) // It runs through all changes.
	frontends := []*replica{c.frontends[0].entry}
	ledger := &keyLedger{
		cluster: c, entries: slices.Concat(original, frontends), answerCounts: map[int]int{}, partitions: map[uint8]bool{},
	}
	ctx, stopLedger := context.WithCancel(c.ctx)
	c.clients.Go(func() { ledger.run(ctx) })
	for _, r := range moved {
		c.repeatAdminCall(original[0], http.MethodDelete, "replicas/"+r.Name)
		r.eraseDisk(random)
	}
	for index, r := range c.replicas {
		r.Partition = formatPartitionName(index / 3)
	}
	c.config = c.buildConfig()
	// In half of the seeds, one replica keeps its old configuration until after the founding of the second partition.
	lateIndex := random.IntN(2 * len(original))
	restart := func(r *replica) {
		r.terminateProcess(random)()
		c.requireNoError(waitUntilSuccess(r.checkReady))
	}
	for index, r := range original {
		if index != lateIndex {
			restart(r)
		}
	}
	for _, r := range moved {
		r.startProcess()
	}
	if time.Sleep(time.Second); lateIndex < len(original) {
		// If that replica leads the catalog, the partition is founded, but joins only after the restart.
		_, _ = c.sendCall(moved[0].buildInitCall(), callTimeout)
		time.Sleep(drawDuration(random, 5*time.Second))
		restart(original[lateIndex])
	}
	c.repeatAdminCall(moved[0], http.MethodPost, "init")
	ledger.setEntries(slices.Concat(c.replicas, frontends))
	stopCrashes := c.crashReplicas(c.replicas, newRandom(random.Uint64()))
	time.Sleep(drawDuration(random, ledgerKeyRetention))
	stopCrashes()

	added := c.listNewPartition("c")
	c.repeatAdminCall(moved[1], http.MethodPost, "reload")
	for _, r := range added {
		r.startProcess()
	}
	stopCrashes = c.crashReplicas(c.replicas, newRandom(random.Uint64()))
	c.repeatAdminCall(added[0], http.MethodPost, "init")
	ledger.setEntries(slices.Concat(c.replicas, frontends))
	time.Sleep(drawDuration(random, 10*time.Second))
	c.repeatAdminCall(added[1], http.MethodPost, "partitions/a/drain")
	time.Sleep(ledgerKeyRetention)
	stopCrashes()
	added[0].waitForDivision("0:a:retired 1:b:3 2:c:3", 6)
	ledger.setEntries(slices.Concat(c.replicas[3:], frontends))
	c.killPartitionReplicas("a")
	stopLedger()
	c.clients.Wait()

	for index := range 20 {
		c.requireStatus(added[index%3].buildKeyedStream(fmt.Sprint("last", index), simtext.Reply{TokenCount: 1}), http.StatusOK)
	}
	idsByNonce := map[uint64]string{0: ""}
	for _, record := range c.readAttempts() {
		if first, exists := idsByNonce[record.Nonce]; record.Nonce != 0 && exists && first != record.RequestID {
			c.t.Errorf("key %d reached servers as %s and as %s", record.Nonce, first, record.RequestID)
		}
		idsByNonce[record.Nonce] = record.RequestID
	}
	counts := ledger.answerCounts
	c.t.Logf("summary: answers by status %v", counts)
	if len(ledger.partitions) != 3 || counts[http.StatusGone] == 0 || counts[http.StatusUnprocessableEntity] == 0 ||
		counts[http.StatusServiceUnavailable] > counts[http.StatusOK]/4 {
		c.t.Errorf("expected requests in all partitions, each verdict, and few 503s, actual %v and %v", ledger.partitions, counts)
	}
}
