//go:build faults && linux

package faults

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"lengthwise/internal/config"
	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/devcluster"
)

// checkpointDuration is long enough for every replica to move its first results from the log to the state.
const checkpointDuration = 20 * time.Second

// upgradeGrace is the time that the manual gives the replicas to exit before an upgrade.
const upgradeGrace = time.Second

// resultReaderCount is the number of concurrent reads of stored results.
const resultReaderCount = 8

var oldBinary = flag.String("old-binary", "", "run only the upgrade, from this executable of the previous release")

// TestUpgrade first upgrades one replica alone and rolls it back, and then restarts all replicas together with this
// build, under load. If there are sidecars, half of them keep the previous release to the end, and so does a proxy. After
// further crashes, every replica must still return each result that was completed before them.
func TestUpgrade(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("-old-binary is not set")
	}
	h := startHarness(t, *oldBinary)
	newBinary, err := devcluster.FindBinary()
	h.requireNoError(err)
	h.load.keepsDigests.Store(true)
	stopArrivals := h.load.startBaseLoad()
	if len(h.Sidecars) > 0 {
		stopArrivals = h.addLoadThroughOldProxy(stopArrivals)
	}
	time.Sleep(checkpointDuration / 2)
	upgradeOne := func(h *harness) repairFunc { return h.upgradeOneReplica(newBinary) }
	h.runFault(faultKind{"upgrade-one", upgradeOne, crashStallTarget})
	time.Sleep(checkpointDuration / 2)
	h.load.startReportBurst()
	time.Sleep(warmUpDuration)

	for _, gateway := range h.Gateways {
		gateway.SetBinary(newBinary)
	}
	h.runFault(faultKind{name: "upgrade", inject: targetGateways((*harness).selectAll, (*harness).stopGatewaysTogether)})
	h.runFault(faultKind{"kill-leader", targetGateways((*harness).selectLeader, (*harness).killGateways), crashStallTarget})
	if sidecars := h.Sidecars[:len(h.Sidecars)/2]; len(sidecars) > 0 {
		for _, sidecar := range sidecars {
			sidecar.SetBinary(newBinary)
			terminate := func(h *harness) repairFunc { return h.terminateSidecars([]*devcluster.Sidecar{sidecar}) }
			h.runFault(faultKind{"sidecar-terminate", terminate, crashStallTarget})
		}
	}
	h.load.keepsDigests.Store(false)
	h.runFault(faultKind{name: "kill-all", inject: targetGateways((*harness).selectAll, (*harness).killGateways)})
	stopArrivals()
	h.checkStoredResults(h.Gateways)
	h.load.runs.Wait()
	h.checkHistories()
}

// upgradeOneReplica requires that the replica waits for the others. Its repair starts the previous release on the data.
func (h *harness) upgradeOneReplica(newBinary string) repairFunc {
	gateway := h.Gateways[0]
	gateway.Kill()
	gateway.SetBinary(newBinary)
	h.requireNoError(gateway.Start())
	return func() {
		h.waitUntil("the replica names the step", func() bool {
			return strings.Contains(gateway.ReadLogTail(), "restart all replicas together")
		})
		h.requireNoError(gateway.Terminate(recoveryTimeout))
		gateway.SetBinary(*oldBinary)
		h.requireNoError(gateway.Start())
	}
}

// addLoadThroughOldProxy adds a quarter of the base load. The result also calls stopArrivals.
func (h *harness) addLoadThroughOldProxy(stopArrivals func()) func() {
	const address = "127.0.0.1:8080" // The suite has its own network namespace.
	command := exec.CommandContext(h.t.Context(), *oldBinary, "proxy", "--listen", address, "--url", h.Gateways[1].URL)
	command.Env = append(os.Environ(), config.AllowPlaintextVariable+"=true")
	command.Stderr = h.t.Output()
	h.requireNoError(command.Start())
	h.t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	h.waitUntil("the proxy is ready", func() bool { return h.countReadyReplicas([]string{"http://" + address}) == 1 })
	stopProxyArrivals := h.load.startSteadyLoad(func(options *bench.Options) {
		options.URLs, options.Workload.LoadFactor = []string{"http://" + address}, options.Workload.LoadFactor/4
		// The proxy cancels a keyless request whose client leaves, and sends nothing while it finds another replica.
		options.KeylessShare, options.DisconnectShare, options.SilenceTimeout = 1, 0, retryTimeout
	})
	return func() {
		stopArrivals()
		stopProxyArrivals()
	}
}

// stopGatewaysTogether sends SIGTERM to all targets at once, and SIGKILL after upgradeGrace.
func (h *harness) stopGatewaysTogether(targets gatewaySet) repairFunc {
	var stops sync.WaitGroup
	for _, gateway := range targets {
		stops.Go(func() { _ = gateway.Terminate(upgradeGrace) }) // The error reports the SIGKILL.
	}
	stops.Wait()
	return func() { startProcesses(h, targets) }
}

func (h *harness) checkStoredResults(gateways gatewaySet) {
	var resultCount int
	var reads errgroup.Group
	reads.SetLimit(resultReaderCount)
	transport := &http.Transport{MaxIdleConnsPerHost: resultReaderCount}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport}
	for requestID, digest := range h.load.completedDigests.Range {
		resultCount++
		for _, gateway := range gateways {
			reads.Go(func() error { return h.checkStoredResult(client, gateway, requestID.(string), digest.(uint64)) })
		}
	}
	h.requireNoError(reads.Wait())
	if h.logEvent("%d replicas have %d earlier results", len(gateways), resultCount); resultCount == 0 {
		h.t.Error("no request completed before the last upgrade")
	}
}

func (h *harness) checkStoredResult(
	client *http.Client, gateway *devcluster.Gateway, requestID string, expectedDigest uint64,
) error {
	request, err := http.NewRequestWithContext(h.t.Context(), http.MethodGet, gateway.URL+"/v1/requests/"+requestID, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if gjson.GetBytes(body, "status").Str != "completed" || xxhash.Sum64String(gjson.GetBytes(body, "output_text").Str) != expectedDigest {
		return fmt.Errorf("%s has %.300s for request %s, expected the text that was streamed", gateway.Name, body, requestID)
	}
	return err
}
