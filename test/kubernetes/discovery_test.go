//go:build external && linux

package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/source/kubernetes"
	"lengthwise/internal/config"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/fleettest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

const healthy, draining = cell.ServerHealthy, cell.ServerDraining

var podAddresses = []string{"192.0.2.11", "192.0.2.12", "192.0.2.13"}

const podsPath = "/api/v1/namespaces/models/pods"

// startDiscoveryPlane returns a control plane with the namespace "models" and one node.
func startDiscoveryPlane(t *testing.T) *controlPlane {
	plane := startControlPlane(t, "endpointslice")
	plane.sendObject(http.MethodPost, "/api/v1/namespaces", `{apiVersion: v1, kind: Namespace, metadata: {name: models}}`)
	plane.sendObject(http.MethodPost, "/api/v1/nodes",
		`{apiVersion: v1, kind: Node, metadata: {name: node, labels: {topology.kubernetes.io/zone: East}}}`)
	return plane
}

// applyRBAC grants what the chart does for a source with sourceKey, and returns the kubeconfig of its account.
func (plane *controlPlane) applyRBAC(sourceKey string) (kubeconfig string) {
	chart, err := filepath.Abs("../../deploy/helm")
	testutil.RequireNoError(plane.t, err)
	runScript(plane.t, plane.directory, []string{"KUBECONFIG=" + plane.adminKubeconfig}, fmt.Sprintf(
		`helm template lengthwise %q --namespace models --show-only templates/rbac.yaml --set image.repository=unused \
		--set 'config.pools[0].sources[0].kubernetes.%s=engines' | kubectl apply --namespace models -f -`, chart, sourceKey))
	token, err := plane.requestToken("models", "lengthwise")
	testutil.RequireNoError(plane.t, err)
	return plane.writeKubeconfig("replica", token)
}

// createPod returns the UID of a pod that is ready.
func (plane *controlPlane) createPod(name, application, address string) (uid string) {
	answer := plane.sendObject(http.MethodPost, podsPath, fmt.Sprintf(`{apiVersion: v1, kind: Pod,
		metadata: {name: %s, labels: {app: %s}},
		spec: {nodeName: node, containers: [{name: engine, image: engine, ports: [{name: http, containerPort: 8000}]}]}}`,
		name, application))
	plane.sendObject(http.MethodPatch, podsPath+"/"+name+"/status", fmt.Sprintf(
		`{"status": {"phase": "Running", "podIP": %q, "conditions": [{"type": "Ready", "status": "True"}]}}`, address))
	return gjson.Get(answer, "metadata.uid").Str
}

// startCluster starts an engine at each of podAddresses, and a cluster whose only source is source.
func startCluster(
	t *testing.T, options devcluster.Options, source config.KubernetesSource,
) (*fleettest.Fleet, *devcluster.Cluster) {
	fleetOptions := fleettest.Options{Listen: func(address string) (net.Listener, error) { return net.Listen("tcp", address) }}
	for _, address := range podAddresses {
		fleetOptions.Addresses = append(fleetOptions.Addresses, address+":8000")
	}
	fleet := fleettest.Start(t, fleetOptions)
	t.Cleanup(fleet.Close)
	options.ServerURLs = []string{fleet.FormatURL(0)}
	options.EditConfig = func(generated *config.Config) {
		pool := &generated.Pools[0]
		fleet.ConfigurePool(pool)
		pool.ServersFile, pool.Sources = "", []config.Source{{Kubernetes: source}}
	}
	cluster := devclustertest.StartCluster(t, options)
	fleet.Gateways.Client = &http.Client{}
	for _, gateway := range cluster.Gateways {
		fleet.Gateways.URLs = append(fleet.Gateways.URLs, gateway.URL)
		fleet.Gateways.AdminURLs = append(fleet.Gateways.AdminURLs, gateway.AdminURL)
	}
	return fleet, cluster
}

// waitForSourceError waits for an error that contains expected, or for none if that is empty.
func waitForSourceError(t *testing.T, fleet *fleettest.Fleet, expected string, states ...cell.ServerState) {
	t.Helper()
	waitUntil(t, "the source's error has changed", func() error {
		actual := fleet.WaitForStates(states...).SourceError
		if !strings.Contains(actual, expected) || expected == "" && actual != "" {
			return fmt.Errorf("expected %q, actual %q", expected, actual)
		}
		t.Logf("source error: %q", actual)
		return nil
	})
}

// waitForEndpoints watches source itself, because the status shows neither UIDs nor zones.
func waitForEndpoints(t *testing.T, source config.KubernetesSource, expected ...kubernetes.Endpoint) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result := errors.New("no report")
	kubernetes.Watch(ctx, source, func(actual []kubernetes.Endpoint, err error) {
		if result = fmt.Errorf("expected %+v, actual %+v with error %w", expected, actual, err); slices.Equal(expected, actual) {
			result = nil
			cancel()
		}
	})
	testutil.RequireNoError(t, result)
}

func TestServiceDrivesThePool(t *testing.T) {
	plane := startDiscoveryPlane(t)
	plane.sendObject(http.MethodPost, "/api/v1/namespaces/models/services", `{apiVersion: v1, kind: Service,
		metadata: {name: engines}, spec: {selector: {app: engine}, ports: [{port: 80, targetPort: http}]}}`)
	source := config.KubernetesSource{Kubeconfig: plane.applyRBAC("service"), Service: "engines"}
	uid := plane.createPod("first", "engine", podAddresses[0])
	plane.createPod("stranger", "other", podAddresses[2])
	waitForEndpoints(t, source, kubernetes.Endpoint{URL: "http://192.0.2.11:8000", UID: uid, Zone: "east"})
	fleet, cluster := startCluster(t, devcluster.Options{}, source)

	t.Log("A reply leaves a terminating pod whose engine still runs.")
	fleet.KillPod(1)
	successor, result := fleet.StartPod(1, fleettest.Model, fleettest.FirstRevision), make(chan error)
	go func() {
		_, err := fleet.FetchReply("moved", 400)
		result <- err
	}()
	testutil.WaitUntil(t, "the reply runs", func() bool { return fleet.WaitForStates(healthy).RunningCount == 1 })
	startTime := time.Now()
	plane.createPod("second", "engine", podAddresses[1])
	fleet.WaitForStates(healthy, healthy)
	t.Logf("from the creation of a pod until every replica shows it in service: %s", time.Since(startTime))
	generationCount := successor.GenerationCount.Load()
	plane.sendObject(http.MethodDelete, podsPath+"/first", "")
	fleet.WaitForStates(draining, healthy)
	testutil.RequireNoError(t, <-result)
	testutil.ExpectEqual(t, "generations of the successor", generationCount+1, successor.GenerationCount.Load())

	t.Log("A new pod at the address of a terminating one is a new server, and inherits no drain.")
	response, err := http.Post(cluster.Gateways[0].AdminURL+"/admin/v1/settings", "application/json",
		strings.NewReader(`{"drain_servers": ["http://192.0.2.11:8000"]}`))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())
	testutil.ExpectEqual(t, "status of the drain", http.StatusOK, response.StatusCode)
	plane.createPod("third", "engine", podAddresses[0])
	fleet.WaitForStates(healthy, healthy)

	t.Log("Without the API server the servers stay, also for a new leader.")
	plane.stopAPIServer()
	waitForSourceError(t, fleet, "connection refused", healthy, healthy)
	for _, gateway := range cluster.Gateways {
		gateway.Kill()
	}
	testutil.RequireNoError(t, cluster.StartGateways(t.Context()))
	_, err = fleet.FetchReply("during the outage", 10)
	testutil.RequireNoError(t, err)
	plane.startAPIServer()
	waitForSourceError(t, fleet, "", healthy, healthy)

	t.Log("A pod that is no longer ready leaves the pool.")
	plane.sendObject(http.MethodPatch, podsPath+"/second/status",
		`{"status": {"conditions": [{"type": "Ready", "status": "False"}]}}`)
	testutil.ExpectEqual(t, "remaining server", fleet.FormatURL(0), fleet.WaitForStates(healthy).Servers.URLs[0])
}

func TestInferencePoolDrivesTwoPartitions(t *testing.T) {
	const poolsPath = "/apis/inference.networking.k8s.io/v1/namespaces/models/inferencepools"
	plane := startDiscoveryPlane(t)
	plane.sendObject(http.MethodPost, "/apis/apiextensions.k8s.io/v1/customresourcedefinitions",
		plane.readFile(os.Getenv("INFERENCE_POOL_CRD")))
	waitUntil(t, "the definition is established", func() error {
		_, err := plane.sendCall(http.MethodPost, poolsPath, `{apiVersion: inference.networking.k8s.io/v1,
			kind: InferencePool, metadata: {name: engines}, spec: {selector: {matchLabels: {app: blue}},
			targetPorts: [{number: 8000}], endpointPickerRef: {name: unused, port: {number: 1}}}}`)
		return err
	})
	source := config.KubernetesSource{Kubeconfig: plane.applyRBAC("service"), InferencePool: "engines"}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var refusal error
	kubernetes.Watch(ctx, source, func(_ []kubernetes.Endpoint, err error) { refusal = err; cancel() })
	cancel()
	testutil.ExpectErrorContains(t, refusal, `cannot list resource "inferencepools"`)

	plane.applyRBAC("inference_pool")
	uid := plane.createPod("blue", "blue", podAddresses[0])
	plane.createPod("green-1", "green", podAddresses[1])
	plane.createPod("green-2", "green", podAddresses[2])
	waitForEndpoints(t, source, kubernetes.Endpoint{URL: "http://192.0.2.11:8000", UID: uid})
	fleet, _ := startCluster(t, devcluster.Options{PartitionCount: 2, GatewayCount: 2}, source)
	fleet.WaitForStates(healthy)
	plane.sendObject(http.MethodPatch, poolsPath+"/engines", `{"spec": {"selector": {"matchLabels": {"app": "green"}}}}`)
	testutil.ExpectEqual(t, "first server", fleet.FormatURL(1), fleet.WaitForStates(healthy, healthy).Servers.URLs[0])
	plane.sendObject(http.MethodDelete, podsPath+"/green-2", "")
	fleet.WaitForStates(healthy, draining)
	plane.sendObject(http.MethodDelete, podsPath+"/green-2?gracePeriodSeconds=0", "")
	fleet.WaitForStates(healthy)
	plane.sendObject(http.MethodDelete, poolsPath+"/engines", "")
	waitForSourceError(t, fleet, `namespace "models" has no InferencePool`, healthy)
	_, err := fleet.FetchReply("without the InferencePool", 10)
	testutil.RequireNoError(t, err)
}
