//go:build external

package dashboard

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

const (
	scenarioServerCount = 4
	scenarioTimeout     = time.Minute
	// usualDuration is the time for which a scenario runs without its fault, if its diagnosis compares with the past.
	usualDuration = 40 * time.Second
)

// scenario is a cluster of three replicas whose servers run in the test's process, so that a test can delay them.
type scenario struct {
	*testing.T
	cluster *devcluster.Cluster
	servers []*scenarioServer
	client  *admin.Client
}

type scenarioServer struct {
	*simserver.Server
	address string
	// prefillDelay is added to each generation, in nanoseconds.
	prefillDelay atomic.Int64
}

func (server *scenarioServer) ServeHTTP(writer http.ResponseWriter, call *http.Request) {
	if call.Method == http.MethodPost {
		time.Sleep(time.Duration(server.prefillDelay.Load()))
	}
	server.Server.ServeHTTP(writer, call)
}

func startScenario(t *testing.T, serverOptions simserver.Options, options devcluster.Options) *scenario {
	t.Parallel()
	var servers []*scenarioServer
	for range scenarioServerCount {
		simulated, err := simserver.New(serverOptions)
		testutil.RequireNoError(t, err)
		server := &scenarioServer{Server: simulated}
		listener := httptest.NewServer(server)
		t.Cleanup(listener.Close)
		server.address = regexp.QuoteMeta(listener.Listener.Addr().String())
		servers, options.ServerURLs = append(servers, server), append(options.ServerURLs, listener.URL)
	}
	s := connectScenario(t, options)
	s.servers = servers
	return s
}

func connectScenario(t *testing.T, options devcluster.Options) *scenario {
	cluster := devclustertest.StartCluster(t, options)
	client, err := admin.NewClient(cluster.Gateways[0].AdminURL, "", nil)
	testutil.RequireNoError(t, err)
	return &scenario{T: t, cluster: cluster, client: client}
}

// load is an open-loop stream of equal requests. On the plain server each holds a slot for 0.1 s plus 30 ms a token.
type load struct {
	ratePerSecond float64
	tokenCount    int
	// promptByteCount pads the prompt, with the same text for all requests if sharesPrefix is set.
	promptByteCount int
	sharesPrefix    bool
	// parameters holds further JSON members, each with a leading comma.
	parameters string
	// urls defaults to all replicas.
	urls []string
}

// sendRequest returns the request's ID, or "" if it has none, once the response has ended.
func (load load) sendRequest(ctx context.Context, url string, index int64) string {
	prefix := fmt.Sprint("Case ", index, ". ")
	if load.sharesPrefix {
		prefix = ""
	}
	body := fmt.Sprintf(`{"model":"sim","stream":true,"max_tokens":%d%s,"messages":[{"role":"user",`+
		`"content":"Write a %d-token reply. %s%s Case %d."}]}`, load.tokenCount, load.parameters,
		load.tokenCount, prefix, strings.Repeat("text ", load.promptByteCount/5), index)
	call, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/chat/completions", strings.NewReader(body))
	call.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(call)
	if err != nil {
		return "" // The scenarios judge what the operator sees, and their faults fail some calls.
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.Header.Get("X-Request-Id")
}

// startLoad sends requests until stop is called or the test ends. Those in progress continue after stop.
func (s *scenario) startLoad(load load) (stop func()) {
	if load.urls == nil {
		load.urls = s.cluster.GetURLs()
	}
	ctx, stop := context.WithCancel(s.Context())
	var calls sync.WaitGroup
	s.Cleanup(calls.Wait)
	calls.Go(func() {
		startTime := time.Now()
		for index := 0; ctx.Err() == nil; index++ {
			calls.Go(func() { load.sendRequest(s.Context(), load.urls[index%len(load.urls)], time.Now().UnixNano()) })
			// Unlike a ticker, this keeps the rate on a busy machine.
			time.Sleep(time.Until(startTime.Add(time.Duration(float64(index+1) / load.ratePerSecond * float64(time.Second)))))
		}
	})
	return stop
}

// waitForPool returns the first state of the pool that satisfies condition.
func (s *scenario) waitForPool(description string, condition func(*admin.PoolStatus) bool) *admin.PoolStatus {
	ctx, cancel := context.WithTimeout(s.Context(), scenarioTimeout)
	defer cancel()
	var pool *admin.PoolStatus
	if _, err := s.client.WaitForStatus(ctx, func(status *admin.ClusterStatus) bool {
		pool = &status.Pools[0]
		return condition(pool)
	}); err != nil {
		s.Fatalf("expected %s, actual %+v with error %v", description, pool, err)
	}
	return pool
}

// runHealthy lets the load run for duration, and shows that the diagnosis is good without the fault.
func (s *scenario) runHealthy(duration time.Duration) {
	time.Sleep(duration)
	s.waitForPool("a good diagnosis", func(pool *admin.PoolStatus) bool {
		return pool.Diagnosis.Severity == admin.SeverityGood && pool.Last10Seconds.CompletedCount >= 20
	})
}

// expectCommand repeats `lengthwise status` with arguments until its output matches all patterns.
func (s *scenario) expectCommand(arguments []string, patterns ...string) {
	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(s, err)
	arguments = append([]string{"status", "--admin", s.cluster.Gateways[0].AdminURL}, arguments...)
	for deadline := time.Now().Add(scenarioTimeout); ; time.Sleep(500 * time.Millisecond) {
		output, err := exec.CommandContext(s.Context(), binary, arguments...).CombinedOutput()
		isMatch := err == nil
		for _, pattern := range patterns {
			isMatch = isMatch && regexp.MustCompile(pattern).Match(output)
		}
		if isMatch {
			s.Logf("lengthwise %s\n%s", arguments[0], bytes.TrimSpace(output))
			return
		}
		if time.Now().After(deadline) {
			s.Errorf("lengthwise status: expected matches of %q, actual error %v and output:\n%s", patterns, err, output)
			return
		}
	}
}

// pageExpectation is the input of expectation.test.mjs.
type pageExpectation struct {
	URL        string `json:"url"`
	Screenshot string `json:"screenshot"`
	// Click is the text of a control to click first.
	Click string `json:"click"`
	// Patterns maps each CSS selector to regular expressions that its text must match.
	Patterns map[string][]string `json:"patterns"`
}

func (s *scenario) expectPage(fragment string, expectation pageExpectation) {
	expectation.URL = s.cluster.Gateways[0].AdminURL + "/" + fragment
	expectation.Screenshot = s.Name() + expectation.Screenshot
	encoded, err := json.Marshal(expectation)
	testutil.RequireNoError(s, err)
	runScript(s.T, "expectation.test.mjs", "DASHBOARD_FIXTURE="+string(encoded))
}

// expectDiagnosis waits until the browser and `lengthwise status` both show headline and finding.
// otherPatterns applies to the rest of the page.
func (s *scenario) expectDiagnosis(headline, finding string, otherPatterns map[string][]string) {
	patterns := map[string][]string{"#verdict:is(.warning, .critical) h2": {headline}, "#verdict li": {finding}}
	for selector, expected := range otherPatterns {
		patterns[selector] = expected
	}
	var page sync.WaitGroup
	defer page.Wait()
	page.Go(func() { s.expectPage("", pageExpectation{Patterns: patterns}) })
	s.expectCommand(nil, `\n\[(warning|critical)\] [^\n]*`+headline, finding)
}

// scrapeMetrics returns the metrics of one replica.
func (s *scenario) scrapeMetrics(gatewayIndex int) string {
	url := s.cluster.Gateways[gatewayIndex].AdminURL + "/metrics"
	call, _ := http.NewRequestWithContext(s.Context(), http.MethodGet, url, nil)
	response, err := http.DefaultClient.Do(call)
	testutil.RequireNoError(s, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	testutil.RequireNoError(s, err)
	return string(text)
}

func (s *scenario) expectMetric(gatewayIndex int, pattern string) {
	testutil.WaitUntil(s, "the metrics match "+pattern, func() bool {
		return regexp.MustCompile(`(?m)^` + pattern + `$`).MatchString(s.scrapeMetrics(gatewayIndex))
	})
}
