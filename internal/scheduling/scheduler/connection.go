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

// findConnectedServer returns the server of the newest idle connection of source that has
// a free slot and no more than the mean load, or else the least-loaded server, or nil.
func (scheduler *Scheduler) findConnectedServer(source string) *serverRecord {
	leastLoaded := scheduler.availableServers.getFirst()
	if leastLoaded == nil {
		return nil
	}
	for _, server := range slices.Backward(scheduler.idleConnections[source]) {
		isWithinMean := server.freeCount*scheduler.capacity >= scheduler.freeCount*server.usableCount
		if server.freeCount > 0 && isWithinMean && server.Preference != PreferenceFailing {
			return server
		}
	}
	return leastLoaded
}
