//go:build faults && linux

package overload

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
)

// maxNormalWait bounds the 99th percentile of the time to the first token under normal load.
const maxNormalWait = 500 * time.Millisecond

// summary describes one period of a run.
type summary struct {
	cpu cpuShares
	// The rates are divided by cpu.speed.
	acceptedRate, completedRate float64
	completedCount              int
	// refusalCount counts the responses with 429, and failureCount those with neither 200 nor 429, or with none.
	refusalCount, failureCount int
	// brokenCount counts the responses with 200 that ended early, unless their client chose that.
	brokenCount int
	// failureExample describes one failure or broken response, or is empty.
	failureExample string
	// The waits run from an accepted POST to its first token, without the time that the machine withheld.
	medianWait, tailWait time.Duration
	// The refusal times run from a POST to its 429. Each such call holds a connection or a stream.
	medianRefusalTime, tailRefusalTime time.Duration
}

func (c *loadedCluster) summarize(recorded *history.History, startOffset, endOffset time.Duration) (result summary) {
	getShares := func(startOffset, endOffset int64) cpuShares {
		startTime := recorded.Header.StartUnixNanos
		return c.meter.getShares(time.Unix(0, startTime+startOffset), time.Unix(0, startTime+endOffset))
	}
	result.cpu = getShares(int64(startOffset), int64(endOffset))
	workSeconds := result.cpu.speed * (endOffset - startOffset).Seconds()
	isInPeriod := func(offset int64) bool { return offset >= int64(startOffset) && offset < int64(endOffset) }
	var waits, refusalTimes []time.Duration
	for _, request := range recorded.Requests {
		client := request.Clients[0]
		if client.Ending == history.Ending_COMPLETED && isInPeriod(client.EndTime) {
			result.completedCount++
		}
		for _, exchange := range client.Exchanges {
			if !isInPeriod(exchange.SendTime) {
				continue
			}
			result.countFailure(exchange)
			if exchange.HttpStatus == http.StatusTooManyRequests {
				refusalTimes = append(refusalTimes, time.Duration(exchange.EndTime-exchange.SendTime))
			} else if exchange.HttpStatus == http.StatusOK && exchange.SendTime < client.FirstTokenTime {
				givenShare := 1 - getShares(exchange.SendTime, client.FirstTokenTime).withheld
				waits = append(waits, time.Duration(givenShare*float64(client.FirstTokenTime-exchange.SendTime)))
			}
		}
	}
	result.acceptedRate, result.completedRate = float64(len(waits))/workSeconds, float64(result.completedCount)/workSeconds
	result.refusalCount = len(refusalTimes)
	result.medianWait, result.tailWait = computePercentile(waits, 50), computePercentile(waits, 99)
	result.medianRefusalTime = computePercentile(refusalTimes, 50)
	result.tailRefusalTime = computePercentile(refusalTimes, 99)
	return result
}

func (result *summary) countFailure(exchange *history.Exchange) {
	switch {
	case exchange.HttpStatus == http.StatusTooManyRequests:
		return
	case exchange.HttpStatus != http.StatusOK:
		result.failureCount++
	case exchange.Error == "" || strings.Contains(exchange.Error, "disconnected on purpose"):
		return
	default:
		result.brokenCount++
	}
	result.failureExample = fmt.Sprintf(" (such as status %d after %s, ending at %s with error %q)",
		exchange.HttpStatus, time.Duration(exchange.EndTime-exchange.SendTime), time.Duration(exchange.EndTime),
		exchange.Error)
}

// findLastRefusal returns the offset at which the last refused call was sent.
func findLastRefusal(recorded *history.History) (offset time.Duration) {
	for _, request := range recorded.Requests {
		for _, exchange := range request.Clients[0].Exchanges {
			if exchange.HttpStatus == http.StatusTooManyRequests {
				offset = max(offset, time.Duration(exchange.SendTime))
			}
		}
	}
	return offset
}

func computePercentile(durations []time.Duration, percent int) time.Duration {
	if slices.Sort(durations); len(durations) == 0 {
		return 0
	}
	return durations[len(durations)*percent/100]
}

// hasNormalCalls ignores the completions, which long replies reach later.
func (result summary) hasNormalCalls() bool {
	return result.acceptedRate > 0 && result.refusalCount+result.failureCount == 0 && result.tailWait <= maxNormalWait
}

func (result summary) isNormal() bool { return result.completedRate > 0 && result.hasNormalCalls() }

func (result summary) String() string {
	return fmt.Sprintf("completed %.0f/s, %d refusals with p50 %s and p99 %s, %d failures, %d broken streams%s, "+
		"first token p50 %s and p99 %s; used %.0f%% and had %.0f%% of the cores, speed %.2f",
		result.completedRate, result.refusalCount, result.medianRefusalTime.Round(time.Millisecond),
		result.tailRefusalTime.Round(time.Millisecond), result.failureCount, result.brokenCount, result.failureExample,
		result.medianWait.Round(time.Millisecond), result.tailWait.Round(time.Millisecond),
		100*result.cpu.used, 100*result.cpu.available, result.cpu.speed)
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
