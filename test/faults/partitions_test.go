//go:build faults && linux

package faults

import (
	"flag"
	"slices"

	"lengthwise/internal/tools/devcluster"
)

var partitionCount = flag.Int("partitions", 0, "number of partitions, each with -replicas replicas and at least 4 servers")

// countGateways returns the number of replicas in all partitions.
func countGateways() int { return *replicaCount * max(1, *partitionCount) }

// listPartitionFaultKinds returns the faults that concern several partitions. The other kinds take their targets from
// one partition, so that "all" is the loss of a whole partition.
func listPartitionFaultKinds() []faultKind {
	if *partitionCount == 0 {
		return nil
	}
	type h = *harness
	return []faultKind{
		{"kill-zone", targetGateways(h.selectZone, h.killGateways), crashStallTarget},
		{"partition-zone", targetGateways(h.selectZone, h.isolateGateways), silentStallTarget},
		{"partition-from-others", targetGateways(h.selectAll, h.isolateGateways), silentStallTarget},
		{"partition-from-others-outbound", targetGateways(h.selectAll, h.dropOutboundPackets), silentStallTarget},
	}
}

// listPartition returns the replicas of the partition with the given index, or of a cluster without partitions.
func (h *harness) listPartition(partitionIndex int) (gateways gatewaySet) {
	for index, gateway := range h.Gateways {
		if index%max(1, *partitionCount) == partitionIndex {
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}

// drawTargetPartition precedes each fault.
func (h *harness) drawTargetPartition() {
	if *partitionCount > 0 {
		h.targetPartition = h.random.IntN(*partitionCount)
	}
}

// selectZone returns the largest minority of every partition.
func (h *harness) selectZone() (zone gatewaySet) {
	for index := range *partitionCount {
		zone = append(zone, selectRandom(h.random, h.listPartition(index), (*replicaCount-1)/2)...)
	}
	return zone
}

// listTargetServers returns the servers of the target partition, among which its requests can move.
func (h *harness) listTargetServers() []*devcluster.Server {
	if *partitionCount == 0 {
		return h.Servers
	}
	urls, err := h.selectCellHost()[0].ListServerURLs(h.t.Context())
	h.requireNoError(err)
	return slices.DeleteFunc(slices.Clone(h.Servers), func(server *devcluster.Server) bool {
		return !slices.Contains(urls, server.URL) && (server.Sidecar == nil || !slices.Contains(urls, server.Sidecar.URL))
	})
}
