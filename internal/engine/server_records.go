package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/openai"
)

const (
	// identifyTimeout is short, because a continuation can wait for it. tokenizeTimeout allows for a very long prompt.
	identifyTimeout = time.Second
	tokenizeTimeout = 10 * time.Second
	// identifyRetryDelay is the time between two passes over the servers that have not been identified.
	identifyRetryDelay = 5 * time.Second
	// maxFetchedBytes holds the token IDs of the longest replies.
	maxFetchedBytes = 2 << 20
)

// serverRecords holds what is known about each server: its engine, which every replica asks
// the server for, and its Profile, which replicas share. Both expire, since engines get replaced.
type serverRecords struct {
	// configured is nil with engine: auto.
	configured *adapter.Adapter
	servers    *atomic.Pointer[[]string]
	// changed wakes identifyServers.
	changed chan struct{}
	// common is the adapter of all identified servers, or adapter.Generic.
	common atomic.Pointer[adapter.Adapter]
	// remote is set in a sidecar, and stands for the pool's other servers.
	remote atomic.Pointer[RemoteState]

	mutex    sync.RWMutex
	adapters map[string]expiring[*adapter.Adapter]
	profiles map[string]expiring[Profile]
	// tokenLimits is filled by each replica's own continuations.
	tokenLimits map[string]expiring[adapter.TokenLimits]
}

type expiring[Value any] struct {
	value      Value
	expiryTime time.Time
}

func (entry expiring[Value]) isCurrent() bool { return time.Now().Before(entry.expiryTime) }

func newServerRecords(configured *adapter.Adapter, servers *atomic.Pointer[[]string]) *serverRecords {
	records := &serverRecords{
		configured: configured, servers: servers, changed: make(chan struct{}, 1),
		adapters: map[string]expiring[*adapter.Adapter]{}, profiles: map[string]expiring[Profile]{},
		tokenLimits: map[string]expiring[adapter.TokenLimits]{},
	}
	records.common.Store(cmp.Or(configured, adapter.Generic))
	return records
}

func (records *serverRecords) getCommonAdapter() *adapter.Adapter { return records.common.Load() }

// getAdapter returns the server's last known adapter, or that of the other servers.
func (records *serverRecords) getAdapter(server string) *adapter.Adapter {
	records.mutex.RLock()
	defer records.mutex.RUnlock()
	return cmp.Or(records.adapters[server].value, records.getCommonAdapter())
}

func (records *serverRecords) needsIdentification(server string) bool {
	records.mutex.RLock()
	defer records.mutex.RUnlock()
	return records.configured == nil && !records.adapters[server].isCurrent()
}

// isEngineUnknown reports whether the common adapter is adapter.Generic only because no server has answered yet.
func (records *serverRecords) isEngineUnknown() bool {
	records.mutex.RLock()
	defer records.mutex.RUnlock()
	return records.configured == nil && len(records.adapters) == 0
}

func (records *serverRecords) setAdapter(server string, identified *adapter.Adapter) {
	records.mutex.Lock()
	defer records.mutex.Unlock()
	if previous := records.adapters[server].value; previous != nil && previous != identified {
		delete(records.profiles, server)
	}
	delete(records.tokenLimits, server)
	records.adapters[server] = expiring[*adapter.Adapter]{identified, time.Now().Add(MaxProbeResultAge)}
	if len(records.adapters) == 1 || identified != records.getCommonAdapter() {
		records.updateCommonAdapter()
	}
}

func (records *serverRecords) updateCommonAdapter() {
	var common *adapter.Adapter
	if remote := records.remote.Load(); remote != nil {
		common = cmp.Or(records.configured, adapter.Find(remote.CommonAdapter), adapter.Generic)
	}
	for _, entry := range records.adapters {
		if common = cmp.Or(common, entry.value); common != entry.value {
			common = adapter.Generic
			break
		}
	}
	if common != nil {
		records.common.Store(common)
	}
}

func (records *serverRecords) getProfile(server string) Profile {
	records.mutex.RLock()
	defer records.mutex.RUnlock()
	if entry, exists := records.profiles[server]; exists && entry.isCurrent() {
		return entry.value
	}
	return unverifiedProfile
}

// getLastProfile is getProfile without the expiry.
func (records *serverRecords) getLastProfile(server string) Profile {
	records.mutex.RLock()
	defer records.mutex.RUnlock()
	return cmp.Or(records.profiles[server].value, unverifiedProfile)
}

// addProfile keeps a negative result only briefly: the server gets no continuation that would correct it.
func (records *serverRecords) addProfile(server string, profile Profile) {
	profile, maxAge := profile.complete(records.getProfile(server)), MaxProbeResultAge
	if !profile.mayContinueText() {
		maxAge = reprobeInterval
	}
	records.mutex.Lock()
	defer records.mutex.Unlock()
	records.profiles[server] = expiring[Profile]{profile, time.Now().Add(maxAge)}
}

// hasServer reports whether a listed server has an eligible profile. It is true without servers.
func (records *serverRecords) hasServer(isEligible func(Profile) bool) bool {
	if remote := records.remote.Load(); remote != nil && isEligible(remote.BestProfile) {
		return true
	}
	servers := *records.servers.Load()
	return len(servers) == 0 || slices.ContainsFunc(servers, func(server string) bool { return isEligible(records.getProfile(server)) })
}

// forgetServer makes the next continuation identify and verify server again. It reports whether anything was known.
func (records *serverRecords) forgetServer(server string) bool {
	records.mutex.Lock()
	defer records.mutex.Unlock()
	wasKnown := records.adapters[server].isCurrent() || records.profiles[server].isCurrent()
	if entry, exists := records.adapters[server]; exists {
		records.adapters[server] = expiring[*adapter.Adapter]{value: entry.value}
	}
	delete(records.profiles, server)
	delete(records.tokenLimits, server)
	wakeup.Send(records.changed)
	return wasKnown
}

// removeUnlisted follows a change of the server list.
func (records *serverRecords) removeUnlisted() {
	isListed := map[string]bool{}
	for _, server := range *records.servers.Load() {
		isListed[server] = true
	}
	records.mutex.Lock()
	defer records.mutex.Unlock()
	maps.DeleteFunc(records.adapters, func(server string, _ expiring[*adapter.Adapter]) bool { return !isListed[server] })
	maps.DeleteFunc(records.profiles, func(server string, _ expiring[Profile]) bool { return !isListed[server] })
	maps.DeleteFunc(records.tokenLimits, func(server string, _ expiring[adapter.TokenLimits]) bool {
		return !isListed[server]
	})
	records.updateCommonAdapter()
	wakeup.Send(records.changed)
}

// identifyServers keeps every listed server identified until ctx ends.
func (pool *Pool) identifyServers(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-pool.records.changed:
		case <-time.After(MaxProbeResultAge):
		case <-ctx.Done():
		}
		for _, server := range *pool.servers.Load() {
			pool.identifyServer(ctx, server)
		}
		if slices.ContainsFunc(*pool.servers.Load(), pool.records.needsIdentification) && timing.Sleep(ctx, identifyRetryDelay) {
			wakeup.Send(pool.records.changed)
		}
	}
}

// identifyServer asks server for its engine if that is unknown. Without an answer it returns the best guess.
func (pool *Pool) identifyServer(ctx context.Context, server string) *adapter.Adapter {
	if pool.records.needsIdentification(server) {
		body, err := pool.fetchBody(ctx, server, httpstream.Request{Method: http.MethodGet, Path: adapter.ModelsPath}, identifyTimeout)
		refusal, isRefused := errors.AsType[*openai.Error](err)
		if err == nil || isRefused && !isTransientStatus(refusal.Status) {
			pool.records.setAdapter(server, adapter.Identify(body))
		}
	}
	return pool.records.getAdapter(server)
}

// isTransientStatus reports whether a server that is starting, busy or behind on a key's rotation may answer so.
func isTransientStatus(status int) bool {
	return status >= http.StatusInternalServerError && status != http.StatusNotImplemented ||
		status == http.StatusUnauthorized || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
}

// fetchBody returns the start of a response body. Its error for a status other than 200 is an *openai.Error.
func (pool *Pool) fetchBody(ctx context.Context, server string, request httpstream.Request, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := pool.client.Send(ctx, server, request)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	if response.Status != http.StatusOK {
		return nil, openai.ParseError(response.Status, response.ReadBody())
	}
	return response.ReadBodyUpTo(maxFetchedBytes), ctx.Err()
}

// newPostFunc returns the function that sends JSON to a path of server, or a GET if the body is nil.
func (pool *Pool) newPostFunc(ctx context.Context, server string) adapter.PostFunc {
	return func(path string, body []byte) ([]byte, error) {
		post := httpstream.Request{Method: http.MethodPost, Path: path, Headers: jsonHeader, Body: body}
		if body == nil {
			post = httpstream.Request{Method: http.MethodGet, Path: path}
		}
		return pool.fetchBody(ctx, server, post, tokenizeTimeout)
	}
}
