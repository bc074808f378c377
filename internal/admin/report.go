package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/telemetry"
)

const (
	kindReport transport.Kind = 96
	// reportFormat changes only if a field changes its meaning. Unknown fields are ignored.
	reportFormat = 1
	// reportTimeout bounds the delay that a slow peer causes. A silent or dead one fails at once.
	reportTimeout = 750 * time.Millisecond
)

// report is what a replica tells a peer about itself.
type report struct {
	Format   int                            `json:"format"`
	Status   ReplicaStatus                  `json:"status"`
	Activity map[string]*telemetry.Activity `json:"activity"`
}

// memberReport holds a member's report, which is zero if err is set.
type memberReport struct {
	report
	member Member
	err    error
	isDown bool
}

func (server *Server) getReplicaStatus() ReplicaStatus {
	options := &server.options
	node, clients, disk := options.Node.GetStatus(), options.ClientAPI.GetStatus(), options.Replica.GetDiskStatus()
	status := ReplicaStatus{Name: server.name, Status: options.Cells.GetStatus(), ProcessStatus: ProcessStatus{
		Version: options.Version, UptimeSeconds: int64(time.Since(server.startTime).Seconds()),
		ConnectionCount: clients.ConnectionCount, StreamCount: clients.StreamCount,
		DataBytes:     uint64(node.LogBytes) + options.Store.GetDiskBytes() + options.Bodies.GetDiskBytes(),
		DiskFreeBytes: disk.FreeBytes, DiskTotalBytes: disk.TotalBytes, IsDiskFull: disk.IsFull, IsDiskSlow: node.DiskSlow,
	}}
	status.LastReload = options.Replica.GetReloadResult()
	if err := options.Replica.CheckReady(); err != nil {
		status.NotReadyReason = err.Error()
	}
	for _, shard := range node.Shards {
		status.Shards = append(status.Shards, ShardStatus{Leader: shard.Leader, Term: shard.Term})
	}
	return status
}

func (server *Server) buildReport() report {
	return report{Format: reportFormat, Status: server.getReplicaStatus(), Activity: server.options.Recorder.GetActivity()}
}

func (server *Server) handleReportCall(context.Context, string, []byte) ([]byte, error) {
	return json.Marshal(server.buildReport())
}

// gatherReports asks all members concurrently.
func (server *Server) gatherReports() []memberReport {
	ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	members := server.options.Node.GetMembers()
	reports := make([]memberReport, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			fetched, err := server.fetchReport(ctx, member.Name)
			isDown := err != nil && server.options.Transport.GetPeerState(member.Name) == transport.Down
			reports[index] = memberReport{report: fetched, member: Member(member), err: err, isDown: isDown}
		})
	}
	calls.Wait()
	return reports
}

func (server *Server) fetchReport(ctx context.Context, name string) (report, error) {
	if name == server.name {
		return server.buildReport(), nil
	}
	payload, err := server.options.Transport.Call(ctx, name, kindReport, nil)
	if err != nil {
		return report{}, err
	}
	var fetched report
	if err := json.Unmarshal(payload, &fetched); err != nil {
		return report{}, fmt.Errorf("decode status report: %w", err)
	}
	if fetched.Format != reportFormat {
		return report{}, fmt.Errorf("status report has format %d, expected %d", fetched.Format, reportFormat)
	}
	return fetched, nil
}
