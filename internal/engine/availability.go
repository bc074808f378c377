package engine

import (
	"slices"
	"sync"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// availabilityState holds the listed servers that get no new attempts.
type availabilityState struct {
	mutex            sync.RWMutex
	draining, failed []string
}

// SetDrainingServers names the servers that the Pool must not select for a probe or a count. Call it before SetServers.
func (pool *Pool) SetDrainingServers(urls []string) {
	state, sorted := &pool.availability, slices.Sorted(slices.Values(urls))
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !slices.Equal(state.draining, sorted) {
		state.draining = sorted
		wakeup.Send(pool.prober.serversChanged)
	}
}

// SetFailedServers names the servers that their cells report as down or ejected.
func (pool *Pool) SetFailedServers(urls []string) {
	state, sorted := &pool.availability, slices.Sorted(slices.Values(urls))
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.failed = sorted
}

// listActiveServers returns the listed servers that are not draining.
func (pool *Pool) listActiveServers() []string {
	servers, state := slices.Clone(*pool.servers.Load()), &pool.availability
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	return slices.DeleteFunc(servers, func(server string) bool { return containsSorted(state.draining, server) })
}

// HasContinuingServer is false if the pool continues no reply, or if servers are in service but each has failed its
// last probe. It is true during an outage of the whole pool, which replies wait out.
func (pool *Pool) HasContinuingServer() bool {
	if remote := pool.records.remote.Load(); !pool.CanContinue() || remote != nil && remote.LacksContinuingServer {
		return false
	}
	state, isEligible, hasAvailableServer := &pool.availability, pool.selectEligibilityTest(), false
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	if len(state.draining)+len(state.failed) == 0 {
		return true
	}
	for _, server := range *pool.servers.Load() {
		if !containsSorted(state.draining, server) && !containsSorted(state.failed, server) {
			if hasAvailableServer = true; isEligible(pool.records.getLastProfile(server)) {
				return true
			}
		}
	}
	return !hasAvailableServer
}

// HasServerForOutput is HasContinuingServer for a reply with output. That can hold reasoning which the pool continued
// when the attempt started, and no longer does.
func (pool *Pool) HasServerForOutput(output request.Output) bool {
	if !pool.prober.getProfile().mayContinueAll() {
		if _, reasoning := openai.ExtractChannels(output); reasoning != "" {
			return false
		}
	}
	return pool.HasContinuingServer()
}

func containsSorted(servers []string, server string) bool {
	_, isFound := slices.BinarySearch(servers, server)
	return isFound
}
