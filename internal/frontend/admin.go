package frontend

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lengthwise/internal/base/httpserver"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
)

const (
	adminReadTimeout = 10 * time.Second
	// The profile handlers extend adminWriteTimeout by their duration.
	adminWriteTimeout = time.Minute
)

// startAdminAPI serves without authentication, so it exposes nothing about any request, and profiles only on loopback.
func (frontend *frontend) startAdminAPI() (stop func(), err error) {
	options := &frontend.options
	if options.AdminAddress == "" {
		return func() {}, nil
	}
	listener, err := options.Listen(options.AdminAddress)
	if err != nil {
		return nil, fmt.Errorf("--admin: %w", err)
	}
	frontend.registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(frontend.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("ok\n")) })
	if config.IsLoopbackAddress(options.AdminAddress) {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	}
	server := httpserver.New(&http.Server{Handler: mux, ReadHeaderTimeout: adminReadTimeout, WriteTimeout: adminWriteTimeout})
	server.MaxConnections = options.Descriptors.GetAdminLimit()
	go func() { _ = server.Serve(listener) }() // It fails only once it is closed.
	return server.Close, nil
}

// registerStateMetrics uses other names than a replica's gauges, so that alerts on those count no front end.
func (frontend *frontend) registerStateMetrics(backend *backend) {
	addGauge := func(name, help string, getValue func() int64) {
		options := prometheus.GaugeOpts{Name: "lengthwise_frontend_" + name, Help: help}
		frontend.registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue()) }))
	}
	addGauge("ready", "1 if /readyz answers 200.", func() int64 {
		if backend.CheckReady() != nil {
			return 0
		}
		return 1
	})
	addGauge("client_connections", "Open client connections.", func() int64 { return frontend.getAPIStatus().ConnectionCount })
	addGauge("waiting_calls", "Calls, streamed or not, that follow a live request.", frontend.readerCount.Load)
	addGauge("replicas", "Replicas that the front end knows.", func() int64 { return int64(len(frontend.links.GetStatus())) })
	addGauge("replicas_connected", "Replicas with which data passes in both directions.", func() (count int64) {
		for _, peer := range frontend.links.GetStatus() {
			if peer.State == transport.Connected {
				count++
			}
		}
		return count
	})
}
