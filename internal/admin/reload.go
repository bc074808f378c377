package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"lengthwise/internal/cluster/transport"
)

const (
	kindReload transport.Kind = 97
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

// reloadCluster makes every member read its own files.
func (server *Server) reloadCluster(call *http.Request) (*ClusterReload, error) {
	server.options.Logger.Info("operator requested a reload", "client", call.RemoteAddr)
	ctx, cancel := context.WithTimeout(call.Context(), reloadTimeout)
	defer cancel()
	defer server.statusCache.discardStatus()
	members := server.options.Node.GetMembers()
	results := make([]ReplicaReload, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			result, err := server.reloadMember(ctx, member.Name)
			if err != nil {
				result.Error = "no result: " + err.Error()
			}
			results[index] = ReplicaReload{member.Name, result}
		})
	}
	calls.Wait()
	return &ClusterReload{results}, nil
}

func (server *Server) reloadMember(ctx context.Context, name string) (result ReloadResult, err error) {
	if name == server.name {
		return server.options.Replica.Reload(ctx)
	}
	payload, err := server.options.Transport.Call(ctx, name, kindReload, nil)
	if err == nil {
		err = json.Unmarshal(payload, &result)
	}
	return result, err
}

func (server *Server) handleReloadCall(ctx context.Context, _ string, _ []byte) ([]byte, error) {
	result, err := server.options.Replica.Reload(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}
