package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/transport"
)

// Versions is the body of the response of POST /admin/v1/upgrade/finalize, and part of a ClusterStatus.
type Versions struct {
	// ClusterVersion selects the formats in use. It is below LatestClusterVersion until an upgrade is finalized.
	ClusterVersion int `json:"cluster_version"`
	// LatestClusterVersion is the highest version that the answering replica supports.
	LatestClusterVersion int `json:"latest_cluster_version"`
}

// DescribePendingUpgrade returns "" unless an upgrade waits to be finalized.
func (versions Versions) DescribePendingUpgrade() string {
	if versions.ClusterVersion >= versions.LatestClusterVersion {
		return ""
	}
	return fmt.Sprintf("The cluster version is %d of %d, so a rollback is possible and newer formats are off. "+
		"Once every replica is upgraded, run `lengthwise upgrade finalize`.",
		versions.ClusterVersion, versions.LatestClusterVersion)
}

func (server *Server) getVersions() Versions {
	return Versions{server.options.Node.GetClusterVersion(), transport.LatestVersion}
}

func (server *Server) finalizePartition(call *http.Request) (Versions, error) {
	server.options.Logger.Info("operator requested to finalize the upgrade", "client", call.RemoteAddr)
	ctx, cancel := context.WithTimeout(call.Context(), majorityTimeout)
	defer cancel()
	defer server.statusCache.discardStatus()
	switch err := server.options.Node.FinalizeUpgrade(ctx); {
	case errors.Is(err, replication.ErrUpgradeIncomplete):
		return Versions{}, newError(http.StatusConflict, "%v", err)
	case errors.Is(err, context.DeadlineExceeded):
		return Versions{}, newError(http.StatusGatewayTimeout, "the change is still in progress; repeat the call")
	default:
		return server.getVersions(), err
	}
}

// FinalizeUpgrade raises the cluster version once every member supports the latest one.
func (client *Client) FinalizeUpgrade(ctx context.Context) (*Versions, error) {
	return sendCall[Versions](ctx, client, http.MethodPost, "upgrade/finalize", []byte("{}"))
}
