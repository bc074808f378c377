package proxy

import (
	"net/http"
	"sync/atomic"

	"lengthwise/internal/config"
)

type counters struct{ calls, retries, streamBreaks, cancellations atomic.Int64 }

// Status is a snapshot of a Proxy. Its counts are totals since the start.
type Status struct {
	Replicas []ReplicaStatus `json:"replicas"`
	// CallCount counts the clients' calls, and RetryCount their further attempts.
	CallCount  int64 `json:"call_count"`
	RetryCount int64 `json:"retry_count"`
	// StreamBreakCount counts the streams that a replica did not finish.
	StreamBreakCount int64 `json:"stream_break_count"`
	// CancellationCount counts the requests that were cancelled or released because their clients left.
	CancellationCount int64 `json:"cancellation_count"`
	BufferedByteCount int64 `json:"buffered_byte_count"`
}

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	URL           string `json:"url"`
	State         string `json:"state"`
	OpenCallCount int    `json:"open_call_count"`
}

// isLocalProgram is false for a web page that reaches loopback through DNS rebinding, because its Host is a name.
func isLocalProgram(source *http.Request) bool {
	return config.IsLoopbackAddress(source.RemoteAddr) && config.IsLoopbackAddress(source.Host)
}

// GetStatus returns the current state.
func (proxy *Proxy) GetStatus() Status {
	counters := &proxy.counters
	status := Status{
		CallCount: counters.calls.Load(), RetryCount: counters.retries.Load(),
		StreamBreakCount: counters.streamBreaks.Load(), CancellationCount: counters.cancellations.Load(),
		BufferedByteCount: proxy.bodies.GetReservedBytes(),
	}
	proxy.pool.mutex.Lock()
	defer proxy.pool.mutex.Unlock()
	for _, replica := range proxy.pool.replicas {
		status.Replicas = append(status.Replicas, ReplicaStatus{
			URL: replica.url.String(), State: stateNames[replica.getState()], OpenCallCount: len(replica.attempts),
		})
	}
	return status
}
