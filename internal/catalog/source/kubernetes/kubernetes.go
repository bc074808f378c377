// Package kubernetes lists the pods of a Service or an InferencePool. It uses client-go's dynamic client with its own
// small types, because the generated ones would add every API group to the binary. See journal/kubernetes-source.md.
package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/config"
)

const (
	// minReportInterval bounds the rate at which the list is rebuilt, which takes time in proportion to its length.
	minReportInterval = 200 * time.Millisecond
	// The delay before the API server is asked again doubles between these bounds.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// errPending is the state of a collection whose first request has not ended. It is never reported.
var errPending = errors.New("the objects have not been listed yet")

// Endpoint is one port of a pod that is ready or terminating.
type Endpoint struct {
	// URL is normalized. UID and Zone are empty if they are unknown.
	URL, UID, Zone string
	IsTerminating  bool
}

// lister builds the list of one source from the objects that it watches.
type lister interface {
	listEndpoints() ([]Endpoint, error)
}

// Watch passes the whole list, sorted by URL, or an error to report after each change, until ctx ends.
func Watch(ctx context.Context, source config.KubernetesSource, report func([]Endpoint, error)) {
	connected, err := newClient(source)
	for ; err != nil; connected, err = newClient(source) {
		if report(nil, err); !timing.Sleep(ctx, maxRetryDelay) {
			return
		}
	}
	defer connected.close()
	var watched lister
	if source.Service != "" {
		watched = watchService(ctx, connected, source)
	} else {
		watched = watchInferencePool(ctx, connected, source)
	}
	for {
		select {
		case <-connected.changed:
		case <-ctx.Done():
			return
		}
		if endpoints, err := watched.listEndpoints(); !errors.Is(err, errPending) && ctx.Err() == nil {
			report(endpoints, err)
			timing.Sleep(ctx, minReportInterval)
		}
	}
}

// endpointSet holds one endpoint for each URL.
type endpointSet map[string]Endpoint

// addEndpoint completes endpoint with its URL. A terminating pod may still be listed when a new pod has its address,
// and the new one then takes precedence.
func (set endpointSet) addEndpoint(endpoint Endpoint, scheme, host string, port int) (err error) {
	address := net.JoinHostPort(host, strconv.Itoa(port))
	if endpoint.URL, err = config.NormalizeServerURL(cmp.Or(scheme, "http") + "://" + address); err != nil {
		return fmt.Errorf("endpoint %q: %w", address, err)
	}
	endpoint.Zone = strings.ToLower(endpoint.Zone) // As for the zones of the configuration.
	other, exists := set[endpoint.URL]
	if !exists || other.IsTerminating && !endpoint.IsTerminating ||
		other.IsTerminating == endpoint.IsTerminating && endpoint.UID < other.UID {
		set[endpoint.URL] = endpoint
	}
	return nil
}

func (set endpointSet) listSorted() []Endpoint {
	return slices.SortedFunc(maps.Values(set), func(left, right Endpoint) int { return cmp.Compare(left.URL, right.URL) })
}
