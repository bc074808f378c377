package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/gateway"
	"lengthwise/internal/partition/partitionservice"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

// dividedServerCount is a multiple of every number of partitions in these tests.
const dividedServerCount = 12

// runDividedScript starts three replicas for each name. A single empty name stands for no partitions.
func runDividedScript(t *testing.T, names []string, sidecarCount int, script func(*cluster)) {
	runConfiguredScript(t, dividedServerCount, func(c *cluster) {
		c.replicas, c.PartitionCount, c.ShardCount, c.SlotCount = nil, len(names), 2, 3
		c.addSidecars(sidecarCount)
		for _, name := range names {
			c.listNewPartition(name)
		}
	}, script)
}

// listNewPartition adds three replicas to the configuration, without starting them.
func (c *cluster) listNewPartition(name string) (added []*replica) {
	for range 3 {
		r := newReplica(c, fmt.Sprint("gw", len(c.replicas)))
		r.Partition = name
		c.replicas, added = append(c.replicas, r), append(added, r)
	}
	c.config = c.buildConfig()
	return added
}

// killPartitionReplicas returns the function that starts them again.
func (c *cluster) killPartitionReplicas(name string) repairFunc {
	for _, r := range c.listReplicas(name) {
		r.killProcess(newRandom(1))
	}
	return func() {
		for _, r := range c.listReplicas(name) {
			r.startProcess()
		}
	}
}

func (r *replica) postAdminCall(path, body string, expectedStatus int) string {
	r.cluster.t.Helper()
	reply, err := r.cluster.sendCall(httpCall{
		method: http.MethodPost, address: r.Admin, path: "/admin/v1/" + path, body: body,
	}, time.Minute)
	r.cluster.requireNoError(err)
	if reply.statusCode != expectedStatus {
		r.cluster.t.Fatalf("POST %s: status=%d, expected %d: %s", path, reply.statusCode, expectedStatus, reply.body)
	}
	return string(reply.body)
}

func (r *replica) fetchClusterStatus() (status admin.ClusterStatus, err error) {
	body, err := r.cluster.fetchBody(httpCall{address: r.Admin, path: "/admin/v1/status?fresh"}, callTimeout)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

// waitForDivision waits until the status has, for example, "0:a:6 1:b:6 2:c:fenced" and healthyCount healthy servers.
func (r *replica) waitForDivision(expected string, healthyCount int) {
	r.cluster.t.Helper()
	r.cluster.requireNoError(waitUntilSuccess(func() error {
		status, err := r.fetchClusterStatus()
		if err != nil {
			return err
		}
		var texts []string
		for _, listed := range status.Partitions {
			switch {
			case listed.Number == nil:
				texts = append(texts, listed.Name+":"+listed.State)
			case listed.Problem != "":
				texts = append(texts, fmt.Sprintf("%d:%s:down", *listed.Number, listed.Name))
			case listed.State != "active":
				texts = append(texts, fmt.Sprintf("%d:%s:%s", *listed.Number, listed.Name, listed.State))
			default:
				texts = append(texts, fmt.Sprintf("%d:%s:%d", *listed.Number, listed.Name, listed.ServerCounts["sim"]))
			}
		}
		if actual, count := strings.Join(texts, " "), status.Pools[0].Demand.HealthyServerCount; actual != expected || count != healthyCount {
			return fmt.Errorf("partitions %q with %d healthy servers, expected %q with %d", actual, count, expected, healthyCount)
		}
		return nil
	}))
}

// listOwnServers returns the URLs in the cells that a partition's replicas host.
func (c *cluster) listOwnServers(partitionName string) (urls []string) {
	for _, r := range c.listReplicas(partitionName) {
		status, _ := r.fetchStatus() // A replica that is down has no cells.
		for _, hosted := range status.Cells {
			for _, server := range hosted.Servers {
				urls = append(urls, server.URL)
			}
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}

// startPartition does what the manual says for a new partition.
func (c *cluster) startPartition(name string) {
	added := c.listNewPartition(name)
	c.replicas[0].postAdminCall("reload", "", http.StatusOK)
	for _, r := range added {
		r.startProcess()
	}
	c.foundCluster()
}

// runUntilExit runs a replica that is expected to exit by itself.
func (r *replica) runUntilExit() error {
	r.cluster.network.SetSilent(r.Name, false)
	ctx, cancel := context.WithTimeout(r.cluster.ctx, callTimeout)
	defer cancel()
	return gateway.Run(ctx, (&process{replica: r, disk: newFaultyDisk(r.files, 0)}).buildOptions())
}

func TestClusterSharesItsServersWithNewPartitionsUnderLoad(t *testing.T) {
	runDividedScript(t, []string{""}, dividedServerCount/2, func(c *cluster) {
		first := c.replicas[0]
		storedID := c.requireStatus(first.buildShortRequest(), http.StatusOK).requestID
		first.postAdminCall("settings", `{"set_scheduler":{"max_pause":"50s"}}`, http.StatusOK)
		for _, r := range c.replicas {
			r.Partition = "west"
		}
		c.config = c.buildConfig()
		c.restartReplicas()
		first.waitForDivision("0:west:12", 12)
		for seed, name := range []string{"east", "center"} {
			c.startLoad(uint64(seed), 8*time.Second)
			time.Sleep(time.Second)
			c.startPartition(name)
			c.clients.Wait()
		}
		last := c.replicas[8]
		last.waitForDivision("0:west:4 1:east:4 2:center:4", 12)
		c.requireStatus(httpCall{address: last.Admin, path: "/admin/v1/requests/" + storedID}, http.StatusOK)
		settings := c.requireStatus(httpCall{address: last.Admin, path: "/admin/v1/settings"}, http.StatusOK).body
		testutil.ExpectEqual(c.t, "the live setting applies", true, bytes.Contains(settings, []byte(`"max_pause":"50s"`)))
		c.checkNoError(waitUntilSuccess(c.checkSlotsFree))
		for _, recorded := range c.histories {
			for _, request := range recorded.Requests {
				testutil.ExpectEqual(c.t, "error code", "", request.Clients[0].ErrorCode)
			}
		}
		c.stopAll()
		c.checkPromises()
		c.checkNoError(c.checkNoOverflowBeforeFaults(c.readAttempts()))
		c.checkNoError(checkOnePartitionPerServer(c.readAttempts()))
	})
}

func TestOtherPartitionsManageTheirServersWhileOneIsDown(t *testing.T) {
	runDividedScript(t, []string{"a", "b", "c"}, 0, func(c *cluster) {
		entry := c.listReplicas("b")[0]
		entry.waitForDivision("0:a:4 1:b:4 2:c:4", 12)
		lostURL, otherURL := c.listOwnServers("a")[0], c.listOwnServers("c")[0]
		restart := c.killPartitionReplicas("a")
		entry.waitForDivision("0:a:down 1:b:4 2:c:4", 8)

		entry.postAdminCall("settings", fmt.Sprintf(`{"remove_servers":[%q,%q]}`, otherURL, lostURL), http.StatusServiceUnavailable)
		entry.waitForDivision("0:a:down 1:b:4 2:c:4", 8)
		entry.postAdminCall("settings", fmt.Sprintf(`{"remove_servers":[%q]}`, otherURL), http.StatusOK)
		entry.waitForDivision("0:a:down 1:b:4 2:c:3", 7)
		entry.postAdminCall("settings", fmt.Sprintf(`{"add_servers":[%q],"set_scheduler":{"policy":"fcfs"}}`, otherURL), http.StatusOK)
		entry.waitForDivision("0:a:down 1:b:4 2:c:4", 8)
		status, err := entry.fetchClusterStatus()
		c.requireNoError(err)
		testutil.ExpectEqual(c.t, "a server of a is unreported", true, status.Pools[0].IsUnreported(lostURL))
		testutil.ExpectEqual(c.t, "a server of c is unreported", false, status.Pools[0].IsUnreported(otherURL))

		restart()
		c.replicas[0].waitForDivision("0:a:4 1:b:4 2:c:4", 12)
		time.Sleep(3 * partitionservice.PollInterval)
		status, err = c.replicas[0].fetchClusterStatus()
		c.requireNoError(err)
		testutil.ExpectEqual(c.t, "policy of the partition that was down", "fcfs", status.Pools[0].Policy)
	})
}

func TestFencedPartitionStopsAndCanBeFoundedAgain(t *testing.T) {
	runDividedScript(t, []string{"a", "b", "c"}, 0, func(c *cluster) {
		entry, lost := c.listReplicas("c")[0], c.listReplicas("a")
		entry.waitForDivision("0:a:4 1:b:4 2:c:4", 12)
		drain := fmt.Sprintf(`{"drain_servers":[%q,%q]}`, c.listOwnServers("a")[0], c.listOwnServers("a")[1])
		entry.postAdminCall("settings", drain, http.StatusOK)
		entry.postAdminCall("partitions/a/fence", `{"assume_stopped":true}`, http.StatusConflict)
		for _, r := range lost {
			r.cutPower(newRandom(1))
		}
		time.Sleep(5 * time.Second)
		refusal := entry.postAdminCall("partitions/a/fence", `{}`, http.StatusConflict)
		testutil.ExpectErrorContains(c.t, errors.New(refusal), "--assume-stopped")
		entry.postAdminCall("partitions/A/fence", `{"assume_stopped":true}`, http.StatusOK)
		c.requireNoError(waitUntilSuccess(func() error {
			if status, err := entry.fetchClusterStatus(); err != nil || len(status.Pools[0].Servers.URLs) != 12 ||
				status.Pools[0].Demand.HealthyServerCount != 10 {
				return fmt.Errorf("expected 12 servers of which 2 stay drained: %w", err)
			}
			return nil
		}))

		testutil.ExpectEqual(c.t, "exit after asking", true, errors.Is(lost[0].runUntilExit(), partitionservice.ErrFenced))
		repair := lost[0].disconnectFromPeers(nil)
		testutil.ExpectEqual(c.t, "exit without asking", true, errors.Is(lost[0].runUntilExit(), partitionservice.ErrFenced))
		repair()

		entry.postAdminCall("settings", `{"reset":["servers"]}`, http.StatusOK)
		for _, r := range lost {
			r.eraseDisk(newRandom(1))()
		}
		c.foundCluster()
		entry.waitForDivision("0:a:fenced 1:b:4 2:c:4 3:a:4", 12)
	})
}

func TestRestoredPartitionUsesNoServerThatItHasPassedOn(t *testing.T) {
	runDividedScript(t, []string{"a"}, 0, func(c *cluster) {
		first := c.replicas[0]
		first.waitForDivision("0:a:12", 12)
		first.terminateProcess(nil)
		backup := first.copyDisk()
		first.startProcess()
		c.requireNoError(waitUntilSuccess(c.checkReady))
		c.startPartition("b")
		first.waitForDivision("0:a:6 1:b:6", 12)
		passedURLs := c.listOwnServers("b")

		c.killPartitionReplicas("a")
		// The summaries of b now take longer than the election of the restored replica.
		for _, r := range c.listReplicas("b") {
			c.network.SetLinkDelay(first.Name, r.Name, 50*time.Millisecond)
		}
		first.cutPower(newRandom(1))
		first.files, c.forcedMembers = backup, []string{first.Name}
		first.startProcess()
		for deadline := time.Now().Add(callTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			for _, url := range c.listOwnServers("a") {
				if slices.Contains(passedURLs, url) {
					c.t.Fatalf("the restored partition has %s, expected only partition b to have it", url)
				}
			}
		}
		first.waitForDivision("0:a:6 1:b:6", 12)
	})
}

func TestPartitionWithoutServersAnswersForAWholePool(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) {
		c.replicas, c.PartitionCount, c.KeepsPoolWhole = nil, 2, true
		c.quirks, _ = simserver.GetEngineQuirks(simserver.EngineVLLM)
		c.listNewPartition("a")
		c.listNewPartition("b")
	}, func(c *cluster) {
		c.replicas[0].waitForDivision("0:a:2 1:b:0", 2)
		time.Sleep(2 * partitionservice.PollInterval)
		body := `{"model":"sim","messages":[{"role":"user","content":"a b c d e f g h i j k l m n o p q r s t u v w"}]}`
		for _, call := range []httpCall{{path: "/v1/models"}, {method: http.MethodPost, path: "/v1/messages/count_tokens", body: body}} {
			call.address = c.listReplicas("a")[0].Listen
			expected := c.requireStatus(call, http.StatusOK).body
			call.address = c.listReplicas("b")[0].Listen
			testutil.ExpectEqual(c.t, call.path, string(expected), string(c.requireStatus(call, http.StatusOK).body))
		}
	})
}

func TestFileThatDividesALogIsRefused(t *testing.T) {
	runDividedScript(t, []string{""}, 0, func(c *cluster) {
		for index, r := range c.replicas {
			r.Partition = fmt.Sprint("p", index%2)
		}
		c.config = c.buildConfig()
		reload := c.replicas[0].postAdminCall("reload", "", http.StatusOK)
		testutil.ExpectErrorContains(c.t, errors.New(reload), "share a log")
		moved := c.replicas[1]
		moved.terminateProcess(nil)
		testutil.ExpectEqual(c.t, "the start fails", true, errors.Is(moved.runUntilExit(), replication.ErrIncompatible))
	})
}

func TestMembershipOfAnyPartitionChangesThroughAnyReplica(t *testing.T) {
	runDividedScript(t, []string{"a", "b"}, 0, func(c *cluster) {
		entry, moved := c.replicas[0], c.replicas[5]
		c.requireStatus(httpCall{method: http.MethodDelete, address: entry.Admin, path: "/admin/v1/replicas/GW5"}, http.StatusOK)
		restart := moved.eraseDisk(newRandom(1))
		moved.Partition = "a"
		c.config = c.buildConfig()
		if reload := entry.postAdminCall("reload", "", http.StatusOK); strings.Contains(reload, "error") ||
			strings.Contains(reload, "restart_keys") {
			c.t.Errorf("reload: expected no problem, actual %s", reload)
		}
		restart()
		member, _ := json.Marshal(admin.NewMember(moved.Replica))
		c.replicas[3].postAdminCall("replicas", string(member), http.StatusOK)
		c.requireNoError(waitUntilSuccess(c.checkReady))
		status, err := c.replicas[3].fetchClusterStatus()
		c.requireNoError(err)
		testutil.ExpectEqual(c.t, "ready replicas of a and b", "4 2",
			fmt.Sprint(status.Partitions[0].ReadyReplicaCount, status.Partitions[1].ReadyReplicaCount))
	})
}

func TestOnlyPartitionKeepsWorkingWithoutItsName(t *testing.T) {
	runDividedScript(t, []string{"a"}, 0, func(c *cluster) {
		for _, r := range c.replicas {
			r.Partition = ""
		}
		c.config = c.buildConfig()
		c.restartReplicas()
		added := c.config.Pools[0]
		added.Model, added.Servers = "added", added.Servers[:1]
		c.config = c.buildConfig()
		c.config.Pools = append(c.config.Pools, added)
		entry := c.replicas[0]
		entry.postAdminCall("reload", "", http.StatusOK)
		entry.postAdminCall("settings", fmt.Sprintf(`{"model":"sim","drain_servers":[%q]}`, added.Servers[0].URL), http.StatusOK)
		entry.waitForDivision("0:a:12", 11)
		time.Sleep(time.Second)
		status, err := entry.fetchClusterStatus()
		c.requireNoError(err)
		testutil.ExpectEqual(c.t, "servers of the new pool", 1, len(status.Pools[1].Servers.URLs))
		member, _ := json.Marshal(admin.NewMember(c.replicas[1].Replica))
		entry.postAdminCall("replicas", string(member), http.StatusOK)
	})
}
