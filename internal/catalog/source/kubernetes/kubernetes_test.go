package kubernetes

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"sigs.k8s.io/yaml"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

func parseYAML[Value any](t *testing.T, text string) (value Value) {
	testutil.RequireNoError(t, yaml.UnmarshalStrict([]byte(text), &value))
	return value
}

// formatResult returns the error, or else each endpoint's URL, UID, zone and termination.
func formatResult(endpoints []Endpoint, err error) string {
	if err != nil {
		return err.Error()
	}
	return strings.Join(strings.Fields(strings.ReplaceAll(fmt.Sprint(endpoints), " false", " ")), " ")
}

func TestSlicesListEachReadyOrTerminatingPodOnce(t *testing.T) {
	const oneAddress, twoPorts = `endpoints: [{addresses: [192.0.2.1]}]`, `ports: [{name: a, port: 1}, {name: b, port: 2}]`
	for _, testCase := range []struct{ name, port, slices, expected string }{
		{"no pods", "", `[{addressType: IPv4}]`, `[]`},
		{"conditions", "", `[{addressType: IPv4, ports: [{port: 80}], endpoints: [
			{addresses: [192.0.2.1, 192.0.2.9], targetRef: {uid: a}, zone: East}, {addresses: []},
			{addresses: [192.0.2.2], conditions: {ready: false}},
			{addresses: [192.0.2.3], conditions: {ready: false, terminating: true}}]}]`,
			`[{http://192.0.2.1 a east } {http://192.0.2.3 true}]`},
		{"reused addresses, in both orders", "1", `[{addressType: IPv4, endpoints: [
			{addresses: [192.0.2.1], targetRef: {uid: a}, conditions: {terminating: true}},
			{addresses: [192.0.2.1], targetRef: {uid: b}}, {addresses: [192.0.2.2], targetRef: {uid: d}},
			{addresses: [192.0.2.2], targetRef: {uid: c}, conditions: {terminating: true}}]}]`,
			`[{http://192.0.2.1:1 b } {http://192.0.2.2:1 d }]`},
		{"dual stack", "1", `[{addressType: IPv6, endpoints: [{addresses: ["2001:db8::1"]}]},
			{addressType: IPv4, ` + oneAddress + `}]`, `[{http://192.0.2.1:1 }]`},
		{"IPv6", "1", `[{addressType: IPv6, endpoints: [{addresses: ["2001:db8::1"]}]}]`, `[{http://[2001:db8::1]:1 }]`},
		{"a port that old pods lack", "b", `[{addressType: IPv4, endpoints: [{addresses: [192.0.2.2]}], ports: [{name: a, port: 1}]},
			{addressType: IPv4, ` + oneAddress + `, ` + twoPorts + `}]`, `[{http://192.0.2.1:2 }]`},
		{"unknown port", "c", `[{addressType: IPv4, ` + oneAddress + `, ` + twoPorts + `}]`,
			`port="c", expected one of the Service's ports ["a" "b"] or the number of a port of its pods`},
		{"ambiguous port", "", `[{addressType: IPv4, ` + oneAddress + `, ports: [{name: a, port: 1}]},
			{addressType: IPv4, ` + oneAddress + `, ` + twoPorts + `}]`,
			`port="", expected one of the Service's ports ["a" "b"] or the number of a port of its pods`},
	} {
		actual := formatResult(listSliceEndpoints(config.KubernetesSource{Port: testCase.port},
			parseYAML[[]*endpointSlice](t, testCase.slices)))
		testutil.ExpectEqual(t, testCase.name, testCase.expected, actual)
	}
}

func TestPodsAreListedOnTheirActivePorts(t *testing.T) {
	const ready = `conditions: [{type: Ready, status: "True"}]`
	pool := parseYAML[*inferencePool](t, `{spec: {targetPorts: [{number: 1}, {number: 2}]}}`)
	pods := parseYAML[[]*pod](t, `[
		{metadata: {uid: a, labels: {`+zoneLabel+`: east}}, status: {podIP: 192.0.2.1, `+ready+`}},
		{metadata: {uid: b, annotations: {`+activePortsAnnotation+`: "2, 3"}}, status: {podIP: 192.0.2.2, `+ready+`}},
		{metadata: {uid: c, deletionTimestamp: set, annotations: {`+activePortsAnnotation+`: "1"}}, status: {podIP: 192.0.2.3}},
		{metadata: {deletionTimestamp: set}, status: {phase: Failed, podIP: 192.0.2.4}},
		{status: {podIP: 192.0.2.5, conditions: [{type: Ready, status: "False"}, {type: Initialized, status: "True"}]}},
		{status: {`+ready+`}}]`)
	testutil.ExpectEqual(t, "target ports",
		"[{http://192.0.2.1:1 a east } {http://192.0.2.1:2 a east } {http://192.0.2.2:2 b } {http://192.0.2.3:1 c true}]",
		formatResult(listPodEndpoints(config.KubernetesSource{}, pool, pods)))
	testutil.ExpectEqual(t, "a sidecar's port", "[{sidecar://192.0.2.1:7100 a east }]",
		formatResult(listPodEndpoints(config.KubernetesSource{Scheme: "sidecar", Port: "7100"}, pool, pods[:1])))
}

func writeKubeconfig(t *testing.T, content string) (path string) {
	path = filepath.Join(t.TempDir(), "kubeconfig.yaml")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// watchMockServer watches source through handler, and returns a function that waits for a report with a text.
func watchMockServer(t *testing.T, source config.KubernetesSource, handler http.HandlerFunc) (waitForReport func(string)) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		handler(writer, call)
	}))
	source.Kubeconfig = writeKubeconfig(t, `{current-context: a, contexts: [{name: a, context: {cluster: a, namespace: models}}],
		clusters: [{name: a, cluster: {server: "`+server.URL+`"}}]}`)
	var lastReport atomic.Value
	lastReport.Store("")
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		Watch(t.Context(), source, func(endpoints []Endpoint, err error) { lastReport.Store(formatResult(endpoints, err)) })
	}()
	t.Cleanup(func() {
		<-stopped
		server.Close()
	})
	return func(expected string) {
		t.Helper()
		testutil.WaitUntil(t, "a report has "+expected, func() bool { return strings.Contains(lastReport.Load().(string), expected) })
	}
}

func formatSlice(name, address string) string {
	return fmt.Sprintf(`{"apiVersion": "discovery.k8s.io/v1", "kind": "EndpointSlice", "addressType": "IPv4", "ports": [{"port": 1}],
		"metadata": {"name": %q, "resourceVersion": "2"}, "endpoints": [{"addresses": %s}]}`, name, address)
}

func writeList(writer http.ResponseWriter, continuation, items string) {
	fmt.Fprintf(writer, `{"apiVersion": "v1", "kind": "List", "metadata": {"resourceVersion": "1", "continue": %q}, "items": [%s]}`,
		continuation, items)
}

// serveEvents ends the watch at an empty event.
func serveEvents(writer http.ResponseWriter, call *http.Request, events <-chan string) {
	for {
		_ = http.NewResponseController(writer).Flush()
		select {
		case event := <-events:
			if event == "" {
				return
			}
			kind, object, _ := strings.Cut(event, " ")
			_ = json.NewEncoder(writer).Encode(map[string]any{"type": kind, "object": json.RawMessage(object)})
		case <-call.Context().Done():
			return
		}
	}
}

func TestServiceReportsFailuresAndRecovers(t *testing.T) {
	var isFailing atomic.Bool
	events := make(chan string)
	waitForReport := watchMockServer(t, config.KubernetesSource{Service: "engines"}, func(writer http.ResponseWriter, call *http.Request) {
		parameters := call.URL.Query()
		testutil.ExpectEqual(t, "path", "/apis/discovery.k8s.io/v1/namespaces/models/endpointslices", call.URL.Path)
		testutil.ExpectEqual(t, "selector", "kubernetes.io/service-name=engines", parameters.Get("labelSelector"))
		switch {
		case isFailing.Load():
			writer.WriteHeader(http.StatusServiceUnavailable)
		case parameters.Has("watch"):
			serveEvents(writer, call, events)
		case parameters.Has("continue"):
			writeList(writer, "", formatSlice("b", `["192.0.2.2"]`))
		default:
			testutil.ExpectEqual(t, "resourceVersion of a list", "", parameters.Get("resourceVersion"))
			writeList(writer, "next", formatSlice("a", `["192.0.2.1"]`))
		}
	})
	const bothPages = "[{http://192.0.2.1:1 } {http://192.0.2.2:1 }]"
	waitForReport(bothPages)
	for _, step := range []struct{ event, expected string }{
		{"MODIFIED " + formatSlice("a", `7`), `object "a" is malformed`},
		{"MODIFIED " + formatSlice("a", `["no address"]`), `endpoint "no address:1"`},
		{"DELETED " + formatSlice("a", `[]`), "[{http://192.0.2.2:1 }]"},
		{"DELETED " + formatSlice("b", `[]`), `namespace "models" has no EndpointSlice`},
		{"ADDED " + formatSlice("c", `["192.0.2.3"]`), "[{http://192.0.2.3:1 }]"},
		{`ERROR {"apiVersion": "v1", "kind": "Status", "status": "Failure", "reason": "Expired", "code": 410}`, bothPages},
	} {
		events <- step.event
		waitForReport(step.expected)
	}
	isFailing.Store(true)
	events <- ""
	waitForReport("unable to handle the request")
	isFailing.Store(false)
	waitForReport(bothPages)
}

func TestInferencePoolFollowsOnlyValidSelectors(t *testing.T) {
	formatPool := func(labels string) string {
		return `{"apiVersion": "inference.networking.k8s.io/v1", "kind": "InferencePool", "metadata": {"name": "engines"},
			"spec": {"selector": {"matchLabels": ` + labels + `}, "targetPorts": [{"number": 1}]}}`
	}
	events := make(chan string)
	source := config.KubernetesSource{InferencePool: "engines", Namespace: "other"}
	waitForReport := watchMockServer(t, source, func(writer http.ResponseWriter, call *http.Request) {
		switch isPods, isWatch := call.URL.Path == "/api/v1/namespaces/other/pods", call.URL.Query().Has("watch"); {
		case isPods && isWatch:
			serveEvents(writer, call, nil)
		case isPods:
			writeList(writer, "", fmt.Sprintf(`{"apiVersion": "v1", "kind": "Pod", "metadata": {"name": "a", "uid": %q},
				"status": {"podIP": "192.0.2.1", "conditions": [{"type": "Ready", "status": "True"}]}}`,
				call.URL.Query().Get("labelSelector")))
		case isWatch:
			serveEvents(writer, call, events)
		default:
			testutil.ExpectEqual(t, "selector", "metadata.name=engines", call.URL.Query().Get("fieldSelector"))
			writeList(writer, "", formatPool(`{"app": "blue"}`))
		}
	})
	waitForReport("[{http://192.0.2.1:1 app=blue }]")
	events <- "MODIFIED " + formatPool(`{}`)
	waitForReport("lacks selector.matchLabels")
	events <- "MODIFIED " + formatPool(`{"tier": "a", "app": "green"}`)
	waitForReport("[{http://192.0.2.1:1 app=green,tier=a }]")
}

func TestInvalidKubeconfigIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"":                     `current-context="", expected the name of one of its contexts`,
		"current-context: [1]": "cannot unmarshal",
		"{current-context: a, contexts: [{name: a, context: {cluster: b}}]}": "invalid configuration",
	} {
		_, _, err := loadKubeconfig(config.KubernetesSource{Kubeconfig: writeKubeconfig(t, content)})
		testutil.ExpectErrorContains(t, err, expected)
	}
}
