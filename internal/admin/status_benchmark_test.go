package admin

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/latency"
	"lengthwise/internal/telemetry"
	"lengthwise/internal/testing/testutil"
)

func newBusyActivity() *telemetry.Activity {
	histogram, activity := telemetry.Histogram{}, &telemetry.Activity{AcceptedLoad: telemetry.LoadHistory{}}
	for index := range int64(60) {
		histogram[200+int(index)] = 100
		activity.AcceptedLoad[time.Now().Unix()/telemetry.LoadPeriodSeconds-index] = telemetry.LoadSample{RequestCount: 20_000, TokenCount: 8e6}
	}
	activity.LastHour = telemetry.Trend{TokenInterval: histogram, Prefill: histogram}
	classes := [3]telemetry.Histogram{histogram, histogram, histogram}
	activity.LastMinute = telemetry.Window{FirstToken: classes, SlotWait: classes, TokenTime: classes, Overhead: histogram, Trend: activity.LastHour}
	activity.Last10Seconds = activity.LastMinute
	return activity
}

// newLargePartition has 2,000 busy servers in the cells of five replicas.
func newLargePartition(number int) (Pool, []report) {
	servers, reports, random := []catalog.Server{}, make([]report, 5), rand.New(rand.NewPCG(1, 1))
	for replica := range reports {
		hosted := cell.CellStatus{Model: "sim", Index: replica}
		for index := range 400 {
			url, short, long := fmt.Sprintf("sidecar://10.%d.%d.%d:7100", index/200, index%200, 5*number+replica), random.IntN(7), 4+random.IntN(7)
			servers = append(servers, catalog.Server{URL: url, Slots: 16})
			hosted.Servers = append(hosted.Servers, cell.ServerStatus{
				URL: url, State: cell.ServerHealthy, SlotCounts: cell.SlotCounts{Short: short, Long: long, Free: 16 - short - long},
			})
			hosted.Latencies = append(hosted.Latencies, latency.Summary{
				TokenInterval: time.Duration(3e7 + random.IntN(2e6)), Prefill: time.Duration(1e8 + random.IntN(5e7)), LatePrefillShare: random.Float64() / 10,
			})
		}
		reports[replica] = newMemberReport("gw", nil, hosted).report
		reports[replica].Activity = map[string]*telemetry.Activity{"sim": newBusyActivity()}
	}
	return buildPool(servers...), reports
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStatusOf8000Servers sums what 20 replicas in four partitions compute for one status, without their sockets.
func BenchmarkStatusOf8000Servers(b *testing.B) {
	var pools [4]Pool
	var reports [4][]report
	for number := range pools {
		pools[number], reports[number] = newLargePartition(number)
	}
	cache, peerByteCount, startTime := statusCache{permit: make(chan struct{}, 1)}, 0, readCPUTime()
	gatherStatus := func() *ClusterStatus {
		var parts []*ClusterStatus
		for number, pool := range pools {
			received := []memberReport{{report: reports[number][0]}}
			for _, sent := range reports[number][1:] {
				var peer memberReport
				payload, _ := json.Marshal(sent)
				testutil.RequireNoError(b, json.Unmarshal(payload, &peer.report))
				received, peerByteCount = append(received, peer), peerByteCount+len(payload)
			}
			decoded := newPartitionReport(mergeReports(received, []Pool{pool}, 20), "")
			if number > 0 {
				payload, _ := json.Marshal(decoded)
				decoded, peerByteCount = partitionReport{}, peerByteCount+len(payload)
				testutil.RequireNoError(b, json.Unmarshal(payload, &decoded))
			}
			parts = append(parts, decoded.restoreStatus())
		}
		status := mergePartitions(parts)
		status.Pools[0].Diagnosis = diagnosePool(status, &status.Pools[0])
		return status
	}
	for b.Loop() {
		cache.discardStatus()
		_, err := cache.getStatus(gatherStatus)
		testutil.RequireNoError(b, err)
	}
	b.ReportMetric((readCPUTime()-startTime).Seconds()*1000/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64(peerByteCount/b.N), "peer-bytes")
	b.ReportMetric(float64(len(cache.latest.plain)), "plain-bytes")
	b.ReportMetric(float64(len(cache.latest.compressed)), "gzip-bytes")
}
