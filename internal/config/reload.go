package config

import (
	"fmt"
	"reflect"
	"slices"
)

// reloadableKeys and reloadablePoolKeys take effect in a running replica, as do ListLiveSchedulerKeys. Every other key needs a restart.
var (
	reloadableKeys = []string{
		"replicas", "leaders", "pools", "shutdown_grace", "limits.min_free_disk", "tls.cert_file", "tls.key_file",
		"aliases",
	}
	reloadablePoolKeys = []string{
		"slots", "servers", "servers_file", "servers_dns", "api_key_env", "max_attempts", "adapters",
		"resume_timeout", "generation_timeout", "cache_isolation", "sources", "served_models",
		"server_token_limit",
	}
)

// CheckReload refuses a change that not even a restart could apply.
func (c *Config) CheckReload(next *Config) error {
	if next.ShardCount != c.ShardCount {
		return fmt.Errorf("shards: found %d, expected %d: the shard count is fixed when the cluster is founded, "+
			"and a replica does not start with another", next.ShardCount, c.ShardCount)
	}
	return nil
}

// MergeReload returns next with c's value for every key that a running replica cannot apply, and the names
// of those among them that differ. Pools are matched by model, and one that c lacks is taken whole.
func (c *Config) MergeReload(next *Config) (merged *Config, restartKeys []string) {
	merged = new(*next)
	restartKeys = restoreFixedKeys(reflect.ValueOf(merged).Elem(), reflect.ValueOf(*c), "", reloadableKeys)
	if (c.TLS.CertFile == "") != (next.TLS.CertFile == "") {
		merged.TLS, restartKeys = c.TLS, append(restartKeys, "tls")
	}
	// The log holds the membership, so only a changed address of a listed replica is left unapplied.
	merged.Replicas = slices.Clone(next.Replicas)
	for index, replica := range merged.Replicas {
		current, err := c.FindReplica(replica.Name)
		current.Zone = replica.Zone
		if err == nil && current != replica {
			merged.Replicas[index], restartKeys = current, append(restartKeys, formatElementKey("replicas", index))
		}
	}
	merged.Pools = slices.Clone(next.Pools)
	for index := range merged.Pools {
		pool := &merged.Pools[index]
		if current := slices.IndexFunc(c.Pools, func(other Pool) bool { return other.Model == pool.Model }); current >= 0 {
			for _, key := range restoreFixedKeys(reflect.ValueOf(pool).Elem(), reflect.ValueOf(c.Pools[current]), "", reloadablePoolKeys) {
				restartKeys = append(restartKeys, fmt.Sprintf("pools[%d].%s", index, key))
			}
		}
	}
	return merged, restartKeys
}

// restoreFixedKeys copies from the struct current to target each differing field that is not reloadable, and returns their keys.
func restoreFixedKeys(target, current reflect.Value, prefix string, reloadable []string) (restoredKeys []string) {
	for index, name := range listFieldNames(target.Type()) {
		key, targetField, currentField := prefix+name, target.Field(index), current.Field(index)
		switch {
		case slices.Contains(reloadable, key), prefix == "scheduler." && !slices.Contains(restartSchedulerKeys, name):
		case targetField.Kind() == reflect.Struct:
			restoredKeys = append(restoredKeys, restoreFixedKeys(targetField, currentField, key+".", reloadable)...)
		case !reflect.DeepEqual(targetField.Interface(), currentField.Interface()):
			targetField.Set(currentField)
			restoredKeys = append(restoredKeys, key)
		}
	}
	return restoredKeys
}
