package gateway

import (
	"errors"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/frontend/protocol"
	"lengthwise/internal/partition/partitionservice"
	"lengthwise/internal/partition/routing"
	"lengthwise/internal/router/remote"
)

// linkState connects a replica to the processes that are not its peers.
type linkState struct {
	// links reaches the replicas of the other partitions, and remotes their requests.
	links      *transport.Transport
	remotes    *remote.Client
	partitions *partitionservice.Service
	// frontendLinks accepts the front ends, and frontends holds their reports.
	frontendLinks *transport.Transport
	frontends     *protocol.Registry
	// routing is nil in a replica without a partition.
	routing *routing.Backend
}

// listLinks returns the transports on which the operations of the client API are served.
func (state *linkState) listLinks() []*transport.Transport {
	return []*transport.Transport{state.links, state.frontendLinks}
}

// getPartition returns the number of the replica's partition, or false if it must not serve.
func (replica *replica) getPartition() (uint8, bool) { return replica.partitions.GetNumber() }

func (replica *replica) openLinks() (err error) {
	secrets := replica.GetSecrets()
	replica.links, err = transport.New(transport.Options{
		Name: replica.addresses.Name, Network: transport.PartitionNetwork, Host: replica.transport,
		Secret: secrets.ClusterSecret, SecondarySecret: secrets.SecondarySecret,
		Dial: replica.options.Dial, Logger: replica.options.Logger.With("network", "partitions"),
	})
	if err != nil {
		return err
	}
	frontendSecrets := secrets.SelectFrontendSecrets()
	replica.frontendLinks, err = transport.New(transport.Options{
		Name: replica.addresses.Name, Network: transport.FrontendNetwork, Host: replica.transport,
		Secret: frontendSecrets.Primary, SecondarySecret: frontendSecrets.Secondary,
		Logger: replica.options.Logger.With("network", "front ends"),
	})
	if err != nil {
		return err
	}
	replica.serveFrontends()
	replica.remotes = remote.NewClient(remote.ClientOptions{Transport: replica.links, AddReaders: replica.executor.AddReaders})
	server := remote.NewServer(remote.ServerOptions{
		Replica: replica.router, Transports: replica.listLinks(), GetPartition: replica.getPartition,
		CheckReady: replica.checkPartitionReady, CheckRoutable: replica.checkReplicaReady,
	})
	replica.addCleanup(server.Close)
	for _, links := range replica.listLinks() {
		replica.addCleanup(links.Close)
	}
	return nil
}

func (replica *replica) startLinks() {
	for _, links := range replica.listLinks() {
		links.Start()
	}
}

func (replica *replica) setLinkSecrets(secrets config.Secrets) error {
	frontendSecrets := secrets.SelectFrontendSecrets()
	return errors.Join(replica.links.SetSecrets(secrets.ClusterSecret, secrets.SecondarySecret),
		replica.frontendLinks.SetSecrets(frontendSecrets.Primary, frontendSecrets.Secondary))
}
