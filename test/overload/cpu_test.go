//go:build faults && linux

package overload

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sys/unix"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const (
	// The pool has far more slots than the replicas can fill, so that only their CPU limits the rate.
	serverCount, slotCount            = 4, 1024
	inputTokenCount, outputTokenCount = 100, 20

	// The capacity is the highest rate of a rising series at which the replicas behave normally.
	firstStepRate, stepFactor = 200.0, 1.15
	stepDuration              = 4 * time.Second
	// maxNormalWait bounds the 99th percentile of the time to the first token under normal load.
	maxNormalWait = 500 * time.Millisecond

	// minCompletedShare applies to clients that do not retry a 429. With retries, the refusals' system calls alone take
	// over a tenth of the CPU, so the test reports the share and fails only on a collapse. See journal/overload.md.
	minCompletedShare, collapsedShare = 0.9, 0.4

	recoveryDuration = 5 * time.Second
	normalDuration   = 5 * time.Second
	normalLoadFactor = 0.5
)

var (
	serverCost = simserver.CostModel{
		Fixed: 20 * time.Millisecond, PerInputToken: time.Microsecond, PerOutputToken: 5 * time.Millisecond,
	}

	knownCapacity    = flag.Float64("capacity", 0, "requests a second that the replicas carry (default: measure it)")
	overloadFactor   = flag.Float64("factor", 3, "arrival rate during the overload, relative to the capacity")
	overloadDuration = flag.Duration("duration", time.Minute, "length of the overload")
	retryCount       = flag.Int("refusal-retries", 2, "retries after a 429; the official SDKs make 2")
)

// phase is a period of Poisson arrivals.
type phase struct {
	rate     float64
	duration time.Duration
}

func TestSaturatedReplicasRefuseTheExcess(t *testing.T) {
	replicaCores := reserveReplicaCores(t)
	cluster := startCluster(t, devcluster.Options{
		ServerCount: serverCount, SlotCount: slotCount,
		ServerArguments: []string{
			"--fixed-cost", serverCost.Fixed.String(), "--input-token-cost", serverCost.PerInputToken.String(),
			"--output-token-cost", serverCost.PerOutputToken.String(),
		},
		PrepareGatewayThread: func(int) error { return unix.SchedSetaffinity(0, &replicaCores) },
	})
	capacity := *knownCapacity
	if capacity == 0 {
		capacity = measureCapacity(t, cluster)
	}
	sendLoad(t, cluster, 0, phase{normalLoadFactor * capacity, recoveryDuration})
	termsBefore := readTerms(t, cluster)
	recorded := sendLoad(t, cluster, *retryCount,
		phase{*overloadFactor * capacity, *overloadDuration},
		phase{normalLoadFactor * capacity, recoveryDuration + normalDuration})

	overloaded := summarize(recorded, 0, *overloadDuration)
	recoveryOffset := *overloadDuration + recoveryDuration
	recovered := summarize(recorded, recoveryOffset, recoveryOffset+normalDuration)
	t.Logf("capacity %.0f/s; overload: %s; afterwards: %s", capacity, overloaded, recovered)
	t.Logf("completed %.0f%% of the capacity, with %d retries after a 429",
		100*overloaded.completedRate/capacity, *retryCount)
	minRate := minCompletedShare * capacity
	if *retryCount > 0 {
		minRate = collapsedShare * capacity
	}
	if overloaded.completedRate < minRate {
		t.Errorf("completed %.0f/s, expected at least %.0f/s", overloaded.completedRate, minRate)
	}
	if overloaded.refusalCount == 0 || overloaded.failureCount > 0 {
		t.Errorf("overload: %s; expected some 429 and no other failure", overloaded)
	}
	if !recovered.isNormal() {
		t.Errorf("%s after the overload: %s; expected normal operation", recoveryDuration, recovered)
	}
	testutil.ExpectEqual(t, "terms of the shards", termsBefore, readTerms(t, cluster))
	attempts, err := cluster.ReadAttempts()
	testutil.RequireNoError(t, err)
	result := checker.Check(recorded, attempts, checker.Options{SlotCount: slotCount})
	if result.CountViolations()+result.UnloggedCount > 0 {
		t.Error(result)
	}
	logSlowestRequest(t, cluster, recorded, attempts)
}

// logSlowestRequest logs the accepted request with the latest first token as its client, the replicas and the servers
// recorded it, which shows where it waited.
func logSlowestRequest(
	t *testing.T, cluster *devcluster.Cluster, recorded *history.History, attempts []simserver.AttemptRecord,
) {
	var id string
	var acceptanceTime, longestWait int64
	for _, request := range recorded.Requests {
		client := request.Clients[0]
		for _, exchange := range client.Exchanges {
			wait := cmp.Or(client.FirstTokenTime, client.EndTime) - exchange.ResponseTime
			if exchange.RequestId != "" && wait > longestWait {
				id, acceptanceTime, longestWait = exchange.RequestId, recorded.Header.StartUnixNanos+exchange.ResponseTime, wait
			}
		}
	}
	t.Logf("slowest request %s: ID at Unix time %.3f, first token %s later",
		id, float64(acceptanceTime)/1e9, time.Duration(longestWait))
	for _, attempt := range attempts {
		if attempt.RequestID == id && attempt.Phase == simserver.PhaseEnd {
			t.Logf("attempt %d reached %s after %s, with outcome %s",
				attempt.AttemptNumber, attempt.Server, time.Duration(attempt.ArrivalTime-acceptanceTime), attempt.Outcome)
		}
	}
	read, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Gateways[0].URL+"/v1/requests/"+id, nil)
	testutil.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(read)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	status, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	t.Logf("stored: %s", gjson.GetBytes(status, "{status,error,attempt_count,preemption_count,timings}"))
}

func measureCapacity(t *testing.T, cluster *devcluster.Cluster) (capacity float64) {
	for rate := firstStepRate; ; rate *= stepFactor {
		step := summarize(sendLoad(t, cluster, 0, phase{rate, stepDuration}), 0, stepDuration)
		t.Logf("offered %.0f/s: %s", rate, step)
		if !step.isNormal() {
			if capacity == 0 {
				t.Fatalf("expected normal operation at %.0f/s", rate)
			}
			return capacity
		}
		capacity = rate
	}
}

// sendLoad returns once every client has ended. Each request has a key.
func sendLoad(t *testing.T, cluster *devcluster.Cluster, refusalRetryCount int, phases ...phase) *history.History {
	seed := uint64(phases[0].rate)<<8 | uint64(len(phases)) // It makes the keys of each run unique.
	random := rand.New(rand.NewPCG(seed, 0))
	var rows []workload.TraceRow
	var offset, endOffset time.Duration
	for _, current := range phases {
		for endOffset += current.duration; offset < endOffset; {
			rows = append(rows, workload.TraceRow{
				Offset: offset, InputTokenCount: inputTokenCount, OutputTokenCount: outputTokenCount,
			})
			offset += time.Duration(random.ExpFloat64() / current.rate * float64(time.Second))
		}
	}
	recorded, err := bench.Run(t.Context(), bench.Options{
		Workload: workload.Options{Name: workload.Replay, Seed: seed, Trace: rows}, URLs: cluster.GetURLs(),
		Cost: serverCost, RefusalRetryCount: refusalRetryCount, RetryTimeout: 20 * time.Second,
		DuplicateShare: 0.01, MaxDuplicateCount: 2, DisconnectShare: 0.01, DrainTimeout: 30 * time.Second,
	})
	if err != nil {
		t.Error(err)
	}
	return recorded
}

func readTerms(t *testing.T, cluster *devcluster.Cluster) (terms string) {
	status, err := cluster.Gateways[0].GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	for _, shard := range status.Shards {
		terms += strconv.FormatUint(shard.Term, 10) + " "
	}
	return terms
}

// summary describes one period of a run.
type summary struct {
	completedRate float64
	// refusalCount counts the responses with 429, and failureCount those with neither 200 nor 429, or with none.
	refusalCount, failureCount int
	// failureExample describes one of those failures, or is empty.
	failureExample string
	// The waits run from an accepted POST to its first token.
	medianWait, tailWait time.Duration
}

func summarize(recorded *history.History, startOffset, endOffset time.Duration) (result summary) {
	isInPeriod := func(offset int64) bool { return offset >= int64(startOffset) && offset < int64(endOffset) }
	var waits []time.Duration
	for _, request := range recorded.Requests {
		client := request.Clients[0]
		if client.Ending == history.Ending_COMPLETED && isInPeriod(client.EndTime) {
			result.completedRate += 1 / (endOffset - startOffset).Seconds()
		}
		for _, exchange := range client.Exchanges {
			switch {
			case !isInPeriod(exchange.SendTime):
			case exchange.HttpStatus == http.StatusTooManyRequests:
				result.refusalCount++
			case exchange.HttpStatus != http.StatusOK:
				result.failureCount++
				result.failureExample = fmt.Sprintf(" (such as status %d after %s, with error %q)",
					exchange.HttpStatus, time.Duration(exchange.EndTime-exchange.SendTime), exchange.Error)
			case exchange.SendTime < client.FirstTokenTime:
				waits = append(waits, time.Duration(client.FirstTokenTime-exchange.SendTime))
			}
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		result.medianWait, result.tailWait = waits[len(waits)/2], waits[len(waits)*99/100]
	}
	return result
}

func (result summary) isNormal() bool {
	return result.completedRate > 0 && result.refusalCount+result.failureCount == 0 && result.tailWait <= maxNormalWait
}

func (result summary) String() string {
	return fmt.Sprintf("completed %.0f/s, %d refusals, %d failures%s, first token p50 %s and p99 %s",
		result.completedRate, result.refusalCount, result.failureCount, result.failureExample,
		result.medianWait.Round(time.Millisecond), result.tailWait.Round(time.Millisecond))
}
