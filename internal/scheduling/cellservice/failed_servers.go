package cellservice

import "slices"

// ListFailedServers returns the servers of model that their cells last reported to this replica as down or ejected.
// isKnown is false if this replica leads no shard, since only a shard's session receives those reports.
func (service *Service) ListFailedServers(model string) (servers []string, isKnown bool) {
	sessions := service.listSessions()
	for _, session := range sessions {
		servers = append(servers, session.listFailedServers(model)...)
	}
	return buildSortedSet(servers), len(sessions) > 0
}

func (session *Session) listFailedServers(model string) (servers []string) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if pool := session.pools[model]; pool != nil {
		for _, link := range pool.links {
			servers = slices.Concat(servers, link.health.GetDownServers(), link.health.GetEjectedServers())
		}
	}
	return servers
}
