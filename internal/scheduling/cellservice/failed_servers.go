package cellservice

import "slices"

// ListFailedServers returns the servers of model that their cells last reported to this replica as down or ejected.
func (service *Service) ListFailedServers(model string) []string {
	var servers []string
	for _, session := range service.listSessions() {
		servers = append(servers, session.listFailedServers(model)...)
	}
	return buildSortedSet(servers)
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
