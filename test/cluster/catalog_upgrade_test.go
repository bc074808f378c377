package cluster

import (
	"fmt"
	"net/http"
	"testing"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// The catalog is empty after the upgrade, and the sidecars keep every slot busy, although a description needs one.
func TestFullPoolOfPreviousReleaseKeepsItsRequestsAndServerChanges(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("-old-binary is not set")
	}
	const slotCount, quantumTokenCount = 2, 100
	f := startFixture(t, devcluster.Options{
		GatewayBinary: *oldBinary, ServerCount: 4, SidecarCount: 4, SlotCount: slotCount,
		ServerArguments: []string{"--engine", simserver.EngineVLLM},
		EditConfig: func(generated *config.Config) {
			pool := &generated.Pools[0]
			pool.Servers, pool.Continuation, pool.Scheduler.QuantumTokenCount = pool.Servers[:3], "auto",
				quantumTokenCount
		},
	})
	gateway, drained, removed, added := f.Gateways[0], f.Sidecars[1].URL, f.Sidecars[2].URL, f.Sidecars[3].URL
	change := fmt.Sprintf(`{"drain_servers":[%q],"remove_servers":[%q],"add_servers":[%q]}`, drained, removed, added)
	overrides := sendRequest(t, http.MethodPost, gateway.AdminURL+"/admin/v1/settings", change,
		nil).readJSON().Get("overrides")
	waitForPool := func(query, expected string) {
		testutil.WaitUntil(t, query+" is "+expected, func() bool {
			status := sendRequest(t, http.MethodGet, gateway.AdminURL+"/admin/v1/status", "", nil).readJSON()
			return status.Get("pools.0."+query).Raw == expected
		})
	}
	waitForPool("slots.free", fmt.Sprint(2*slotCount))

	f.setServerFaults(throttled)
	var streams []*stream
	submitRequests := func(count, tokenCount int) {
		for range count {
			request := chatRequest{tokenCount: tokenCount, idempotencyKey: fmt.Sprint(len(streams))}
			streams = append(streams, openStream(t, gateway, request))
		}
	}
	submitRequests(2*slotCount, longTokenCount)
	for _, s := range streams {
		s.readTokens(2 * quantumTokenCount)
	}
	submitRequests(2*slotCount, longTokenCount)
	submitRequests(1, 5)
	waitForPool("[running_count,paused_count,queued_count]", "[4,4,1]")

	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(t, err)
	for _, upgraded := range f.Gateways {
		upgraded.Kill()
		upgraded.SetBinary(binary)
	}
	f.restartGateways()
	for index := range streams {
		s := streams[len(streams)-1-index] // The queued one must end while the others are slow.
		s.resumeByKey(gateway)
		s.requireIntactReply()
		f.setServerFaults(simserver.Faults{})
	}
	actual := sendRequest(t, http.MethodGet, gateway.AdminURL+"/admin/v1/settings", "", nil).readJSON().Get("overrides")
	testutil.ExpectEqual(t, "changed servers", 3, len(actual.Get("sim.servers").Map()))
	testutil.ExpectEqual(t, "overrides", overrides.Raw, actual.Raw)
}
