package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
)

// The environment variables that hold the cluster's secrets.
const (
	ClusterSecretVariable = "LENGTHWISE_CLUSTER_SECRET"
	APIKeysVariable       = "LENGTHWISE_API_KEYS"
)

// Secrets holds the values of the environment variables.
type Secrets struct {
	// ClusterSecret authenticates peers and the admin API. It is empty if the variable is unset.
	ClusterSecret string
	// APIKeys maps each bearer key to its caller. A caller may have several keys.
	APIKeys map[string]string
}

// LoadSecrets reads the environment variables through getenv, usually os.Getenv.
// Its errors never contain a key.
func LoadSecrets(getenv func(string) string) (Secrets, error) {
	secrets := Secrets{ClusterSecret: strings.TrimSpace(getenv(ClusterSecretVariable)), APIKeys: map[string]string{}}
	for index, entry := range strings.Split(getenv(APIKeysVariable), ",") {
		if strings.TrimSpace(entry) == "" {
			continue
		}
		caller, key, _ := strings.Cut(entry, ":")
		caller, key = strings.TrimSpace(caller), strings.TrimSpace(key)
		if caller == "" || len(strings.Fields(key)) != 1 {
			return Secrets{}, fmt.Errorf("%s: entry %d is malformed, expected comma-separated caller:key pairs", APIKeysVariable, index+1)
		}
		if _, found := secrets.APIKeys[key]; found {
			return Secrets{}, fmt.Errorf("%s: entry %d repeats the key of an earlier entry", APIKeysVariable, index+1)
		}
		secrets.APIKeys[key] = caller
	}
	return secrets, nil
}

// CheckListeners returns an error if replica would listen off loopback without the secret that
// protects that listener. replica holds the addresses that are bound: see Replica.BindAddresses.
func (s Secrets) CheckListeners(replica Replica) error {
	var problems []error
	requireVariable := func(variable, key, address string) {
		if !isLoopbackAddress(address) {
			problems = append(problems, fmt.Errorf("%s is required because the %s address %s of replica %q is not loopback",
				variable, key, address, replica.Name))
		}
	}
	if len(s.APIKeys) == 0 {
		requireVariable(APIKeysVariable, "listen", replica.Listen)
	}
	if s.ClusterSecret == "" {
		requireVariable(ClusterSecretVariable, "peer", replica.Peer)
		requireVariable(ClusterSecretVariable, "admin", replica.Admin)
	}
	return errors.Join(problems...)
}

// FindReplica returns the replica with the given name, in any letter case.
func (c *Config) FindReplica(name string) (Replica, error) {
	var names []string
	for _, replica := range c.Replicas {
		if strings.EqualFold(replica.Name, name) {
			return replica, nil
		}
		names = append(names, replica.Name)
	}
	return Replica{}, fmt.Errorf("replica %q is not in the configuration, expected one of %s", name, strings.Join(names, ", "))
}

// BindAddresses returns the replica with bindIP as the host of its three addresses.
// An empty bindIP changes nothing.
func (r Replica) BindAddresses(bindIP string) (Replica, error) {
	if bindIP == "" {
		return r, nil
	}
	ip, err := netip.ParseAddr(strings.Trim(bindIP, "[]"))
	if err != nil {
		return Replica{}, fmt.Errorf("invalid --bind value %q, expected an IP address without a port", bindIP)
	}
	for _, address := range []*string{&r.Listen, &r.Peer, &r.Admin} {
		_, port, _ := net.SplitHostPort(*address)
		*address = net.JoinHostPort(ip.String(), port)
	}
	return r, nil
}

// LoadAPIKey returns the bearer key for the pool's servers, or "" if the pool sets no api_key_env.
func (p *Pool) LoadAPIKey(getenv func(string) string) (string, error) {
	if p.APIKeyEnv == "" {
		return "", nil
	}
	key := strings.TrimSpace(getenv(p.APIKeyEnv))
	if key == "" {
		return "", fmt.Errorf("pool %q: api_key_env: environment variable %s is unset or empty", p.Model, p.APIKeyEnv)
	}
	return key, nil
}
