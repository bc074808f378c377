package simulator

import "slices"

// The defaults of the SGLang router's cache_aware policy.
const (
	// DefaultBalanceThreshold is the default of Options.BalanceThreshold.
	DefaultBalanceThreshold = 64
	balanceRatio            = 1.5
	minMatchShare           = 0.3
)

// cacheAwareRouter models one SGLang router with the cache_aware policy. It knows the exact number of open
// requests of each server, and remembers where it last sent each prompt. It does not know what a server evicts.
type cacheAwareRouter struct {
	routes map[uint64]route
}

// route is the longest text that was sent with a segment's key, and the server that last got that key.
type route struct {
	tokenCount int
	server     *server
}

// selectServer returns the server of the longest matching prompt. It returns the least-loaded
// server instead if the match is short or the servers' loads are far apart.
func (router *cacheAwareRouter) selectServer(simulation *simulation, job *job) *server {
	segments := job.listSegments(0)
	var matchTokenCount int
	var selected *server
	for _, segment := range segments {
		known := router.routes[segment.Key]
		if tokenCount := min(known.tokenCount, segment.TokenCount); tokenCount > 0 {
			matchTokenCount, selected = matchTokenCount+tokenCount, known.server
		}
	}
	compareLoads := func(left, right *server) int { return left.countOpenRequests() - right.countOpenRequests() }
	leastLoaded := slices.MinFunc(simulation.servers, compareLoads)
	minLoad := leastLoaded.countOpenRequests()
	maxLoad := slices.MaxFunc(simulation.servers, compareLoads).countOpenRequests()
	isImbalanced := maxLoad-minLoad > simulation.options.BalanceThreshold &&
		float64(maxLoad) > balanceRatio*float64(minLoad)
	if isImbalanced || float64(matchTokenCount) <= minMatchShare*float64(job.inputTokenCount) {
		selected = leastLoaded
	}
	for _, segment := range segments {
		router.routes[segment.Key] = route{max(segment.TokenCount, router.routes[segment.Key].tokenCount), selected}
	}
	return selected
}
