//go:build external

package dashboard

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// shortLoad keeps 7 of the 64 slots busy.
var shortLoad = load{ratePerSecond: 10, tokenCount: 20}

func (s *scenario) setFaults(server *scenarioServer, faults simserver.Faults) {
	testutil.RequireNoError(s, server.SetFaults(faults))
}

// The load needs 10 × 9.1 s = 91 slots, which at 80% is 7.1 servers. The lost replica does not change that.
func TestDiagnosisOfCapacity(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{})
	s.cluster.Gateways[2].Kill()
	s.startLoad(load{ratePerSecond: 10, tokenCount: 300, urls: s.cluster.GetURLs()[:2]})
	time.Sleep(usualDuration)
	s.expectDiagnosis(`the pool needs [3-5] more servers, and replica gw3 is down`,
		`Add [3-5] servers: the load needs \d+, and the pool has 4 healthy`,
		map[string][]string{
			"#figures": {`Servers needed[7-9]and 4 healthy`, `Time per token, p50\d.* ms in the last hour`, `Prefill, p50\d`},
			"#verdict": {`refused with 429 in the last minute: \d+ for max_.*predicted lengths are \d+% `},
		})
	s.expectMetric(1, `lengthwise_servers_needed\{model="sim"\} [7-9]`)
}

func TestDiagnosisOfLongBurst(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{})
	s.startLoad(shortLoad)
	s.runHealthy(usualDuration)
	s.startLoad(load{ratePerSecond: 10, tokenCount: 1500})
	s.expectDiagnosis(`a burst of long replies`, `Recent requests bring [\d,]+ output tokens each`, nil)

	s.expectCommand([]string{"--paused"}, `req_\w+ +sim .* preempted\n`)
	s.expectPage("", pageExpectation{
		Screenshot: "Paused", Click: "Paused now", Patterns: map[string][]string{"#slowest": {`req_.*preempted`}},
	})
}

func TestDiagnosisOfPinnedReplies(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{})
	s.startLoad(load{ratePerSecond: 15, tokenCount: 300, parameters: `,"presence_penalty":0.1`})
	s.expectDiagnosis(`pinned replies hold the slots`, `live replies are pinned .* because of a penalty`, nil)
	s.expectMetric(0, `lengthwise_pinned_requests_total\{cause="sampling",model="sim"\} \d+`)
}

// A server's cache holds 2 of these requests, and the load needs 4 × 9.2 s = 37 at once, of the 64 slots.
func TestDiagnosisOfFullKVCaches(t *testing.T) {
	quirks, err := simserver.GetEngineQuirks(simserver.EngineVLLM)
	testutil.RequireNoError(t, err)
	s := startScenario(t, simserver.Options{Quirks: quirks, KVTokenCount: 4096}, devcluster.Options{})
	s.startLoad(load{ratePerSecond: 4, tokenCount: 300, promptByteCount: 6000})
	s.expectDiagnosis(`the KV caches are full`, `Add \d\d servers`, nil)
	s.expectMetric(2, `lengthwise_servers_needed\{model="sim"\} [1-3]\d`)
}

func TestDiagnosisOfCacheMisses(t *testing.T) {
	s := startScenario(t, simserver.Options{PrefixCacheTokenCount: 100_000}, devcluster.Options{})
	prompts := load{ratePerSecond: 10, tokenCount: 20, promptByteCount: 30_000, sharesPrefix: true}
	stop := s.startLoad(prompts)
	s.runHealthy(usualDuration)
	stop()
	prompts.sharesPrefix = false
	s.startLoad(prompts)
	s.expectDiagnosis(`prompts miss the prefix caches`, `find \d+% of the prompt tokens in their prefix caches`, nil)
}

func TestDiagnosisOfSlowPool(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{})
	s.startLoad(shortLoad)
	s.runHealthy(usualDuration)
	for _, server := range s.servers {
		s.setFaults(server, simserver.Faults{SlowdownFactor: 5})
	}
	s.expectDiagnosis(`the servers are [45]\.\d times slower than usual`,
		`A token takes 1\d\d ms, against usually 3\d`,
		map[string][]string{"#figures": {`Time per token, p501\d\d ms`}})
}

// The load needs 10 × 4.3 s = 43 of the 64 slots, and 76 on the slower servers.
func TestDiagnosisOfPoolThatIsLessThanTwiceAsSlow(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{})
	s.startLoad(load{ratePerSecond: 10, tokenCount: 140})
	time.Sleep(usualDuration + 10*time.Second)
	s.waitForPool("a pool with the usual speed", func(pool *admin.PoolStatus) bool {
		return !strings.Contains(pool.Diagnosis.Headline, "times slower") && pool.LastHour.TokenInterval.Count >= 400
	})
	for _, server := range s.servers {
		s.setFaults(server, simserver.Faults{SlowdownFactor: 1.8})
	}
	s.expectDiagnosis(`the servers are [12]\.\d times slower than usual`, `restore their speed first`, nil)
}

func TestDiagnosisOfSlowServer(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{})
	s.startLoad(shortLoad)
	s.runHealthy(0)
	slow := s.servers[2]
	slow.prefillDelay.Store(int64(time.Second))
	s.expectDiagnosis(`server `+slow.address+` is slow`, `Server `+slow.address+` takes [\d.]+ m?s to the first token`,
		map[string][]string{"#slow-servers tbody tr:first-child": {slow.address}, "#verdict code": {"^lengthwise server drain$"}})
}

// A sidecar, not a replica, holds the connections to these servers.
func TestDiagnosisOfSlowServerWithSidecar(t *testing.T) {
	t.Parallel()
	s := connectScenario(t, devcluster.Options{ServerCount: scenarioServerCount, SidecarCount: scenarioServerCount})
	s.startLoad(load{ratePerSecond: 10, tokenCount: 60})
	s.runHealthy(0)
	slow := s.cluster.Servers[1]
	testutil.RequireNoError(t, slow.SetFaults(t.Context(), simserver.Faults{SlowdownFactor: 2.5}))
	address := regexp.QuoteMeta(slow.GetPoolURL())
	s.expectDiagnosis(`server `+address+` is slow`, address+` takes [67]\d\S* ms per token`,
		map[string][]string{"#figures": {`Time per token, p503\d`}})
}

func TestDiagnosisOfSlowReplica(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{})
	s.startLoad(shortLoad)
	s.runHealthy(0)
	var faults sync.WaitGroup
	t.Cleanup(faults.Wait)
	faults.Go(func() {
		for slow := s.cluster.Gateways[1]; t.Context().Err() == nil; time.Sleep(30 * time.Millisecond) {
			slow.Pause()
			time.Sleep(170 * time.Millisecond)
			slow.Resume()
		}
	})
	s.expectDiagnosis(`replica gw2 is slow`, `Replica gw2 could not run for [6-9]\d% of the last 10 s`,
		map[string][]string{"#replicas tr": {`^gw2.*[6-9]\d%`}})
}

// With two pools, a call that is refused before its body is read has no model.
func TestDiagnosisOfReplicaLimit(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{EditConfig: func(generated *config.Config) {
		first, second := generated.Pools[0], generated.Pools[0]
		first.Servers, second.Servers, second.Model = first.Servers[:3], second.Servers[3:], "other"
		generated.Pools, generated.Limits.MaxConnections = []config.Pool{first, second}, 16
	}})
	s.startLoad(load{ratePerSecond: 15, tokenCount: 50, urls: s.cluster.GetURLs()[2:]})
	s.expectDiagnosis(`replica gw3 is refusing calls \(too_many_connections\)`,
		`\d+ calls to gw3 refused for too_many_connections.*limits.max_connections`,
		map[string][]string{"#figures": {`Refused, last minute[1-9]`}, "#outcome-chart": {`Refused(0\.)?[1-9]`}})
	s.expectMetric(2, `lengthwise_refusals_total\{cause="too_many_connections",model=""\} [1-9]\d*`)
}

// gw1 shows the timeline of a request that gw2 served, after gw2 has crashed.
func TestTimelineOfSharedLink(t *testing.T) {
	s := startScenario(t, simserver.Options{}, devcluster.Options{})
	s.waitForPool("a probed pool", func(pool *admin.PoolStatus) bool { return pool.Continuation == "prefill" })
	setAllFaults := func(faults simserver.Faults) {
		for _, server := range s.servers {
			s.setFaults(server, faults)
		}
	}
	ids := make(chan string)
	go func() { ids <- load{tokenCount: 100}.sendRequest(t.Context(), s.cluster.Gateways[1].URL, 0) }()
	s.waitForPool("a running request", func(pool *admin.PoolStatus) bool { return pool.RunningCount == 1 })
	time.Sleep(500 * time.Millisecond)
	setAllFaults(simserver.Faults{Hang: true})
	time.Sleep(2300 * time.Millisecond)
	setAllFaults(simserver.Faults{})
	id := <-ids
	s.cluster.Gateways[1].Kill()
	const explanation = `For 2(\.\d)? s it held a slot without output`
	s.expectCommand([]string{id}, explanation, `Duration: .* \+ 2\.\ds silent`)
	s.expectPage(fmt.Sprint("#request=", id), pageExpectation{Patterns: map[string][]string{
		"#timeline": {explanation, `No output2(\.\d)? s`}, "#timeline .phase:has(.silent)": {"Attempt"},
	}})
}
