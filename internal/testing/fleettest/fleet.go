// Package fleettest runs a pool whose servers come and go through a file, and checks the replies that a cluster gives
// meanwhile. It works in real and in virtual time.
package fleettest

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"lengthwise/internal/config"
)

const (
	// Model is the name that the pool's servers report, and OtherModel that of a server which must get no request.
	Model, OtherModel = "org/large", "org/small"
	// FirstRevision is that of the initial pods.
	FirstRevision = "v1"
	slotCount     = 4
)

// Options configures a Fleet.
type Options struct {
	// Addresses holds the host and port of each pod.
	Addresses []string
	Listen    func(address string) (net.Listener, error)
	// Crash, if set, resets the connections of a pod that is killed.
	Crash func(address string)
	// UsesLabels makes the pods report no revision, and the file label each address as FirstRevision.
	UsesLabels bool
	// RevealsInstances makes each pod show its start time, as vLLM does.
	RevealsInstances bool
}

// Fleet is safe for concurrent use. It names each address by its index.
type Fleet struct {
	// Gateways must be set before the first call to the cluster.
	Gateways Gateways

	t       *testing.T
	options Options
	path    string
	// overfillCount counts the generations that have found all slots in use.
	overfillCount atomic.Int64
	startCount    atomic.Int64

	mutex    sync.Mutex
	pods     []*Pod
	isListed []bool
}

// Gateways tells how to reach the cluster.
type Gateways struct {
	Client *http.Client
	// URLs and AdminURLs hold the base URLs of each replica.
	URLs, AdminURLs       []string
	APIKey, ClusterSecret string
}

// Start starts and lists a pod of FirstRevision at each address. The caller must call Close.
func Start(t *testing.T, options Options) *Fleet {
	fleet := &Fleet{
		t: t, options: options, path: filepath.Join(t.TempDir(), "servers.yaml"),
		pods: make([]*Pod, len(options.Addresses)), isListed: make([]bool, len(options.Addresses)),
	}
	for index := range options.Addresses {
		fleet.StartPod(index, Model, FirstRevision)
		fleet.SetListed(index, true)
	}
	return fleet
}

// Close kills every pod.
func (fleet *Fleet) Close() {
	for index := range fleet.pods {
		fleet.KillPod(index)
	}
}

// ConfigurePool makes the fleet's file the only source of pool.
func (fleet *Fleet) ConfigurePool(pool *config.Pool) {
	pool.Servers, pool.ServersFile, pool.Slots = nil, fleet.path, slotCount
	if fleet.options.RevealsInstances {
		pool.Engine = "generic" // Only their identity is like vLLM's.
	}
}

// FormatURL returns the URL under which the file lists an address.
func (fleet *Fleet) FormatURL(index int) string { return "http://" + fleet.options.Addresses[index] }

// SetListed adds an address to the file, or deletes it.
func (fleet *Fleet) SetListed(index int, isListed bool) {
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	fleet.isListed[index] = isListed
	servers := []any{}
	for index, isListed := range fleet.isListed {
		if isListed && fleet.options.UsesLabels {
			servers = append(servers, map[string]string{"url": fleet.FormatURL(index), "revision": FirstRevision})
		} else if isListed {
			servers = append(servers, fleet.FormatURL(index))
		}
	}
	content, err := json.Marshal(servers)
	nextPath := fleet.path + ".next"
	if err = errors.Join(err, os.WriteFile(nextPath, content, 0o600), os.Rename(nextPath, fleet.path)); err != nil {
		fleet.t.Error(err)
	}
}

// StartPod starts a process at an address that has none.
func (fleet *Fleet) StartPod(index int, model, revision string) *Pod {
	pod := fleet.newPod(model, revision)
	if listener, err := fleet.options.Listen(fleet.options.Addresses[index]); err != nil {
		fleet.t.Error(err)
	} else {
		pod.serving.Go(func() { _ = pod.server.Serve(listener) })
	}
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	fleet.pods[index] = pod
	return pod
}

// KillPod ends the process at an address, if there is one.
func (fleet *Fleet) KillPod(index int) {
	fleet.mutex.Lock()
	pod := fleet.pods[index]
	fleet.mutex.Unlock()
	if crash := fleet.options.Crash; crash != nil {
		crash(fleet.options.Addresses[index])
	}
	_ = pod.server.Close() // The crash may have closed its listener.
	pod.serving.Wait()
}
