package config

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
)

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
