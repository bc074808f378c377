package operations

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

func (f fixture) getReadiness(gateway *devcluster.Gateway) response {
	return f.sendRequest(http.MethodGet, gateway.URL+"/readyz", "", "", nil)
}

// expectStoredResult waits until gateway is ready, and then reads the result of an earlier call.
func (f fixture) expectStoredResult(gateway *devcluster.Gateway, earlier response) {
	f.t.Helper()
	testutil.WaitUntil(f.t, gateway.Name+" is ready", func() bool {
		return f.getReadiness(gateway).status == http.StatusOK
	})
	stored := f.sendRequest(http.MethodGet, gateway.URL+"/v1/requests/"+earlier.Get("id").Str, apiKey, "", nil)
	testutil.ExpectEqual(f.t, "stored text", earlier.Get("choices.0.message.content").Str,
		f.requireStatus(http.StatusOK, stored).Get("output_text").Str)
}

func (f fixture) waitUntilWaitingFor(gateway, missing *devcluster.Gateway) {
	f.t.Helper()
	testutil.WaitUntil(f.t, gateway.Name+" reports and logs its wait", func() bool {
		message := f.getReadiness(gateway).Get("error.message").Str
		return strings.Contains(message, ": "+missing.Name+"; ") && strings.Contains(message, "replica release") &&
			strings.Contains(gateway.ReadLogTail(), "waiting for peers")
	})
}

func TestTwoOfThreeReplicasSurviveCrashesWithDefaultSyncMarker(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	earlier := f.requireStatus(http.StatusOK, f.sendCall(f.Gateways[0], clientCall{}))
	f.Gateways[2].Kill()
	for _, gateway := range f.Gateways[:2] {
		gateway.Kill()
		testutil.RequireNoError(t, gateway.Start())
		f.expectStoredResult(gateway, earlier)
	}
}

func TestOneCommandReleasesAllReplicasAfterPowerLoss(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	earlier := f.requireStatus(http.StatusOK, f.sendCall(f.Gateways[0], clientCall{}))
	expectText(t, "gw3 was not waiting", f.runCommand("replica", "release"))
	for _, gateway := range f.Gateways {
		testutil.RequireNoError(t, gateway.SimulateReboot())
	}
	for _, gateway := range f.Gateways[:2] {
		testutil.RequireNoError(t, gateway.Start())
	}
	for _, gateway := range f.Gateways[:2] {
		f.waitUntilWaitingFor(gateway, f.Gateways[2])
	}
	expectText(t, "lengthwise replica release", f.runCommand("replica", "list"))
	expectText(t, "gw1 released gw2 released gw3 no answer", f.runCommand("replica", "release"))
	for _, gateway := range f.Gateways[:2] {
		f.expectStoredResult(gateway, earlier)
	}
}

func TestReleaseRefusesDirectoryThatIsKnownToBeOld(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	restored, oldDirectory := f.Gateways[1], t.TempDir()
	restored.Kill()
	testutil.RequireNoError(t, os.CopyFS(oldDirectory, os.DirFS(restored.DataDirectory)))
	testutil.RequireNoError(t, restored.Start())
	f.waitUntilHealthy()
	earlier := f.requireStatus(http.StatusOK, f.sendCall(restored, clientCall{}))
	f.Gateways[2].Kill()
	testutil.RequireNoError(t, restored.WipeData())
	testutil.RequireNoError(t, os.CopyFS(restored.DataDirectory, os.DirFS(oldDirectory)))
	testutil.RequireNoError(t, restored.Start())
	f.waitUntilWaitingFor(restored, f.Gateways[2])
	output, err := f.tryCommand("replica", "release")
	expectText(t, "it is an old copy", output)
	testutil.ExpectEqual(t, "the command fails", true, err != nil)
	testutil.RequireNoError(t, f.Gateways[2].Start())
	f.expectStoredResult(restored, earlier)
}

func TestInitChangesNothingInFoundedCluster(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	earlier := f.requireStatus(http.StatusOK, f.sendCall(f.Gateways[0], clientCall{}))
	expectText(t, "is already founded", f.runCommand("init"))
	testutil.RequireNoError(t, f.Gateways[0].WipeData())
	testutil.RequireNoError(t, f.Gateways[0].Start())
	testutil.WaitUntil(t, "gw1 has started", func() bool { return f.getReadiness(f.Gateways[0]).status != 0 })
	f.expectCommandError("other replicas have the data", "init")
	f.expectStoredResult(f.Gateways[0], earlier)
}
