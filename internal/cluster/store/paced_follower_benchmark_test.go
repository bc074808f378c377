package store

import (
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lengthwise/internal/base/runtimetuning"
	"lengthwise/internal/request"
)

// pacedWarmUp covers the first entry, which accepts every long reply at once, and its checkpoint.
const pacedWarmUp = 10 * time.Second

// pacedLatencies holds one shard's samples.
type pacedLatencies struct{ apply, findKey []time.Duration }

// applyPaced applies one entry per token time. An entry's latency starts at its scheduled time, and excludes its generation.
func applyPaced(b *testing.B, shard *Shard, generator *loadGenerator, startTime time.Time) (latencies pacedLatencies) {
	for step := range int(time.Duration(*followerSeconds) * time.Second / benchmarkTokenTime) {
		data, _ := generator.buildEntry(step)
		clock := time.Duration(step) * benchmarkTokenTime
		time.Sleep(time.Until(startTime.Add(clock)))
		if err := shard.Apply(uint64(step+1), 1, data); err != nil {
			b.Error(err)
			return latencies
		}
		applyTime := time.Now()
		var digest request.KeyDigest
		for index := range digest {
			digest[index] = byte(rand.Uint32())
		}
		if _, err := shard.FindKey(digest); err != nil {
			b.Error(err)
		}
		if clock >= pacedWarmUp {
			latencies.apply = append(latencies.apply, applyTime.Sub(startTime)-clock)
			latencies.findKey = append(latencies.findKey, time.Since(applyTime))
		}
	}
	return latencies
}

func reportLatencies(b *testing.B, name string, samples []time.Duration) {
	slices.Sort(samples)
	for label, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999} {
		b.ReportMetric(samples[int(quantile*float64(len(samples)))].Seconds()*1000, name+"-"+label+"-ms")
	}
}

// BenchmarkPacedFollower is BenchmarkFollower in real time, with a replica's checkpoint schedule
// and runtime settings. It shows stalls and growth. Its CPU time includes that of the generator.
func BenchmarkPacedFollower(b *testing.B) {
	if time.Duration(*followerSeconds)*time.Second <= pacedWarmUp {
		b.Fatalf("-seconds=%d, expected more than %s", *followerSeconds, pacedWarmUp)
	}
	go runtimetuning.Run(b.Context(), nil)
	opened, generators := openFollower(b, Options{})
	results, startTime := make([]pacedLatencies, benchmarkShardCount), time.Now()
	var appliers sync.WaitGroup
	for index, shard := range opened.shards {
		phase := benchmarkTokenTime * time.Duration(index) / benchmarkShardCount
		appliers.Go(func() { results[index] = applyPaced(b, shard, &generators[index], startTime.Add(phase)) })
	}
	appliers.Wait()
	if b.Failed() {
		return
	}
	var all pacedLatencies
	for _, result := range results {
		all.apply, all.findKey = append(all.apply, result.apply...), append(all.findKey, result.findKey...)
	}
	reportLatencies(b, "apply", all.apply)
	reportLatencies(b, "key", all.findKey)
	seconds := time.Since(startTime).Seconds()
	samples := []metrics.Sample{
		{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/assist:cpu-seconds"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	b.ReportMetric(readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID).Seconds()/seconds, "cores")
	b.ReportMetric(samples[0].Value.Float64()/seconds, "gc-cores")
	b.ReportMetric(samples[1].Value.Float64()/seconds, "assist-cores")
	b.ReportMetric(float64(samples[2].Value.Uint64())/seconds/1e6, "allocated-MB/s")
	b.ReportMetric(float64(samples[3].Value.Uint64())/1e6, "live-MB")
	b.ReportMetric(float64(opened.GetDiskBytes())/1e6, "stored-MB")
	b.ReportMetric(float64(opened.database.Metrics().DiskSpaceUsage())/1e6, "index-MB")
	if process, err := procfs.Self(); err == nil {
		status, _ := process.NewStatus() // Zero where the kernel does not count.
		b.ReportMetric(float64(status.VmHWM)/1e6, "peak-MB")
	}
}
