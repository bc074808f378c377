package cellservice

import (
	"slices"
	"sync"
	"sync/atomic"
)

// unlistedServerState tracks the granted servers that this replica does not list. A cell grants those of its host's
// topology, which during a rolling change may need a credential that this replica lacks.
type unlistedServerState struct {
	isCutOff atomic.Bool

	mutex sync.Mutex
	// targets holds, for each source, up to sampleSize servers for the next sample.
	targets map[grantSource][]*ServerSample_Target
}

// grantSource is a cell with the name of its host.
type grantSource struct {
	cellKey
	host string
}

func (state *unlistedServerState) addTarget(source grantSource, url string) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.targets == nil {
		state.targets = map[grantSource][]*ServerSample_Target{}
	}
	targets := state.targets[source]
	hasURL := func(target *ServerSample_Target) bool { return target.Url == url }
	if len(targets) < sampleSize && !slices.ContainsFunc(targets, hasURL) {
		state.targets[source] = append(targets, &ServerSample_Target{Model: source.model, Url: url})
	}
}

func (state *unlistedServerState) takeTargets() map[grantSource][]*ServerSample_Target {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	targets := state.targets
	state.targets = nil
	return targets
}

func (service *Service) isServerListed(model, url string) (isListed bool) {
	if layout := service.getPools()[model]; layout != nil {
		_, isListed = layout.serverSlotCounts[url]
	}
	return isListed
}

// recordServerIfUnlisted adds a granted server to the next sample if the local topology lacks it.
func (link *cellLink) recordServerIfUnlisted(url string) (isUnlisted bool) {
	service := link.pool.session.service
	if link.host.replica == service.options.Name || service.isServerListed(link.key.model, url) {
		return false
	}
	service.isolation.unlisted.addTarget(grantSource{link.key, link.host.replica}, url)
	return true
}

// sampleUnlistedServers keeps the targets that isolate this replica, which gets no grants once it has no shard.
func (service *Service) sampleUnlistedServers() {
	state := &service.isolation.unlisted
	var isCutOff atomic.Bool
	var samples sync.WaitGroup
	for source, targets := range state.takeTargets() {
		if service.getCellLeader(source.cellKey).replica != source.host {
			continue
		}
		isReachedByHost := func(failing []*ServerSample_Target, reachedCount int) bool {
			hostReachedCount, isHostIsolated := service.requestServerSample(source.host, failing)
			// Two hosts can each lack the other's credential. The one with the lower name then takes the shards.
			return hostReachedCount > reachedCount && (!isHostIsolated || source.host < service.options.Name)
		}
		samples.Go(func() {
			if service.isCutOffFrom(targets, state.isCutOff.Load(), isReachedByHost) {
				isCutOff.Store(true)
				for _, target := range targets {
					state.addTarget(source, target.Url)
				}
			}
		})
	}
	samples.Wait()
	if state.isCutOff.Swap(isCutOff.Load()) != isCutOff.Load() {
		service.options.Logger.Warn("reachability of servers that only other replicas list changed",
			"isolated", isCutOff.Load())
	}
}
