package gateway

import (
	"context"
	"iter"

	"github.com/prometheus/client_golang/prometheus"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// listCopies is the store's Options.ListCopies. The store opens before the transport, but calls it only after a read.
func (replica *replica) listCopies(ctx context.Context, shard int, id request.ID) iter.Seq[*store.Segment] {
	return store.FetchCopies(ctx, replica.transport, shard, id)
}

// fetchDamagedParts is the store's Options.FetchDamagedParts. Only a current replica knows the voters.
func (replica *replica) fetchDamagedParts(ctx context.Context, id request.ID) store.RequestParts {
	if !replica.node.IsCurrent(0) {
		return 0
	}
	return store.FetchDamagedParts(ctx, replica.transport, replica.node.GetVoters(), id)
}

// startRepairs connects the handling of damaged data to the peers, and exports its counters.
func (replica *replica) startRepairs() {
	replica.store.ServeCopies(replica.transport)
	replica.transport.HandleStream(transport.KindDataReport, replica.sendDataReport)
	replica.startWorker(replica.monitorDamage)

	addCounter := func(name, help string, getValue func() int64) {
		replica.registry.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "lengthwise_" + name, Help: help}, func() float64 { return float64(getValue()) }))
	}
	addGauge := func(name, help string, getValue func() int64) {
		replica.registry.MustRegister(prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "lengthwise_" + name, Help: help}, func() float64 { return float64(getValue()) }))
	}
	addCounter("damaged_requests_total", "Stored requests in which this replica found a damaged record.",
		func() int64 { return replica.store.GetDamageStatus().FoundCount })
	addCounter("repaired_requests_total", "Damaged requests that were rewritten from a peer's copy.",
		func() int64 { return replica.store.GetDamageStatus().RepairedCount })
	addGauge("unrepaired_requests", "Damaged requests that wait for a peer's copy.",
		func() int64 { return replica.store.GetDamageStatus().PendingCount })
	addCounter("damaged_chunks_total", "Chunks of request bodies that this replica found damaged.", func() int64 {
		chunkCount, _ := replica.bodies.GetDamageCounts()
		return chunkCount
	})
	addCounter("scrubbed_bytes_total", "Stored bytes whose checksums a background scrub has verified.", func() int64 {
		_, byteCount := replica.bodies.GetDamageCounts()
		return byteCount + replica.store.GetDamageStatus().ScrubbedByteCount
	})
	addGauge("data_damaged", "1 if the log or the index is damaged, and too few peers have intact data.", func() int64 {
		if replica.directory.isDamaged.Load() {
			return 1
		}
		return 0
	})
}
