package cluster

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lengthwise/internal/testing/prompttest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

var promptInterval = flag.Duration("prompt-interval", 10*time.Millisecond, "least time between two requests of BenchmarkPromptCost")

// sumCPUTimes reads the CPU-time clock of each replica's process.
func sumCPUTimes(b *testing.B, cluster *devcluster.Cluster) (sum time.Duration) {
	const schedulerClock = 2 // CPUCLOCK_SCHED
	for _, gateway := range cluster.Gateways {
		var value unix.Timespec
		testutil.RequireNoError(b, unix.ClockGettime(int32(^gateway.GetPID()<<3|schedulerClock), &value))
		sum += time.Duration(value.Nano())
	}
	return sum
}

// BenchmarkPromptCost reports the CPU time of three replicas and the time to the first token, for one keyed request
// at a time. A unique prompt shares no text with another. A turn adds 2% to one of 20 conversations. The CPU time
// includes that of the idle replicas between the requests.
func BenchmarkPromptCost(b *testing.B) {
	cluster, seed := startInstantCluster(b), uint64(0)
	time.Sleep(3 * time.Second) // Leadership spreads over the replicas.
	for _, endpoint := range prompttest.Endpoints {
		for _, style := range prompttest.Styles {
			for _, size := range []int{3_000, 30_000, 100_000, 1_000_000} {
				startConversation := func() *prompttest.Conversation {
					seed++
					conversation := prompttest.NewConversation(endpoint, style, seed)
					conversation.Extend(size)
					return conversation
				}
				name := fmt.Sprintf("%s/%s/%d", prompttest.GetShortName(endpoint), style, size)
				b.Run(name+"/unique", func(b *testing.B) {
					measurePrompts(b, cluster, endpoint, func(int) *prompttest.Conversation { return startConversation() })
				})
				b.Run(name+"/turn", func(b *testing.B) {
					var conversations [20]*prompttest.Conversation
					for index := range conversations {
						conversations[index] = startConversation()
						_, err := measureFirstToken(cluster.Gateways[0], endpoint, conversations[index].AppendBody(nil))
						testutil.RequireNoError(b, err)
					}
					measurePrompts(b, cluster, endpoint, func(index int) *prompttest.Conversation {
						conversations[index%len(conversations)].Extend(size / 50)
						return conversations[index%len(conversations)]
					})
				})
			}
		}
	}
}

func measurePrompts(b *testing.B, cluster *devcluster.Cluster, endpoint string, getPrompt func(index int) *prompttest.Conversation) {
	var durations []time.Duration
	var body []byte
	startCPUTime := sumCPUTimes(b, cluster)
	for index := 0; b.Loop(); index++ {
		nextTime := time.Now().Add(*promptInterval)
		body = getPrompt(index).AppendBody(body[:0])
		elapsed, err := measureFirstToken(cluster.Gateways[index%len(cluster.Gateways)], endpoint, body)
		testutil.RequireNoError(b, err)
		durations = append(durations, elapsed)
		time.Sleep(time.Until(nextTime))
	}
	b.ReportMetric((sumCPUTimes(b, cluster)-startCPUTime).Seconds()*1000/float64(len(durations)), "cpu-ms")
	reportPercentiles(b, durations)
}
