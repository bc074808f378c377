package frontend

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lengthwise/internal/alias"
	"lengthwise/internal/base/version"
	"lengthwise/internal/config"
	"lengthwise/internal/frontend/protocol"
)

// A front end exits after each of these.
var (
	errUnprotected = fmt.Errorf("--listen is not loopback, so the replicas need %s with keys of at least 16 characters",
		config.APIKeysVariable)
	errOtherCluster = errors.New("the replicas now belong to another cluster, whose keys and request IDs differ")
)

// settings is protocol.Settings in the forms that each call needs. It is immutable.
type settings struct {
	protocol.Settings
	models  []string
	aliases *alias.Table
	// namesByPartition lists the replicas of each partition.
	namesByPartition map[string][]string
}

func decodeSettings(encoded []byte) (*settings, error) {
	decoded := &settings{namesByPartition: map[string][]string{}}
	if err := json.Unmarshal(encoded, &decoded.Settings); err != nil {
		return nil, fmt.Errorf("decode a replica's settings: %w", err)
	}
	names := config.Config{Aliases: decoded.Aliases}
	for _, pool := range decoded.Pools {
		decoded.models = append(decoded.models, pool.Model)
		names.Pools = append(names.Pools,
			config.Pool{Model: pool.Model, Type: pool.Type, Adapters: pool.Adapters, UpstreamModel: pool.UpstreamModel})
	}
	decoded.aliases = alias.NewTable(&names)
	for _, replica := range decoded.Replicas {
		if name := replica.Partition; name != "" {
			decoded.namesByPartition[name] = append(decoded.namesByPartition[name], replica.Name)
		}
	}
	return decoded, nil
}

// findPool returns the zero value for an unknown model.
func (current *settings) findPool(model string) protocol.Pool {
	if index := slices.Index(current.models, model); index >= 0 {
		return current.Pools[index]
	}
	return protocol.Pool{}
}

// applySettings admits a new caller last, when the pools are known to need cache isolation.
func (frontend *frontend) applySettings(next *settings) error {
	if !next.ProtectsClients && !config.IsLoopbackAddress(frontend.options.ListenAddress) {
		return errUnprotected
	}
	if previous := frontend.settings.Load(); previous == nil {
		frontend.fixedSettings = next.Fixed
	} else if previous.ClusterID != next.ClusterID {
		return errOtherCluster
	} else if previous.HasPartitions && !next.HasPartitions {
		return errors.New("the replica does not know the cluster's partitions yet")
	}
	for _, model := range next.models {
		frontend.recorder.AddModel(model)
	}
	frontend.settings.Store(next)
	if server := frontend.clientAPI.Load(); server != nil {
		server.SetKeyDigests(next.APIKeys)
		if !reflect.DeepEqual(next.Fixed, frontend.fixedSettings) {
			frontend.options.Logger.Warn("the replicas have other limits, streams, cors or usage keys, which need a restart")
		}
	}
	return nil
}

func (frontend *frontend) buildReport() protocol.Report {
	status := frontend.getAPIStatus()
	return protocol.Report{
		Version: version.GetVersion(), ConnectionCount: status.ConnectionCount, StreamCount: status.StreamCount,
		Activity: frontend.recorder.GetActivity(),
	}
}
