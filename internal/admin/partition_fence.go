package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/partition"
)

// fenceTimeout bounds the wait for the takeover, which continues afterwards.
const fenceTimeout = 10 * time.Second

// Fence is the body of POST /admin/v1/partitions/{name}/fence.
type Fence struct {
	// AssumesStopped vouches that the replicas which give no sign of life are stopped.
	AssumesStopped bool `json:"assume_stopped"`
}

// fencePartition declares a partition lost, and waits until the others have its servers.
func (server *Server) fencePartition(call *http.Request) (partition.Member, error) {
	fence, err := decodeBody[Fence](call)
	if err != nil {
		return partition.Member{}, err
	}
	ctx, cancel := context.WithTimeout(call.Context(), fenceTimeout)
	defer cancel()
	defer server.statusCache.discardStatus()
	partitions, name := server.options.Partitions, strings.ToLower(call.PathValue("name"))
	partitions.Poll(ctx)
	lost, exists := partitions.GetView().Layout.FindName(name)
	if !exists {
		return lost, newError(http.StatusNotFound, "unknown partition %.70q, expected one of %q", name, partitions.ListNames())
	}
	if !lost.HasLeft() {
		if err := server.checkFence(ctx, lost, fence); err != nil {
			return lost, err
		}
		server.options.Logger.Warn("operator fenced a partition", "partition", name, "client", call.RemoteAddr)
		if err := partitions.ChangeLayout(ctx, partition.Change{FencedClusterID: lost.ClusterID}); err != nil {
			return lost, err
		}
	}
	for partitions.GetView().Layout.CountBuckets(lost.Number) > 0 {
		if !timing.Sleep(ctx, pollInterval) {
			return lost, newError(http.StatusGatewayTimeout, "partition %s is fenced, but its servers move only once "+
				"every other partition has stored that; start or fence those that are down", name)
		}
	}
	return partitions.GetView().Layout.Members[lost.Number], nil
}

// checkFence needs evidence that the partition has stopped using its servers. A replica that answers will learn of the
// fence and exit, and one that refuses connections asks for it when it starts. A silent majority could still serve.
func (server *Server) checkFence(ctx context.Context, lost partition.Member, fence Fence) error {
	partitions := server.options.Partitions
	if lost.Name == partitions.GetName() {
		return newError(http.StatusConflict, "replica %s belongs to partition %s; use a replica of another", server.name, lost.Name)
	}
	others := slices.DeleteFunc(partitions.ListNames(), func(name string) bool { return name == lost.Name })
	for _, reply := range callPartitions[struct{}](ctx, server, others,
		newForwardedCall(http.MethodGet, "partitions/"+lost.ClusterID+"/lost", nil)) {
		if findErrorStatus(reply.err) == http.StatusConflict {
			return reply.err
		}
	}
	replicas := partitions.ListReplicas(lost.Name)
	silent := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool {
		state := server.options.Links.GetPeerState(name)
		return state == transport.Connected || state == transport.Down
	})
	if !fence.AssumesStopped && (2*len(silent) > len(replicas) || len(replicas) == 0) {
		return newError(http.StatusConflict, "partition %s may be cut off and still use its servers, because most of its "+
			"replicas neither answer nor refuse connections; make sure that they are stopped, and add --assume-stopped", lost.Name)
	}
	return nil
}

// checkLost fails if this replica has recently found the partition serving.
func (server *Server) checkLost(call *http.Request) (struct{}, error) {
	for _, status := range server.options.Partitions.GetView().Partitions {
		if status.ClusterID == call.PathValue("cluster_id") && status.IsReachable {
			return struct{}{}, newError(http.StatusConflict,
				"replica %s finds that partition %s still serves; drain it, or stop its replicas", server.name, status.Name)
		}
	}
	return struct{}{}, nil
}

// FencePartition returns once the other partitions have the servers of the named one.
func (client *Client) FencePartition(ctx context.Context, name string, fence Fence) (*partition.Member, error) {
	body, err := json.Marshal(fence)
	if err != nil {
		return nil, err
	}
	return sendCall[partition.Member](ctx, client, http.MethodPost, "partitions/"+url.PathEscape(name)+"/fence", body)
}
