package proxy

import (
	"crypto/rand"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/request"
)

// Routing selects the replica and the key of a new request. See journal/proxy.md.
type Routing string

const (
	// RoutingBalanced selects a replica by load, and a random key.
	RoutingBalanced Routing = "balanced"
	// RoutingOwnShard selects a replica by load, and a key of a shard that this replica leads, if it leads any.
	RoutingOwnShard Routing = "own-shard"
	// RoutingLeader selects the leader of the key's shard, also for a client's own key.
	RoutingLeader Routing = "leader"
)

var routings = []Routing{RoutingBalanced, RoutingOwnShard, RoutingLeader}

const (
	keyPrefix      = "proxy-"
	maxCallerCount = 4096
)

// learnCaller records the caller that a replica derived from the credentials in header.
func (pool *pool) learnCaller(header http.Header, encodedCaller string) {
	caller, err := url.QueryUnescape(encodedCaller)
	if pool.options.Routing == RoutingBalanced || caller == "" || err != nil {
		return
	}
	digest := digestCredentials(header)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.callers) >= maxCallerCount {
		clear(pool.callers)
	}
	pool.callers[digest] = caller
}

// generateKey returns a new idempotency key, and the replica that should get the call, or nil for any.
func (pool *pool) generateKey(header http.Header) (key string, preferred *replica) {
	key = keyPrefix + rand.Text()
	if pool.options.Routing != RoutingOwnShard {
		return key, pool.routeKey(header, key)
	}
	digest := digestCredentials(header)
	pool.mutex.Lock()
	caller, view, memberIndex := pool.callers[digest], pool.directory, -1
	if preferred = pool.selectReplicaLocked(nil); preferred != nil {
		isPreferred := func(member directory.Member) bool { return member.ID == preferred.memberID }
		memberIndex = slices.IndexFunc(view.Members, isPreferred)
	}
	pool.mutex.Unlock()
	if caller == "" || memberIndex < 0 || !slices.Contains(view.Leaders, memberIndex) {
		return key, preferred
	}
	for suffix := 0; ; suffix++ { // On average this takes at most one digest per shard.
		if candidate := key + "-" + strconv.Itoa(suffix); findLeaderIndex(view, caller, candidate) == memberIndex {
			return candidate, preferred
		}
	}
}

// routeKey returns the replica that should get a call with the given key, or nil for any.
// A wrong result, as for a key with escapes, costs only a round trip.
func (pool *pool) routeKey(header http.Header, key string) *replica {
	if pool.options.Routing != RoutingLeader {
		return nil
	}
	digest := digestCredentials(header)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	caller, view := pool.callers[digest], pool.directory
	if caller == "" || len(view.Leaders) == 0 {
		return nil
	}
	if index := findLeaderIndex(view, caller, strings.Trim(key, `"`)); index >= 0 {
		for _, known := range pool.replicas {
			if known.memberID == view.Members[index].ID && known.getState() == stateReady {
				return known
			}
		}
	}
	return nil
}

func findLeaderIndex(view *directory.Directory, caller, key string) int {
	return view.Leaders[request.DigestKey(caller, key).Shard(len(view.Leaders))]
}
