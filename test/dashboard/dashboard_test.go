//go:build external

// Package dashboard starts real clusters and runs the Node test scripts of this
// directory against them. Set SCREENSHOT_DIRECTORY to keep an image of each state.
package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// fixture is what a script knows about its cluster.
type fixture struct {
	DashboardURL string `json:"dashboardURL"`
	APIURL       string `json:"apiURL"`
	// PIDs is keyed by replica name and by server URL.
	PIDs      map[string]int `json:"pids"`
	Secret    string         `json:"secret"`
	IdleModel string         `json:"idleModel"`
}

func runScript(t *testing.T, name string, environment ...string) {
	command := exec.CommandContext(t.Context(), "node", "--test-reporter=spec", name)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), t.Output(), t.Output()
	if err := command.Run(); err != nil {
		t.Errorf("node %s: %v", name, err)
	}
}

func runBrowserScript(t *testing.T, name string, cluster *devcluster.Cluster, values fixture) {
	values.DashboardURL, values.APIURL, values.PIDs = cluster.Gateways[0].AdminURL, cluster.Gateways[0].URL, map[string]int{}
	for _, gateway := range cluster.Gateways {
		values.PIDs[gateway.Name] = gateway.GetPID()
	}
	for _, server := range cluster.Servers {
		values.PIDs[server.URL] = server.GetPID()
	}
	encoded, err := json.Marshal(values)
	if err != nil {
		t.Fatal(err)
	}
	runScript(t, name, "DASHBOARD_FIXTURE="+string(encoded))
}

// startLoad sends the steady workload of serverCount servers until the test ends.
func startLoad(t *testing.T, cluster *devcluster.Cluster, serverCount, timeScale float64) {
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		_, err := bench.Run(t.Context(), bench.Options{URLs: cluster.GetURLs(), Workload: workload.Options{
			Name: workload.Steady, Scale: serverCount / workload.ReferenceServerCount, TimeScale: timeScale, Peak: time.Hour,
		}})
		if context.Cause(t.Context()) == nil {
			t.Errorf("the load ended before the test: %v", err)
		}
	})
}

func TestPureModules(t *testing.T) { runScript(t, "modules.test.mjs") }

func TestClusterUnderLoadAndFaults(t *testing.T) {
	const timeScale = 5
	values := fixture{Secret: "dashboard-test-cluster-secret-0123456789", IdleModel: `<b id="markup">a&b#c</b>`}
	cluster := devclustertest.StartCluster(t, devcluster.Options{
		ServerCount: 9, TimeScale: timeScale, ClusterSecret: values.Secret,
		EditConfig: func(generated *config.Config) {
			loaded, idle := generated.Pools[0], generated.Pools[0]
			loaded.Servers, idle.Servers, idle.Model = loaded.Servers[:8], idle.Servers[8:], values.IdleModel
			generated.Pools = []config.Pool{loaded, idle}
		},
	})
	startLoad(t, cluster, 6, timeScale)
	runBrowserScript(t, "cluster.test.mjs", cluster, values)
}

// The 8,000 servers are URL paths of one simulated server, except for one rack of 200 that is down.
func TestEightThousandServers(t *testing.T) {
	const serverCount, rackSize = 8000, 200
	server, err := simserver.New(simserver.Options{SlotCount: serverCount})
	if err != nil {
		t.Fatal(err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/rack17/{server}/", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	routes.HandleFunc("/{rack}/{server}/{path...}", func(writer http.ResponseWriter, call *http.Request) {
		call.URL.Path = "/" + call.PathValue("path")
		server.ServeHTTP(writer, call)
	})
	listener := httptest.NewServer(routes)
	t.Cleanup(listener.Close)
	urls := make([]string, serverCount)
	for index := range urls {
		urls[index] = fmt.Sprintf("%s/rack%02d/server%03d", listener.URL, index/rackSize, index%rackSize)
	}
	cluster := devclustertest.StartCluster(t, devcluster.Options{ServerURLs: urls})
	startLoad(t, cluster, 5, 1)
	runBrowserScript(t, "scale.test.mjs", cluster, fixture{})
}
