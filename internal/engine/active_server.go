package engine

import "slices"

// IsServerActive reports whether server is listed and not draining, so that a preempted reply could return to it.
func (pool *Pool) IsServerActive(server string) bool {
	state := &pool.availability
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	return !containsSorted(state.draining, server) && slices.Contains(*pool.servers.Load(), server)
}
