package executor

import (
	"sync"
	"time"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/cluster/transport"
)

const (
	// Storing the output of followedRequestsPerStream requests takes as much CPU time as one stream.
	followedRequestsPerStream = 4
	// cpuReportLifetime is how long a replica counts as overloaded after its last report, which it may send late.
	cpuReportLifetime = time.Second
)

// cpuTracker knows which replicas have more streams than their CPU carries. Every replica stores every token, so a new
// request needs CPU time on a majority, besides the replicas that receive and lead it.
type cpuTracker struct {
	mutex       sync.Mutex
	reportTimes map[string]time.Time
}

func (cpus *cpuTracker) handleReport(from string, _ []byte) {
	cpus.mutex.Lock()
	defer cpus.mutex.Unlock()
	cpus.reportTimes[from] = time.Now()
}

// isMajorityOverloaded reports whether the voters that have CPU time left are no majority.
func (cpus *cpuTracker) isMajorityOverloaded(voters []string) bool {
	cpus.mutex.Lock()
	defer cpus.mutex.Unlock()
	overloadedCount := 0
	for _, voter := range voters {
		if time.Since(cpus.reportTimes[voter]) < cpuReportLifetime {
			overloadedCount++
		}
	}
	return overloadedCount > 0 && 2*overloadedCount >= len(voters)
}

// AddReaders changes the result of GetReaderCount by delta.
func (service *Service) AddReaders(delta int) { service.readerCount.Add(int64(delta)) }

// GetReaderCount returns the number of this replica's calls, streamed or not, that follow a live request.
func (service *Service) GetReaderCount() int { return int(service.readerCount.Load()) }

// measureStreamLoad counts this replica's clients, the requests that it leads, and those that it stores.
func (service *Service) measureStreamLoad() (load overload.StreamLoad) {
	for _, shard := range service.shards {
		load.Count += shard.CountLive()
	}
	load.Count = load.Count/followedRequestsPerStream + service.GetReaderCount()
	for leader := range service.listLeaders {
		leader.visitJobs(func(job *job) {
			if job.attempt.Load() != nil || !job.spec.LowPriority { // Those may wait for hours, at no cost.
				load.Count++
			}
			if job.attempt.Load() != nil && job.tokenCount.Load() == 0 && job.GetWithheldTokenCount() == 0 {
				load.PrefillCount += 2 // On average, a replica also has one client for each request that it leads.
			}
		})
	}
	return load
}

// exchangeStreamLoad passes the load to the gate, and the gate's result to the other replicas.
func (service *Service) exchangeStreamLoad() {
	gate, node := service.options.Gate, service.options.Node
	if gate == nil {
		return
	}
	if gate.SetStreamLoad(service.measureStreamLoad(), service.cpus.isMajorityOverloaded(node.GetVoters())) {
		for _, member := range node.GetMembers() {
			service.options.Transport.Send(member.Name, transport.KindCPUOverload, nil)
		}
	}
}
