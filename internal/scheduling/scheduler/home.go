package scheduler

// Each server is the home of one source. Keeping a source's jobs on its home servers lets a sidecar send its tokens to
// few leaders in few packets, and lets a leader reuse its idle connections. journal/home-servers.md has the figures.

const (
	// maxHomeExcess is the number of slots above the mean use up to which a home server is preferred.
	// More would leave the batches of the servers uneven, and so their token intervals.
	maxHomeExcess = 2
	// homeCredit is the logarithm of the factor by which a job away from home is a better victim.
	// It halves the sources per server in a full pool, and adds 1% to the 99th percentile of the slowdown.
	homeCredit = 0.5
)

// findHomeServer returns the least-loaded home server of source, or nil if that is full or far above the mean load.
func (scheduler *Scheduler) findHomeServer(source string) *serverRecord {
	servers := scheduler.availableServersByHome[source]
	if servers == nil || servers.Len() == 0 {
		return nil
	}
	server := servers.getFirst()
	if (server.freeCount+maxHomeExcess-1)*scheduler.capacity < scheduler.freeCount*server.usableCount {
		return nil
	}
	return server
}

// indexHome updates the position of server among the available servers of its home. A failing one looks idle.
func (scheduler *Scheduler) indexHome(server *serverRecord) {
	if server.Home == "" || server.freeCount == 0 || server.Preference == PreferenceFailing || server.isSegregated {
		server.homeNode.remove()
		return
	}
	servers := scheduler.availableServersByHome[server.Home]
	if servers == nil {
		servers = &priorityQueue[serverRecord]{}
		scheduler.availableServersByHome[server.Home] = servers
	}
	servers.setKey(&server.homeNode, server.computeLoad())
}

// computeHomeCredit returns homeCredit for a running job that a preemption could bring home.
// With a prefix cache it would resume on the same server.
func (scheduler *Scheduler) computeHomeCredit(job *jobRecord) float64 {
	hasHome := scheduler.availableServersByHome[job.Source] != nil
	if hasHome && job.attempt.server.Home != job.Source && scheduler.GetMeasuredCacheGain() == 0 {
		return homeCredit
	}
	return 0
}
