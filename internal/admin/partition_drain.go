package admin

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"lengthwise/internal/batch"
	"lengthwise/internal/partition"
	"lengthwise/internal/request"
)

// findPartition returns the member that the call's path names.
func (server *Server) findPartition(call *http.Request) (partition.Member, error) {
	partitions, name := server.options.Partitions, strings.ToLower(call.PathValue("name"))
	partitions.Poll(call.Context())
	member, exists := partitions.GetView().Layout.FindName(name)
	if !exists {
		return member, newError(http.StatusNotFound, "unknown partition %.70q, expected one of %q", name, partitions.ListNames())
	}
	return member, nil
}

// drainPartition returns once the named partition has stored that it drains. The rest needs no operator.
func (server *Server) drainPartition(call *http.Request) (partition.Member, error) {
	defer server.statusCache.discardStatus()
	member, err := server.findPartition(call)
	if err != nil || member.State != partition.Active {
		return member, err
	}
	return callPartition[partition.Member](call.Context(), server, member.Name, newForwardedCall(http.MethodPost, "drain", nil))
}

func (server *Server) drainLocalPartition(call *http.Request) (partition.Member, error) {
	server.options.Logger.Warn("operator is draining this partition", "client", call.RemoteAddr)
	err := server.options.Partitions.StartDrain(call.Context())
	self, _ := server.options.Partitions.FindSelf()
	return self, err
}

// DrainPartition returns once the named partition has begun to drain.
func (client *Client) DrainPartition(ctx context.Context, name string) (*partition.Member, error) {
	return sendCall[partition.Member](ctx, client, http.MethodPost, "partitions/"+url.PathEscape(name)+"/drain", []byte("{}"))
}

func (server *Server) deletePartitionFiles(call *http.Request) (batch.Deletion, error) {
	defer server.statusCache.discardStatus()
	member, err := server.findPartition(call)
	if err != nil || member.HasLeft() {
		return batch.Deletion{}, err
	}
	return callPartition[batch.Deletion](call.Context(), server, member.Name, newForwardedCall(http.MethodPost, "delete-files", nil))
}

func (server *Server) deleteLocalFiles(call *http.Request) (batch.Deletion, error) {
	ctx, cancel := context.WithTimeout(call.Context(), majorityTimeout)
	defer cancel()
	for shard := range server.options.Store.GetShards() {
		if err := server.options.Node.ReadBarrier(ctx, shard); err != nil {
			return batch.Deletion{}, request.WrapUnavailable(err)
		}
	}
	server.options.Partitions.Refresh()
	if self, _ := server.options.Partitions.FindSelf(); self.State == partition.Active {
		return batch.Deletion{}, newError(http.StatusConflict, "it is %s; run `lengthwise partition drain` first", self.State)
	}
	server.options.Logger.Warn("operator is deleting the files of this partition", "client", call.RemoteAddr)
	return server.options.Replica.DeleteFiles(call.Context())
}

// DeletePartitionFiles deletes the files and the ended batches of a draining partition.
func (client *Client) DeletePartitionFiles(ctx context.Context, name string) (*batch.Deletion, error) {
	return sendCall[batch.Deletion](ctx, client, http.MethodPost, "partitions/"+url.PathEscape(name)+"/delete-files", []byte("{}"))
}
