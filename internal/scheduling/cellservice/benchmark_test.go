package cellservice

import (
	"encoding/json"
	"testing"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/predictor"
)

// BenchmarkRequest measures the admission, grant and release of one request in a cell at 80% load, with both ends and the transport.
func BenchmarkRequest(b *testing.B) {
	cluster := startCluster(b, clusterOptions{serverCount: 200, slotCount: 16, shardCount: 20}, 0)
	live := &testRequest{submitTime: time.Now()}
	job := live.buildJob()
	job.Spec.Survival = make([]float32, predictor.ThresholdCount)
	reservations := make([]*SlotReservation, 2560)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if previous := reservations[index%len(reservations)]; previous != nil {
			previous.Release(cell.EndCompleted)
		}
		reservation, err := cluster.leaders[index%cluster.shardCount].session.Reserve(b.Context(), job, live)
		if err != nil {
			b.Fatal(err)
		}
		reservations[index%len(reservations)] = reservation
	}
}

// BenchmarkGetStatus measures a snapshot of 8,000 servers.
func BenchmarkGetStatus(b *testing.B) {
	cluster := startCluster(b, clusterOptions{serverCount: 8000, slotCount: 16, shardCount: 20}, 0)
	statuses := make([]cell.Status, len(cluster.replicas))
	for b.Loop() {
		for index, replica := range cluster.replicas {
			statuses[index] = replica.service.GetStatus()
		}
	}
	encoded, err := json.Marshal(statuses)
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(len(encoded)), "json-bytes")
}

// BenchmarkInherit measures a new leader's session from its first inherited request to its last snapshot, at ten times the peak.
func BenchmarkInherit(b *testing.B) {
	cluster := startCluster(b, clusterOptions{serverCount: 8000, slotCount: 16}, 0)
	live := &testRequest{submitTime: time.Now(), isStarted: true}
	for b.Loop() {
		session := newSession(cluster.replicas[0].service, sessionKey{}) // The cells ignore term 0.
		for index := range 5000 {
			live.lastServer, live.openServer = formatServerURL(index), formatServerURL(index)
			session.Enqueue(live.buildJob(), live)
		}
		session.MarkRecovered()
		session.cancel()
	}
}
