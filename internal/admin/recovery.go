package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/transport"
)

const (
	// foundingTimeout bounds one call. The client repeats it.
	foundingTimeout = 3 * time.Second
	// releaseTimeout lets empty replicas recover from the released ones, and ends before the command's default timeout.
	releaseTimeout = 8 * time.Second
)

// Founding is the body of the response of POST /admin/v1/init.
type Founding struct {
	ClusterID string `json:"cluster_id"`
	// IsNew is false if the cluster existed before the call, which has then changed nothing.
	IsNew bool `json:"new"`
}

func (server *Server) foundPartition(call *http.Request) (Founding, error) {
	server.options.Logger.Info("operator requested to found the cluster", "client", call.RemoteAddr)
	ctx, cancel := context.WithTimeout(call.Context(), foundingTimeout)
	defer cancel()
	defer server.statusCache.discardStatus()
	switch isNew, err := server.options.Node.FoundCluster(ctx); {
	case errors.Is(err, replication.ErrFoundingRefused):
		return Founding{}, newError(http.StatusConflict, "%v", err)
	case errors.Is(err, replication.ErrFoundingPending):
		return Founding{}, newError(http.StatusGatewayTimeout, "%v", err)
	default:
		return Founding{ClusterID: server.options.Node.GetStatus().ClusterID, IsNew: isNew}, err
	}
}

// FoundCluster repeats the call until all replicas have started. If ctx ends first, the error says what was missing.
// The replica gets startTimeout to open its admin address.
func (client *Client) FoundCluster(ctx context.Context, startTimeout time.Duration) (*Founding, error) {
	var waitError error
	for startTime := time.Now(); ; {
		founding, err := sendCall[Founding](ctx, client, http.MethodPost, "init", []byte("{}"))
		response, _ := errors.AsType[*Error](err)
		networkError, _ := errors.AsType[*net.OpError](err)
		switch {
		case response != nil && response.Status == http.StatusGatewayTimeout,
			networkError != nil && networkError.Op == "dial" && time.Since(startTime) < startTimeout:
			waitError = err
		case err != nil && ctx.Err() != nil:
			waitError = cmp.Or(waitError, err)
		default:
			return founding, err
		}
		if !timing.Sleep(ctx, pollInterval) {
			return nil, waitError
		}
	}
}

// ReplicaRelease is a member's entry in a ClusterRelease.
type ReplicaRelease struct {
	Name       string `json:"name"`
	WasWaiting bool   `json:"was_waiting"`
	// WaitReason is why the replica still waits, or empty.
	WaitReason string `json:"wait_reason,omitempty"`
	// Error is set if the member did not answer.
	Error string `json:"error,omitempty"`
}

// ClusterRelease is the body of the response of POST /admin/v1/release.
type ClusterRelease struct {
	Replicas []ReplicaRelease `json:"replicas"`
}

// releasePartition vouches for the log of every member that waits for its peers.
func (server *Server) releasePartition(call *http.Request) (*ClusterRelease, error) {
	server.options.Logger.Warn("operator requested to release the waiting replicas", "client", call.RemoteAddr)
	ctx, cancel := context.WithTimeout(call.Context(), releaseTimeout+majorityTimeout)
	defer cancel()
	defer server.statusCache.discardStatus()
	if err := server.options.Node.PollMembership(ctx); err != nil {
		return nil, err
	}
	release := &ClusterRelease{}
	for _, reply := range callMembers(ctx, server, transport.KindRelease, nil, server.releaseReplica) {
		if reply.value.Name = reply.member.Name; errors.Is(reply.err, transport.ErrUnreachable) {
			reply.value.Error = "the replica is unreachable"
		} else if reply.err != nil {
			reply.value.Error = reply.err.Error()
		}
		release.Replicas = append(release.Replicas, reply.value)
	}
	return release, nil
}

func (server *Server) releaseReplica(ctx context.Context) (ReplicaRelease, error) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	result, err := server.options.Node.ReleaseRecovery(ctx)
	return ReplicaRelease{WasWaiting: result.WasWaiting, WaitReason: result.WaitReason}, err
}

func (server *Server) handleReleaseCall(ctx context.Context, _ string, _ []byte) ([]byte, error) {
	result, err := server.releaseReplica(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// ReleaseReplicas releases every waiting replica that this one reaches, and returns the members' results.
func (client *Client) ReleaseReplicas(ctx context.Context) (*ClusterRelease, error) {
	return sendCall[ClusterRelease](ctx, client, http.MethodPost, "release", []byte("{}"))
}
