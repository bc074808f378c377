//go:build external

package operations

import (
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

const monitoringDirectory = "../../deploy/monitoring"

var (
	selectorPattern = regexp.MustCompile(`\b(lengthwise|gen_ai)_\w+(\{[^}]*\})?`)
	holdTimePattern = regexp.MustCompile(`for: \w+`)
)

func readMonitoringFile(t *testing.T, name string) string {
	data, err := os.ReadFile(filepath.Join(monitoringDirectory, name))
	testutil.RequireNoError(t, err)
	return string(data)
}

func runPromtool(t *testing.T, input string, arguments ...string) {
	command := exec.CommandContext(t.Context(), "promtool", arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

func TestAlertRules(t *testing.T) {
	for _, name := range []string{"alerts_test.yml", "autoscaling_test.yml"} {
		runPromtool(t, "", "test", "rules", filepath.Join(monitoringDirectory, name))
	}
}

// startPrometheus uses the shipped files with the cluster's addresses and shorter times. It returns a function that counts a query's series.
func (f fixture) startPrometheus() (countSeries func(query string) int) {
	directory, configuration := f.t.TempDir(), strings.ReplaceAll(readMonitoringFile(f.t, "prometheus.yml"), "15s", "1s")
	configuration = strings.Replace(configuration, "scheme: https", "scheme: http", 1)
	for _, replica := range f.Config.Replicas {
		configuration = strings.Replace(configuration, replica.Name+":9081", replica.Admin, 1)
	}
	rules := holdTimePattern.ReplaceAllString(readMonitoringFile(f.t, "alerts.yml"), "for: 1s")
	for name, content := range map[string]string{
		"prometheus.yml": configuration, "alerts.yml": rules, "autoscaling.yml": readMonitoringFile(f.t, "autoscaling.yml"), "read-token": readToken,
	} {
		testutil.RequireNoError(f.t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	address := reserveAddress(f.t)
	command := exec.CommandContext(f.t.Context(), "prometheus",
		"--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=warn")
	command.Dir, command.Stderr = directory, f.t.Output()
	testutil.RequireNoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	return func(query string) int {
		return int(f.sendRequest(http.MethodGet, "http://"+address+"/api/v1/query?query="+url.QueryEscape(query), "", "", nil).Get("data.result.#").Int())
	}
}

// isPartitionSelector reports whether only a cluster with partitions has the selector's metric.
func isPartitionSelector(selector string) bool {
	return strings.HasPrefix(selector, "lengthwise_partition_")
}

func TestPrometheusEvaluatesAlertsOfPartitions(t *testing.T) {
	f := startFixture(t, devcluster.Options{
		GatewayCount: 2, PartitionCount: 2, Environment: []string{config.ReadTokenVariable + "=" + readToken},
	})
	countSeries := f.startPrometheus()
	for _, query := range selectorPattern.FindAllString(readMonitoringFile(t, "alerts.yml"), -1) {
		if isPartitionSelector(query) {
			testutil.WaitUntil(t, query+" has data", func() bool { return countSeries(query) > 0 })
		}
	}
	const firing = `ALERTS{alertstate="firing",alertname="LengthwisePartitionDown"}`
	testutil.WaitUntil(t, "PartitionDown is inactive", func() bool { return countSeries(firing) == 0 })
	f.Gateways[1].Kill()
	testutil.WaitUntil(t, "PartitionDown fires", func() bool { return countSeries(firing) == 1 })
}

func TestPrometheusEvaluatesDashboardAndAlerts(t *testing.T) {
	f := startFixture(t, devcluster.Options{Environment: []string{config.ReadTokenVariable + "=" + readToken}})
	stopAndCheck := f.startLoad(f.GetURLs())
	countSeries := f.startPrometheus()
	queries := slices.DeleteFunc(selectorPattern.FindAllString(readMonitoringFile(t, "alerts.yml"), -1), isPartitionSelector)
	variables := strings.NewReplacer("$job", "lengthwise", "$model", ".*", "$__rate_interval", "1m")
	panelQueries := gjson.Get(readMonitoringFile(t, "grafana-dashboard.json"), "panels.#.targets.#.expr|@flatten").Array()
	if len(queries) == 0 || len(panelQueries) == 0 {
		t.Fatalf("expected queries in both files, actual %d and %d", len(queries), len(panelQueries))
	}
	for _, query := range panelQueries {
		queries = append(queries, variables.Replace(query.String()))
	}
	for _, query := range queries {
		testutil.WaitUntil(t, query+" has data", func() bool { return countSeries("("+query+") >= 0") > 0 })
	}
	_, scalerQuery, _ := strings.Cut(readMonitoringFile(t, "keda-scaledobject.yaml"), "query: ")
	scalerQuery, _, _ = strings.Cut(strings.ReplaceAll(scalerQuery, "my-model", "sim"), "\n")
	testutil.WaitUntil(t, scalerQuery+" asks for servers", func() bool { return countSeries(scalerQuery+" >= 1") == 1 })
	runPromtool(t, f.sendRequest(http.MethodGet, f.Gateways[0].AdminURL+"/metrics", clusterSecret, "", nil).Raw, "check", "metrics")
	stopAndCheck()

	countFiring := func(name string) int {
		return countSeries(`ALERTS{alertstate="firing",alertname="Lengthwise` + name + `"}`)
	}
	for _, fault := range []struct {
		process *devcluster.Process
		alert   string
	}{{f.Servers[0].Process, "ServersUnavailable"}, {f.Gateways[1].Process, "ReplicaUnavailable"}, {f.Gateways[2].Process, "MajorityLost"}} {
		testutil.WaitUntil(t, fault.alert+" is inactive", func() bool { return countFiring(fault.alert) == 0 })
		fault.process.Kill()
		testutil.WaitUntil(t, fault.alert+" fires", func() bool { return countFiring(fault.alert) == 1 })
	}
}
