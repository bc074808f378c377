package config

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestNormalizeServerURL(t *testing.T) {
	for input, expected := range map[string]string{
		"HTTP://Host:8000//":              "http://host:8000",
		"https://host:443/v1":             "https://host",
		"http://host:8080/Prefix/v1/":     "http://host:8080/Prefix",
		"http://[0:0::1]:80":              "http://[::1]",
		"host:8000":                       "",
		"ftp://host":                      "",
		"http://host:0":                   "",
		"http://user:password@host":       "",
		"http://host?key=1":               "",
		"http://host/v1/chat/completions": "",
	} {
		if actual, err := NormalizeServerURL(input); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("NormalizeServerURL(%q): expected %q, actual %q with error %v", input, expected, actual, err)
		}
	}
}

const sourceTestPrefix = `
replicas: [{name: gw1, listen: "localhost:1", peer: "localhost:2", admin: "localhost:3"}]
pools:
  - model: sim
`

func TestSourcesHaveTheirOwnValues(t *testing.T) {
	path := writeTestFile(t, "servers.yaml", "- http://A:1/v1\r\n- {url: 'http://b:1', slots: 3, revision: v3}\r\n")
	parsed, err := Parse("lengthwise.yaml", []byte(sourceTestPrefix+`
    slots: 8
    servers: [{url: "http://b:1", slots: 2}]
    sources:
      - {file: "`+path+`", slots: 32, zone: East, revision: 2}
      - {servers: ["http://c:1"], preemptible: true}
      - {dns: "HTTP://Engines:8000/v1"}
      - kubernetes: {kubeconfig: "`+path+`", service: Engines, port: 7100, scheme: "Sidecar://"}
`))
	testutil.RequireNoError(t, err)
	actual, err := parsed.Pools[0].loadListedServers()
	testutil.RequireNoError(t, err)
	checkEqual(t, "servers", []Server{
		{URL: "http://a:1", Slots: 32, Zone: "east", Revision: "2"}, {URL: "http://b:1", Slots: 2},
		{URL: "http://c:1", Slots: 8, Preemptible: true},
	}, actual)
	checkEqual(t, "DNS source", Source{DNS: "http://engines:8000", Slots: 8}, parsed.Pools[0].ListSources()[3])
	checkEqual(t, "Kubernetes source", KubernetesSource{Kubeconfig: path, Service: "engines", Port: "7100", Scheme: "sidecar"},
		parsed.Pools[0].ListSources()[4].Kubernetes)
	parsed.Pools[0].Sources[3].Kubernetes.Kubeconfig += ".absent"
	testutil.ExpectErrorContains(t, parsed.CheckFiles(), `pool "sim": kubeconfig: `)
}

func TestInvalidSourcesAreRefused(t *testing.T) {
	for _, testCase := range []struct{ sources, expected string }{
		{`[{slots: 4}]`, "sources[0]: expected exactly one of servers, file, dns, kubernetes and registration, found 0"},
		{`[&a {registration: true, slots: 4}, *a]`, `"registration" duplicates`},
		{`[{kubernetes: {service: a}, slots: 4}]`, "kubernetes.kubeconfig: the path of a kubeconfig file is required"},
		{`[{kubernetes: {kubeconfig: k}, slots: 4}]`, "expected exactly one of service and inference_pool"},
		{`[{kubernetes: {kubeconfig: k, service: a, inference_pool: a}, slots: 4}]`, "exactly one of service"},
		{`[{kubernetes: {kubeconfig: k, service: a.models.svc}, slots: 4}]`, "the namespace has its own key"},
		{`[{kubernetes: {kubeconfig: k, service: "a,b=c"}, slots: 4}]`, "kubernetes.service: expected a name"},
		{`[{kubernetes: {kubeconfig: k, service: a, port: 65536}, slots: 4}]`, "port: expected a number from 1"},
		{`[{kubernetes: {kubeconfig: k, inference_pool: a, port: http}, slots: 4}]`, "port: expected a number from 1"},
		{`[{kubernetes: {kubeconfig: k, service: a, scheme: grpc}, slots: 4}]`, `scheme: unknown value "grpc"`},
		{`[&a {kubernetes: {kubeconfig: k, service: a}, slots: 4}, *a]`, "duplicates"},
		{`[{file: a, dns: "http://a", slots: 4}]`, "found 2"},
		{`[{dns: "http://a"}]`, "slots: the number of concurrent generations per server is required"},
		{`[{dns: "a:8000", slots: 4}]`, "sources[0].dns: invalid URL"},
		{`[{file: a, slots: 4, revision: "a\nb"}]`, "sources[0].revision: expected a single line"},
		{`[{dns: "http://a", slots: 4}, {dns: "http://A/", slots: 2}]`, "sources[1]"},
	} {
		_, err := Parse("lengthwise.yaml", []byte(sourceTestPrefix+"    sources: "+testCase.sources))
		testutil.ExpectErrorContains(t, err, testCase.expected)
	}
}

func TestMalformedServersFileIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"":                      "servers.yaml:1: the file is empty",
		"- http://a:1\n- b:1\n": "servers.yaml:2: [1]: invalid URL",
	} {
		_, err := Source{File: "servers.yaml", Slots: 1}.ParseFile([]byte(content))
		testutil.ExpectErrorContains(t, err, expected)
	}
}
