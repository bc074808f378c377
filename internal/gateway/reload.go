package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"lengthwise/internal/admin"
	"lengthwise/internal/alias"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/config"
	"lengthwise/internal/frontend/protocol"
	"lengthwise/internal/sidecar"
)

// reloadState holds what a reload replaces. Only the goroutine of runReplica stores it.
type reloadState struct {
	config      atomic.Pointer[config.Config]
	credentials atomic.Pointer[credentials]
	aliases     atomic.Pointer[alias.Table]
	lastResult  atomic.Pointer[admin.ReloadResult]
	// requests carries the admin API's calls to that goroutine. Each has room for its result.
	requests chan chan admin.ReloadResult
	// sidecarConnections lets a reload close those of a revoked secret.
	sidecarConnections sidecar.ConnectionList
}

type credentials struct {
	config.Secrets
	// listenerTLS is nil without a certificate.
	listenerTLS *tls.Config
	// poolKeys maps each model to its servers' bearer key.
	poolKeys    map[string]string
	sidecarKeys sidecar.Credentials
	// discoveryTokens are what a front end may present to the client API, and registrationTokens a sidecar to the admin API.
	discoveryTokens, registrationTokens []string
	// isolatedModels has the pools whose servers must separate the caches of the callers in Secrets.
	isolatedModels map[string]bool
}

func (replica *replica) getConfig() *config.Config { return replica.reloads.config.Load() }

// GetSecrets implements admin.Replica.
func (replica *replica) GetSecrets() config.Secrets {
	return replica.reloads.credentials.Load().Secrets
}

// loadCredentials reads and checks the secrets and the certificate of configuration. It applies none of them.
func (replica *replica) loadCredentials(configuration *config.Config) (*credentials, error) {
	secrets, err := config.LoadSecrets(replica.options.Getenv)
	if err != nil {
		return nil, err
	}
	loaded := &credentials{Secrets: secrets, poolKeys: map[string]string{}, isolatedModels: map[string]bool{}}
	if previous := replica.reloads.credentials.Load(); previous != nil { // A removed pool finishes its requests.
		maps.Copy(loaded.poolKeys, previous.poolKeys)
	}
	if loaded.sidecarKeys, err = sidecar.DeriveCredentials(secrets.Sidecar); err != nil {
		return nil, err
	}
	if loaded.discoveryTokens, err = deriveTokens(secrets.SelectFrontendSecrets(), protocol.DeriveDiscoveryToken); err != nil {
		return nil, err
	}
	if loaded.registrationTokens, err = deriveTokens(secrets.Sidecar, registration.DeriveToken); err != nil {
		return nil, err
	}
	if loaded.listenerTLS, err = configuration.TLS.LoadConfig(); err == nil {
		err = configuration.CheckEncryption(replica.options.Getenv, replica.addresses)
	}
	for _, pool := range configuration.Pools {
		key, keyError := pool.LoadAPIKey(replica.options.Getenv)
		loaded.poolKeys[pool.Model], err = key, errors.Join(err, keyError)
		loaded.isolatedModels[pool.Model] = pool.NeedsCacheIsolation(secrets)
	}
	if err = errors.Join(err, secrets.CheckListeners(replica.addresses)); err != nil {
		return nil, err
	}
	if secrets.HasShortSecret(replica.addresses) {
		replica.options.Logger.Warn("a short cluster secret is still accepted; finish its rotation")
	}
	return loaded, nil
}

// buildListenerTLS returns nil without a certificate. Each handshake uses the certificate that was loaded last.
func (replica *replica) buildListenerTLS() *tls.Config {
	return config.FollowListenerTLS(func() *tls.Config { return replica.reloads.credentials.Load().listenerTLS })
}

// Reload implements admin.Replica.
func (replica *replica) Reload(ctx context.Context) (admin.ReloadResult, error) {
	if replica.isDraining.Load() {
		return admin.ReloadResult{}, errDraining
	}
	result := make(chan admin.ReloadResult, 1)
	select {
	case replica.reloads.requests <- result:
		return <-result, nil
	case <-ctx.Done():
		return admin.ReloadResult{}, ctx.Err()
	}
}

// GetReloadResult implements admin.Replica.
func (replica *replica) GetReloadResult() admin.ReloadResult {
	if result := replica.reloads.lastResult.Load(); result != nil {
		return *result
	}
	return admin.ReloadResult{}
}

// reload runs on the goroutine of runReplica.
func (replica *replica) reload() admin.ReloadResult {
	restartKeys, err := replica.applyFiles()
	result, logger := admin.ReloadResult{RestartKeys: restartKeys}, replica.options.Logger
	switch {
	case err != nil:
		result.Error = err.Error()
		logger.Error("reload failed; keeping the previous configuration and secrets", "error", err)
	case len(restartKeys) > 0:
		logger.Warn("configuration reloaded, except for keys that need a restart", "keys", restartKeys, "models", replica.pools.getModels())
	default:
		logger.Info("configuration reloaded", "models", replica.pools.getModels())
	}
	replica.reloads.lastResult.Store(&result)
	return result
}

// applyFiles checks the configuration file and everything that it and the environment name, and then applies them together.
func (replica *replica) applyFiles() (restartKeys []string, err error) {
	next, err := replica.options.ReloadConfig()
	if err != nil {
		return nil, err
	}
	if err := replica.config.CheckReload(next); err != nil {
		return nil, err
	}
	if err := replica.checkMembersStay(next); err != nil {
		return nil, err
	}
	// A model that returns to the file gets its earlier pool, so the comparison includes the removed pools.
	current := *replica.getConfig()
	current.Pools = nil
	for _, pool := range replica.pools.listPools() {
		current.Pools = append(current.Pools, *pool.config.Load())
	}
	current.Replicas = replica.listUnreplacedReplicas(next)
	merged, restartKeys := current.MergeReload(next)
	if err := next.CheckFiles(); err != nil {
		return nil, err
	}
	loaded, err := replica.loadCredentials(merged)
	if err != nil {
		return nil, err
	}
	certificates, changedFileKeys, err := replica.reloadPoolFiles(next.Pools)
	if err != nil {
		return nil, err
	}
	if err := replica.addPools(merged.Pools); err != nil {
		return nil, err
	}
	if err := replica.transport.SetSecrets(loaded.ClusterSecret, loaded.SecondarySecret); err != nil {
		return nil, err
	}
	if err := replica.setLinkSecrets(loaded.Secrets); err != nil {
		return nil, err
	}
	replica.reloads.config.Store(merged)
	replica.reloads.credentials.Store(loaded)
	replica.reloads.sidecarConnections.CloseRevoked(loaded.sidecarKeys)
	for pool, certificate := range certificates {
		pool.reloadedCertificate.Store(certificate)
	}
	replica.clientAPI.SetAPIKeys(loaded.APIKeys)
	replica.configureLinks()
	replica.configureTopology(merged.Pools)
	replica.reloads.aliases.Store(alias.NewTable(merged)) // Its pools are now in the topology.
	return append(restartKeys, changedFileKeys...), nil
}

// listUnreplacedReplicas returns the configured replicas, except for the peers that already are members at their addresses in next,
// and those that are no members and have a partition.
func (replica *replica) listUnreplacedReplicas(next *config.Config) []config.Replica {
	members := replica.node.GetMembers()
	return slices.DeleteFunc(slices.Clone(replica.getConfig().Replicas), func(current config.Replica) bool {
		listed, err := next.FindReplica(current.Name)
		if replica.addresses.Partition != "" && listed.Partition != "" && listed.Name != replica.addresses.Name &&
			!slices.ContainsFunc(members, func(member replication.Member) bool { return member.Name == listed.Name }) {
			return true
		}
		return err == nil && listed.Name != replica.addresses.Name && slices.Contains(members, replication.Member{
			Name: listed.Name, ListenAddress: listed.Listen, PeerAddress: listed.Peer, AdminAddress: listed.Admin,
		})
	})
}
