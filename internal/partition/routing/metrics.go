package routing

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"lengthwise/internal/request"
)

// counters counts the submissions of one Backend.
type counters struct{ local, remote, claimed, repeated atomic.Uint64 }

// RegisterMetrics adds the backend's metrics to registerer.
func (backend *Backend) RegisterMetrics(registerer prometheus.Registerer) {
	addCounter := func(name, help string, counter *atomic.Uint64) {
		options := prometheus.CounterOpts{Name: "lengthwise_routing_" + name + "_total", Help: help}
		registerer.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(counter.Load()) }))
	}
	counters := &backend.counters
	addCounter("local_submissions", "Submissions to the replica's own partition.", &counters.local)
	addCounter("remote_submissions", "Submissions to another partition.", &counters.remote)
	addCounter("claimed_submissions", "Submissions outside the home of their idempotency key.", &counters.claimed)
	addCounter("repeated_submissions", "Submissions of a request that a partition has not taken.", &counters.repeated)
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lengthwise_routing_changing_partitions",
		Help: "Partitions that are joining, draining or recently fenced, so that some keys have more than one home.",
	}, func() (count float64) {
		layout := backend.GetKeyLayout()
		for number := range layout.CountMembers() {
			if state := layout.GetState(uint8(number)); state != request.MemberActive && state != request.MemberRetired {
				count++
			}
		}
		return count
	}))
}
