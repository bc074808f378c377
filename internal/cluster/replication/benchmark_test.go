package replication

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/wal"
	"lengthwise/internal/testing/testutil"
)

func reportLatencies(b *testing.B, prefix string, latencies []time.Duration) {
	if len(latencies) == 0 {
		return
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), prefix+"p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), prefix+"p99-µs")
}

// BenchmarkSync is the floor of a commit: concurrent 3 KB syncs of separate logs
// on one disk, timed until a majority has finished.
func BenchmarkSync(b *testing.B) {
	for _, logCount := range []int{1, 5} {
		b.Run(fmt.Sprintf("logs=%d", logCount), func(b *testing.B) {
			var disks []*wal.Log
			for range logCount {
				disk, err := wal.Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), nil)
				testutil.RequireNoError(b, err)
				b.Cleanup(func() { testutil.RequireNoError(b, disk.Close()) })
				disks = append(disks, disk)
			}
			var latencies []time.Duration
			results := make(chan error)
			for b.Loop() {
				startTime, records := time.Now(), []wal.Record{{Sequence: uint64(len(latencies)), Body: make([]byte, 3000)}}
				for _, disk := range disks {
					go func() { results <- disk.WriteRecords(records) }()
				}
				for index := range disks {
					if testutil.RequireNoError(b, <-results); index == logCount/2 {
						latencies = append(latencies, time.Since(startTime))
					}
				}
			}
			reportLatencies(b, "", latencies)
		})
	}
}
