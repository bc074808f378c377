package scheduler

import "slices"

// idleConnections lists, for each Job.Source, the server of each attempt that completed and so left its connection open,
// oldest first. An entry may outlive its connection, which costs the dial that any other server would have cost.
type idleConnections map[string][]*serverRecord

// addIdleConnection records that an attempt of source has completed on server. A list is at most as long as the list of servers.
func (scheduler *Scheduler) addIdleConnection(source string, server *serverRecord) {
	if source == "" {
		return
	}
	if scheduler.idleConnections == nil {
		scheduler.idleConnections = idleConnections{}
	}
	servers := scheduler.idleConnections[source]
	scheduler.idleConnections[source] = append(servers[max(0, len(servers)+1-len(scheduler.serverList)):], server)
}

// takeIdleConnection removes the newest entry of source for server, if it has one.
func (scheduler *Scheduler) takeIdleConnection(source string, server *serverRecord) {
	servers := scheduler.idleConnections[source]
	for index, other := range slices.Backward(servers) {
		if other == server {
			scheduler.idleConnections[source] = slices.Delete(servers, index, index+1)
			return
		}
	}
}

// findNearServer returns a server with a free slot, or nil. Among those with no more than the mean load it prefers the
// source's zone, where tokens cross no zone boundary, and then the newest idle connection. The last resort is the least loaded.
func (scheduler *Scheduler) findNearServer(source, zone string) *serverRecord {
	isEligible := func(server *serverRecord) bool {
		return server != nil && server.freeCount > 0 && server.Preference != PreferenceFailing &&
			server.freeCount*scheduler.capacity >= scheduler.freeCount*server.usableCount
	}
	leastLoaded := scheduler.availableServers.getFirst()
	if servers := scheduler.availableServersByZone[zone]; servers != nil && isEligible(servers.getFirst()) {
		leastLoaded = servers.getFirst()
	} else {
		zone = ""
	}
	for _, server := range slices.Backward(scheduler.idleConnections[source]) {
		if isEligible(server) && (zone == "" || server.Zone == zone) {
			return server
		}
	}
	return leastLoaded
}

// indexZone updates the position of server among the available servers of its zone.
func (scheduler *Scheduler) indexZone(server *serverRecord) {
	if server.Zone == "" || server.freeCount == 0 {
		server.zoneNode.remove()
		return
	}
	servers := scheduler.availableServersByZone[server.Zone]
	if servers == nil {
		servers = &priorityQueue[serverRecord]{}
		scheduler.availableServersByZone[server.Zone] = servers
	}
	servers.setKey(&server.zoneNode, server.computeLoad())
}
