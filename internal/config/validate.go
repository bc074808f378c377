package config

import (
	"regexp"
	"strings"
)

const (
	maxShardCount = 256
	maxSlotCount  = 65536
	// maxBodySize keeps a request within one log entry (replication.MaxProposalBytes).
	maxBodySize ByteSize = 32 << 20
)

var (
	replicaNamePattern  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)
	variableNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
)

// validateConfig checks the constraints that decoding does not, and normalizes config in place.
func (d *document) validateConfig(config *Config) {
	d.validateReplicas(config.Replicas)
	d.validatePlacement(config)
	d.validatePartitions(config)
	if config.ShardCount > maxShardCount {
		d.reportError("shards", "expected 1 to %d, found %d", maxShardCount, config.ShardCount)
	}
	if size := config.Limits.MaxBodyBytes; size > maxBodySize {
		d.reportError("limits.max_body_bytes", "expected at most %s, found %s", maxBodySize, size)
	}
	d.validateScheduler("scheduler", &config.Scheduler)
	d.validateKeyPair("tls", config.TLS.CertFile, config.TLS.KeyFile)
	d.validateRetention(&config.Retention)
	d.normalizeChoice("streams.coalescing", &config.Streams.Coalescing, CoalescingAuto, CoalescingAlways, CoalescingNever)
	if len(config.Pools) == 0 {
		d.reportError("pools", "at least one pool is required")
	}
	keyByModel := map[string]string{}
	for index := range config.Pools {
		key, pool := formatElementKey("pools", index), &config.Pools[index]
		if pool.Model == "" {
			d.reportError(key+".model", "a model name is required")
		} else {
			d.checkUnique(keyByModel, key+".model", pool.Model)
		}
		d.validatePool(key, pool)
		d.inheritScheduler(key+".scheduler", &pool.Scheduler, config.Scheduler)
	}
}

func (d *document) validateReplicas(replicas []Replica) {
	if len(replicas) == 0 {
		d.reportError("replicas", "at least one replica is required")
	}
	keyByName, keyByAddress := map[string]string{}, map[string]string{}
	for index := range replicas {
		key, replica := formatElementKey("replicas", index), &replicas[index]
		if replicaNamePattern.MatchString(replica.Name) {
			d.checkUnique(keyByName, key+".name", strings.ToLower(replica.Name))
		} else {
			d.reportError(key+".name", "expected a name of 1 to 63 letters, digits, '.', '_' or '-', found %q", replica.Name)
		}
		d.validateAddress(keyByAddress, key+".listen", &replica.Listen)
		if d.validateAddress(keyByAddress, key+".peer", &replica.Peer) && IsWildcardAddress(replica.Peer) && len(replicas) > 1 {
			d.reportError(key+".peer", "other replicas cannot dial %q; name this replica's host and use --bind", replica.Peer)
		}
		d.validateAddress(keyByAddress, key+".admin", &replica.Admin)
	}
}

// validateAddress reports whether address is well formed.
func (d *document) validateAddress(keyByAddress map[string]string, key string, address *string) bool {
	if *address == "" {
		d.reportError(key, "an address of the form host:port is required")
		return false
	}
	normalized, err := NormalizeAddress(*address)
	if err != nil {
		d.reportError(key, "%v", err)
		return false
	}
	*address = normalized
	if !IsWildcardAddress(normalized) {
		d.checkUnique(keyByAddress, key, normalized)
	}
	return true
}

// validateRetention keeps a key at least as long as its result, so that a retry finds the result.
// A default yields to the other period's explicit value.
func (d *document) validateRetention(retention *Retention) {
	switch {
	case retention.Keys >= retention.Results:
	case !d.hasKey("retention.keys"):
		retention.Keys = retention.Results
	case !d.hasKey("retention.results"):
		retention.Results = retention.Keys
	default:
		d.reportError("retention.keys", "expected at least retention.results (%s), found %s", retention.Results, retention.Keys)
	}
	// An operator who limits the retention of results expects no prompt to be kept for longer.
	isLimited := d.hasKey("retention.results") || retention.Keys < retention.Responses
	if isLimited && !d.hasKey("retention.responses") {
		retention.Responses = retention.Results
	}
}

func (d *document) validateKeyPair(key, certFile, keyFile string) {
	if (certFile == "") != (keyFile == "") {
		d.reportError(key, "cert_file and key_file must be set together")
	}
}

func (d *document) validatePool(key string, pool *Pool) {
	d.validateEngineKeys(key, pool)
	d.validateKeyPair(key+".tls", pool.TLS.CertFile, pool.TLS.KeyFile)
	d.validateScheduler(key+".scheduler", &pool.Scheduler)
	if pool.APIKeyEnv != "" && !variableNamePattern.MatchString(pool.APIKeyEnv) {
		d.reportError(key+".api_key_env", "expected the name of an environment variable, without '$'")
	}
	d.validateSources(key, pool)
}

func (d *document) validateSlots(key string, slots int) {
	if slots > maxSlotCount {
		d.reportError(key, "expected 1 to %d, found %d", maxSlotCount, slots)
	}
}

// validateURL reports whether serverURL is well formed.
func (d *document) validateURL(key string, serverURL *string) bool {
	normalized, err := NormalizeServerURL(*serverURL)
	if err != nil {
		d.reportError(key, "%v", err)
		return false
	}
	*serverURL = normalized
	return true
}
