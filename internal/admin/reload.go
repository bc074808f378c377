package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"lengthwise/internal/cluster/transport"
)

const (
	// reloadTimeout covers a slow DNS lookup, and ends before the operator command's default timeout.
	reloadTimeout = 12 * time.Second
)

// ReloadResult is the outcome of one replica's reload.
type ReloadResult struct {
	// Error is the reason why nothing was applied, or empty.
	Error string `json:"error,omitempty"`
	// RestartKeys lists the changed keys of the file that take effect only after a restart.
	RestartKeys []string `json:"restart_keys,omitempty"`
}

// ReplicaReload is a member's entry in a ClusterReload. Error is also set if the member did not answer.
type ReplicaReload struct {
	Name string `json:"name"`
	ReloadResult
}

// ClusterReload is the body of the response of POST /admin/v1/reload.
type ClusterReload struct {
	Replicas []ReplicaReload `json:"replicas"`
}

// reloadPartition makes every member read its own files.
func (server *Server) reloadPartition(call *http.Request) (*ClusterReload, error) {
	server.options.Logger.Info("operator requested a reload", "client", call.RemoteAddr)
	ctx, cancel := context.WithTimeout(call.Context(), reloadTimeout)
	defer cancel()
	defer server.statusCache.discardStatus()
	if err := server.options.Node.PollMembership(ctx); err != nil {
		return nil, err
	}
	var results []ReplicaReload
	for _, reply := range callMembers(ctx, server, transport.KindReload, nil, server.options.Replica.Reload) {
		if reply.err != nil {
			reply.value.Error = "no result: " + reply.err.Error()
		}
		results = append(results, ReplicaReload{reply.member.Name, reply.value})
	}
	return &ClusterReload{results}, nil
}

func (server *Server) handleReloadCall(ctx context.Context, _ string, _ []byte) ([]byte, error) {
	result, err := server.options.Replica.Reload(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}
