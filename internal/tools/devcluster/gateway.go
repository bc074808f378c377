package devcluster

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"lengthwise/internal/cluster/syncmarker"
)

// Gateway is a `lengthwise serve` process.
type Gateway struct {
	*Process
	// URL and AdminURL are the base URLs of the client API (without /v1) and of the admin API.
	URL, AdminURL string
	DataDirectory string
	cluster       *Cluster
}

// ReplicaStatus is the part of GET /admin/v1/replica that locates leaders.
type ReplicaStatus struct {
	// Shards holds every shard's leader as this replica knows it.
	Shards []ShardStatus `json:"shards"`
	// Cells holds the cells that this replica hosts.
	Cells []CellStatus `json:"cells"`
}

// ShardStatus names a shard's leader. Leader is empty if it is unknown.
type ShardStatus struct {
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
}

// CellStatus identifies a cell.
type CellStatus struct {
	Model string `json:"model"`
	Index int    `json:"index"`
}

func (c *Cluster) newGateway(index int) *Gateway {
	replica, scheme := c.Config.Replicas[index], "http://"
	if c.Config.TLS.CertFile != "" {
		scheme = "https://"
	}
	dataDirectory := filepath.Join(c.Directory, replica.Name, "data")
	process := c.newProcess(replica.Name, "serve", "--config", c.ConfigPath, "--node", replica.Name, "--data-dir", dataDirectory)
	process.SetBinary(cmp.Or(c.options.GatewayBinary, c.options.Binary))
	if prepareThread := c.options.PrepareGatewayThread; prepareThread != nil {
		process.prepareThread = func() error { return prepareThread(index) }
	}
	return &Gateway{Process: process, URL: scheme + replica.Listen, AdminURL: scheme + replica.Admin, DataDirectory: dataDirectory, cluster: c}
}

// AddGateway appends a replica to the configuration file and returns its gateway, which is not started.
func (c *Cluster) AddGateway() (*Gateway, error) {
	if err := c.appendReplica(); err != nil {
		return nil, err
	}
	gateway := c.newGateway(len(c.Config.Replicas) - 1)
	c.Gateways = append(c.Gateways, gateway)
	return gateway, c.WriteConfig()
}

// FindGateway returns the gateway with the given replica name, or nil.
func (c *Cluster) FindGateway(name string) *Gateway {
	for _, gateway := range c.Gateways {
		if gateway.Name == name {
			return gateway
		}
	}
	return nil
}

// WaitUntilReady waits until /readyz answers 200. It fails if the process exits.
func (g *Gateway) WaitUntilReady(ctx context.Context) error {
	return g.cluster.waitUntilHealthy(ctx, g.Process, g.URL+"/readyz")
}

// GetStatus queries the admin API.
func (g *Gateway) GetStatus(ctx context.Context) (ReplicaStatus, error) {
	return fetchJSON[ReplicaStatus](ctx, g.cluster, g.AdminURL+"/admin/v1/replica", g.cluster.options.ClusterSecret)
}

// WipeData kills the gateway and removes its data directory.
func (g *Gateway) WipeData() error {
	g.Kill()
	return os.RemoveAll(g.DataDirectory)
}

// SimulateReboot kills the gateway and removes its sync marker, as a power loss does. Unsynced writes stay.
func (g *Gateway) SimulateReboot() error {
	g.Kill()
	return syncmarker.Remove(syncmarker.Owner{DataDirectory: g.DataDirectory, ReplicaName: g.Name})
}

// ListServerURLs returns the servers of the cells that the gateway hosts.
func (g *Gateway) ListServerURLs(ctx context.Context) (urls []string, err error) {
	type replicaStatus struct {
		Cells []struct{ Servers []struct{ URL string } }
	}
	status, err := fetchJSON[replicaStatus](ctx, g.cluster, g.AdminURL+"/admin/v1/replica", g.cluster.options.ClusterSecret)
	for _, hosted := range status.Cells {
		for _, server := range hosted.Servers {
			urls = append(urls, server.URL)
		}
	}
	return urls, err
}
