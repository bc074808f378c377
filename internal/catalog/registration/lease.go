// Package registration lets sidecars list themselves in a pool. A sidecar renews its lease at any replica, which relays
// that to the replicas of all partitions. Each holds the leases in memory, and the catalog's leader reads its own copy as
// a source. See journal/registration.md.
package registration

import (
	"fmt"
	"strings"
	"time"

	"lengthwise/internal/base/secrettls"
	"lengthwise/internal/config"
	"lengthwise/internal/engine/httpstream"
)

const (
	// RenewalInterval is the longest time between two renewals of a sidecar.
	RenewalInterval = 10 * time.Second
	// LeaseDuration outlasts three lost renewals. It can be long, because health checks find a dead server.
	LeaseDuration = 45 * time.Second
	// maxBatchSize is the number of leases in one call or message.
	maxBatchSize     = 256
	maxInstanceBytes = 64
	maxURLBytes      = 300
)

// Lease is the renewal or the release of one sidecar's registration. Its JSON is part of the admin API and of the peer
// format.
type Lease struct {
	Model string `json:"model"`
	// Instance differs between two processes, so that a late release does not end a successor's lease.
	Instance   string `json:"instance"`
	IsReleased bool   `json:"is_released,omitzero"`

	// These are fields of config.Server. A revision label must not be among them: a new process at an old address can
	// enter service before its lease arrives, and would continue the replies of its predecessor's revision.
	URL           string `json:"url"`
	Slots         int    `json:"slots,omitzero"`
	Zone          string `json:"zone,omitzero"`
	IsPreemptible bool   `json:"is_preemptible,omitzero"`
}

func (lease Lease) getServer() config.Server {
	return config.Server{URL: lease.URL, Slots: lease.Slots, Zone: lease.Zone, Preemptible: lease.IsPreemptible}
}

// Normalize accepts only a sidecar's URL, because no other server proves the secret before it gets a prompt.
func (lease *Lease) Normalize() error {
	if len(lease.Instance) > maxInstanceBytes || len(lease.URL) > maxURLBytes {
		return fmt.Errorf("instance and url have %d and %d bytes, expected at most %d and %d",
			len(lease.Instance), len(lease.URL), maxInstanceBytes, maxURLBytes)
	}
	server, err := config.NormalizeServer(lease.getServer())
	if err != nil {
		return err
	}
	address, isSidecar := strings.CutPrefix(server.URL, httpstream.SidecarScheme+"://")
	if !isSidecar || config.IsWildcardAddress(address) {
		return fmt.Errorf("url=%q, expected sidecar://HOST:PORT with a host that the replicas can reach", lease.URL)
	}
	lease.URL, lease.Zone = server.URL, server.Zone
	return nil
}

// DeriveToken returns the bearer token with which a sidecar proves secret, or "" for an empty one.
func DeriveToken(secret string) (string, error) {
	return secrettls.DeriveToken("lengthwise registration token 1", secret)
}
