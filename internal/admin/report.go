package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/frontend/protocol"
	"lengthwise/internal/telemetry"
)

const (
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
	// Frontends holds the reports that the replica has received, by name.
	Frontends map[string]*protocol.Report `json:"frontends,omitempty"`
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
		DiskFreeBytes: disk.FreeBytes, DiskTotalBytes: disk.TotalBytes, IsDiskFull: disk.IsFull,
		IsDiskSlow: node.DiskSlow || disk.IsSlow,
	}}
	status.IsDataDamaged = disk.IsDamaged || options.Store.GetDamageStatus().PendingCount > 0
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
	return report{
		Format: reportFormat, Status: server.getReplicaStatus(), Activity: server.options.Recorder.GetActivity(),
		Frontends: server.options.Frontends.ListReports(),
	}
}

func (server *Server) handleReportCall(context.Context, string, []byte) ([]byte, error) {
	return json.Marshal(server.buildReport())
}

// gatherReports asks all members concurrently.
func (server *Server) gatherReports() []memberReport {
	ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	var reports []memberReport
	callLocal := func(context.Context) (report, error) { return server.buildReport(), nil }
	for _, reply := range callMembers(ctx, server, transport.KindAdminReport, nil, callLocal) {
		gathered := memberReport{member: reply.member, err: reply.err}
		switch {
		case reply.err != nil && server.options.Transport.IsPeerRejecting(reply.member.Name):
			gathered.err = errors.New("the peer address rejects the handshake; compare the cluster secrets and the replica names")
		case reply.err != nil:
			gathered.isDown = server.options.Transport.GetPeerState(reply.member.Name) == transport.Down
		case reply.value.Format != reportFormat:
			gathered.err = fmt.Errorf("status report has format %d, expected %d", reply.value.Format, reportFormat)
		default:
			gathered.report = reply.value
		}
		reports = append(reports, gathered)
	}
	return reports
}
