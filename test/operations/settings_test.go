package operations

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

func TestSettingsApplyUnderLoadAndSurviveRestarts(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	stopAndCheck := f.startLoad(f.GetURLs())
	f.expectCommandError(`did you mean "max_wait"?`, "settings", "set", "maxwait=5s")
	f.expectCommandError("max_wait: expected a positive duration", "settings", "set", "policy=fcfs", "max_wait=5")
	expectText(t, "sim policy default file", f.runCommand("settings", "show"))

	expectText(t, "sim max_wait 20s live", f.runCommand("settings", "set", "Policy=FCFS", "scheduler.max-wait=20s"))
	f.runCommand("server", "remove", f.Servers[1].URL)
	hasChanges := func(pool admin.PoolStatus) bool {
		return pool.Policy == "fcfs" && pool.MaxWait == 20000 && len(pool.Servers.URLs) == 1
	}
	f.waitForPool("the changes apply", hasChanges)
	stopAndCheck()

	for _, gateway := range f.Gateways {
		gateway.Kill()
	}
	testutil.RequireNoError(t, f.Gateways[0].WipeData())
	testutil.RequireNoError(t, f.StartGateways(t.Context()))
	f.waitForPool("the changes apply after the restart", hasChanges)

	expectText(t, "sim max_wait 10s file sim policy fcfs live", f.runCommand("settings", "reset", "max_wait"))
	f.runCommand("settings", "reset", "scheduler", "servers")
	f.waitForPool("the file applies again", func(pool admin.PoolStatus) bool { return pool.Policy != "fcfs" && len(pool.Servers.URLs) == 2 })
}

// startQueuedRequest fills a pool of one slot with a long reply, and has a background request accepted behind it.
// The returned function waits for that request's completion.
func startQueuedRequest(t *testing.T, scheduler config.Scheduler) (fixture, func()) {
	f := startFixture(t, devcluster.Options{GatewayCount: 1, ServerCount: 1, SlotCount: 1, EditConfig: func(generated *config.Config) { generated.Scheduler = scheduler }})
	testutil.RequireNoError(t, f.Servers[0].SetFaults(t.Context(), throttled))
	f.startCall(f.Gateways[0], clientCall{tokenCount: 3000, headers: map[string]string{"Idempotency-Key": "running"}})
	testutil.WaitUntil(t, "the slot is busy", func() bool { return f.getServerStatus(f.Servers[0]).RunningCount == 1 })
	body := `{"model":"sim","background":true,"max_output_tokens":16,"input":"a"}`
	queued := f.requireStatus(http.StatusOK, f.sendRequest(http.MethodPost, f.Gateways[0].URL+"/v1/responses", apiKey, body, nil))
	f.waitForPool("one request is queued", func(pool admin.PoolStatus) bool { return pool.QueuedCount == 1 })
	return f, func() {
		testutil.WaitUntil(t, "the queued request completes", func() bool {
			url := f.Gateways[0].URL + "/v1/requests/" + queued.header.Get("X-Request-Id")
			return f.sendRequest(http.MethodGet, url, apiKey, "", nil).Get("status").Str == "completed"
		})
	}
}

func TestAcceptedRequestsSurviveSettingsChange(t *testing.T) {
	t.Parallel()
	t.Run("lower max_wait and a restart", func(t *testing.T) {
		f, waitForCompletion := startQueuedRequest(t, config.Scheduler{Policy: "fcfs", MaxWait: 24 * time.Hour})
		f.runCommand("settings", "set", "max_wait=100ms")
		f.requireStatus(http.StatusTooManyRequests, f.sendCall(f.Gateways[0], clientCall{}))
		time.Sleep(200 * time.Millisecond)
		f.Gateways[0].Kill()
		testutil.RequireNoError(t, f.StartGateways(t.Context()))
		testutil.RequireNoError(t, f.Servers[0].SetFaults(t.Context(), simserver.Faults{}))
		waitForCompletion()
	})
	t.Run("policy without preemption", func(t *testing.T) {
		// The running reply keeps its slot for twice the release delay.
		f, waitForCompletion := startQueuedRequest(t, config.Scheduler{MaxWait: 12 * time.Second, QuantumTokenCount: 128, ReleaseDelay: 2 * time.Second})
		f.runCommand("settings", "set", "policy=fcfs")
		waitForCompletion()
	})
}

func TestPoolsHaveOwnBounds(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerCount: 1, SlotCount: 1, EditConfig: func(generated *config.Config) {
		generated.Scheduler = config.Scheduler{Policy: "fcfs", MaxWait: 2 * time.Second}
		generated.Pools = append(generated.Pools, config.Pool{
			Model: "batch", Slots: 1, Continuation: "prefill", Scheduler: config.Scheduler{MaxWait: 24 * time.Hour},
			Servers: []config.Server{{URL: startServer(t, simserver.Options{Model: "batch", SlotCount: 1}, func(*http.Request) {})}},
		})
	}})
	gateway := f.Gateways[0]
	testutil.RequireNoError(t, f.Servers[0].SetFaults(t.Context(), throttled))
	for range 2 {
		f.startCall(gateway, clientCall{model: "batch", tokenCount: 8000})
	}
	testutil.WaitUntil(t, "the batch pool queues", func() bool { return f.getStatus(gateway).Pools[1].QueuedCount == 1 })
	f.requireStatus(http.StatusOK, f.sendCall(gateway, clientCall{}))
	f.startCall(gateway, clientCall{tokenCount: 8000})
	testutil.WaitUntil(t, "the first pool is full", func() bool { return f.getServerStatus(f.Servers[0]).StartedCount == 2 })
	f.requireStatus(http.StatusTooManyRequests, f.sendCall(gateway, clientCall{}))

	f.expectCommandError("requires a model", "server", "add", f.Servers[0].URL)
	expectText(t, "batch max_wait 24h0m0s file", f.runCommand("settings", "set", "--model", "sim", "max_wait=12h"))
	f.waitForPool("max_wait has risen", func(pool admin.PoolStatus) bool { return pool.MaxWait > 2000 })
	f.startCall(gateway, clientCall{})
	f.waitForPool("the first pool queues", func(pool admin.PoolStatus) bool { return pool.QueuedCount == 1 && pool.LastMinute.RefusedCount == 1 })
}
