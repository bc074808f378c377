package sidecar

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

type metric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*Status) uint64
}

func newMetric(valueType prometheus.ValueType, name, help string, getValue func(*Status) uint64) metric {
	return metric{prometheus.NewDesc("lengthwise_sidecar_"+name, help, []string{"engine"}, nil), valueType, getValue}
}

var metrics = []metric{
	newMetric(prometheus.GaugeValue, "running_attempts", "Attempts that hold a connection to the engine.",
		func(status *Status) uint64 { return uint64(status.RunningCount) }),
	newMetric(prometheus.GaugeValue, "detached_attempts", "Running attempts that no shard leader follows.",
		func(status *Status) uint64 { return uint64(status.DetachedCount) }),
	newMetric(prometheus.GaugeValue, "retained_bytes", "Output that no leader has acknowledged as committed.",
		func(status *Status) uint64 { return uint64(status.RetainedBytes) }),
	newMetric(prometheus.GaugeValue, "connected_replicas", "Replicas that have a connection to the runner.",
		func(status *Status) uint64 { return uint64(status.SessionCount) }),
	newMetric(prometheus.CounterValue, "starts_total", "Attempts started.",
		func(status *Status) uint64 { return status.StartCount }),
	newMetric(prometheus.CounterValue, "attaches_total", "Attempts that a new leader or a new connection took over.",
		func(status *Status) uint64 { return status.AttachCount }),
	newMetric(prometheus.CounterValue, "expired_attempts_total", "Attempts stopped because no leader attached in time.",
		func(status *Status) uint64 { return status.ExpiredCount }),
	newMetric(prometheus.CounterValue, "stalls_total", "Attempts stopped because the engine was silent for too long.",
		func(status *Status) uint64 { return status.StallCount }),
	newMetric(prometheus.CounterValue, "packets_total", "Writes to the replicas.",
		func(status *Status) uint64 { return status.PacketCount }),
	newMetric(
		prometheus.CounterValue,
		"rejected_connections_total",
		"Connections with a wrong secret, version or protocol.",
		func(status *Status) uint64 { return status.RejectionCount },
	),
}

// collector implements prometheus.Collector.
type collector []*Sidecar

func (sidecars collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range metrics {
		descriptions <- metric.description
	}
}

func (sidecars collector) Collect(samples chan<- prometheus.Metric) {
	for _, sidecar := range sidecars {
		status := sidecar.GetStatus()
		for _, metric := range metrics {
			value := float64(metric.getValue(&status))
			samples <- prometheus.MustNewConstMetric(metric.description, metric.valueType, value, sidecar.options.EngineAddress)
		}
	}
}

// NewAdminHandler serves the admin address of the sidecars of one process. It exposes nothing about any request.
func NewAdminHandler(sidecars []*Sidecar) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(sidecars), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(collectors.NewGoCollector())
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc(
		"GET /healthz",
		func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("ok\n")) },
	)
	mux.Handle("GET /drained", drainWaiter(sidecars))
	return mux
}

// drainStartTimeout bounds the wait for a drain that never begins, as when Kubernetes restarts only the engine.
const drainStartTimeout = 5 * time.Second

// drainWaiter answers once the sidecars have stopped. It is the preStop hook of their engine.
type drainWaiter []*Sidecar

func (sidecars drainWaiter) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{}) // A writer without deadlines needs no change.
	startTime := time.Now()
	for _, sidecar := range sidecars {
		for !sidecar.isDrained.Load() {
			if !sidecar.isDraining.Load() && time.Since(startTime) >= drainStartTimeout {
				http.Error(writer, "the sidecar is not shutting down", http.StatusConflict)
				return
			}
			time.Sleep(drainPollInterval)
		}
	}
}
