// Package source finds the addresses of a pool's servers: in the configuration, in a file, in DNS, in Kubernetes or
// among the registrations. A source only lists servers.
// Whether one enters service is the controller's decision.
package source

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/config"
)

// Endpoint is one server as its source lists it. It is a comparable value.
type Endpoint struct {
	config.Server
	// UID differs between two servers that get the same URL. It is empty if the source knows only addresses.
	UID string
	// IsTerminating is set if the server is about to stop.
	IsTerminating bool
}

// Update is a change of a source's list, or its failure.
type Update struct {
	// Err reports that the source is unreachable or malformed. Its list then stays as it was, until the next Update.
	Err error
	// Endpoints holds the added and changed servers, and DeletedURLs the others. The first Update without an error has
	// the whole list, as far as it is known.
	Endpoints   []Endpoint
	DeletedURLs []string
	// IsPartial is set while the list may lack servers, which then stay as the catalog has them. It is never set again.
	IsPartial bool
}

// Source is a list of servers that may change.
type Source interface {
	// GetName returns a name that is unique in the pool, and the same on every replica.
	GetName() string
	// Watch passes each Update to report, which may block, until ctx ends or the list cannot change any more.
	Watch(ctx context.Context, report func(Update))
}

// LookupHost resolves a host name to IP addresses, like net.DefaultResolver.LookupHost.
type LookupHost func(ctx context.Context, host string) ([]string, error)

// ListSources returns the sources of pool, in the order of their precedence.
func ListSources(pool *config.Pool, lookupHost LookupHost, leases *registration.Table) (sources []Source) {
	listCount := 0
	for _, configured := range pool.ListSources() {
		switch {
		case configured.File != "":
			sources = append(sources, fileSource{configured})
		case configured.DNS != "":
			sources = append(sources, dnsSource{configured, lookupHost})
		case configured.Kubernetes != config.KubernetesSource{}:
			sources = append(sources, kubernetesSource{configured})
		case configured.Registration:
			sources = append(sources, registrationSource{configured, pool.Model, leases})
		default:
			listCount++
			sources = append(sources, listSource{configured, listCount})
		}
	}
	return sources
}

// ComputeDigest returns a value that is equal for two configurations of a pool with the same sources.
func ComputeDigest(pool *config.Pool) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%v", pool.ListSources()))
}

// listSource is a list in the configuration.
type listSource struct {
	config.Source
	number int
}

func (source listSource) GetName() string { return fmt.Sprintf("list %d", source.number) }

func (source listSource) Watch(_ context.Context, report func(Update)) {
	report(new(listTracker).replaceList(convertServers(source.ApplyDefaults(source.Servers))))
}
