package gateway

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"slices"

	"lengthwise/internal/api"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/frontend/protocol"
)

var errNoCluster = errors.New("the replica has not joined a cluster")

// serveFrontends registers what a front end needs besides the remote backend.
func (replica *replica) serveFrontends() {
	replica.frontends = &protocol.Registry{GetSettings: replica.buildFrontendSettings}
	replica.frontendLinks.HandleCall(transport.KindFrontendReport, replica.frontends.HandleReport)
	replica.frontendLinks.HandleCall(transport.KindCountPrompt, protocol.NewPromptCountHandler(replica.countPromptTokens))
}

// deriveTokens returns the bearer tokens that the holders of secrets may present. Without a secret, the only one is empty.
func deriveTokens(secrets config.SecretPair, deriveToken func(string) (string, error)) (tokens []string, err error) {
	for _, secret := range slices.Compact([]string{secrets.Primary, cmp.Or(secrets.Secondary, secrets.Primary)}) {
		token, err := deriveToken(secret)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, token)
	}
	return tokens, nil
}

// discoverReplicas is api.Options.DiscoverReplicas.
func (replica *replica) discoverReplicas(token string) (answer any, isAuthorized bool) {
	isPresented := func(accepted string) bool { return subtle.ConstantTimeCompare([]byte(accepted), []byte(token)) == 1 }
	if !slices.ContainsFunc(replica.reloads.credentials.Load().discoveryTokens, isPresented) {
		return nil, false
	}
	return replica.buildDiscovery(), true
}

// buildDiscovery lists the configured replicas, and the members that only the log has.
func (replica *replica) buildDiscovery() (discovery protocol.Discovery) {
	configuration := replica.getConfig()
	for _, listed := range configuration.Replicas {
		discovery.Replicas = append(discovery.Replicas,
			protocol.Replica{Name: listed.Name, PeerAddress: listed.Peer, Partition: listed.Partition})
	}
	for _, member := range replica.node.GetMembers() {
		if _, err := configuration.FindReplica(member.Name); err != nil {
			discovery.Replicas = append(discovery.Replicas,
				protocol.Replica{Name: member.Name, PeerAddress: member.PeerAddress, Partition: replica.addresses.Partition})
		}
	}
	return discovery
}

// buildFrontendSettings fails on a replica that is cut off or leaving, because a reload may have missed it.
func (replica *replica) buildFrontendSettings() (*protocol.Settings, error) {
	if err := replica.checkReplicaReady(); err != nil {
		return nil, err
	}
	configuration, loaded := replica.getConfig(), replica.reloads.credentials.Load()
	settings := &protocol.Settings{
		Discovery: replica.buildDiscovery(), ClusterID: replica.buildAnnouncement().ClusterID,
		Aliases: configuration.Aliases, APIKeys: api.DigestKeys(loaded.APIKeys), ProtectsClients: loaded.ProtectsClients(),
		HasPartitions: replica.partitions.GetView().Layout != nil, ShutdownGrace: configuration.ShutdownGrace,
		Fixed: protocol.FixedSettings{
			Limits: replica.config.Limits, Streams: replica.config.Streams, CORS: replica.config.CORS,
			FileRetention:  replica.config.Retention.Files,
			RecordsEndUser: replica.usage.log != nil,
		},
	}
	if settings.ClusterID == "" {
		return nil, errNoCluster
	}
	for _, model := range replica.pools.getModels() {
		poolConfig := replica.pools.findPool(model).config.Load()
		settings.Pools = append(settings.Pools, protocol.Pool{
			Model: model, Type: poolConfig.Type, Adapters: poolConfig.Adapters, UpstreamModel: poolConfig.UpstreamModel,
			ContextLength: replica.findContextLength(model), NeedsCacheIsolation: loaded.isolatedModels[model],
		})
	}
	return settings, nil
}
