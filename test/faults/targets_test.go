//go:build faults && linux

package faults

import (
	"bytes"
	"io"
	"os"
	"slices"

	"lengthwise/internal/request"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// gatewaySet is the target of a fault.
type gatewaySet []*devcluster.Gateway

func (set gatewaySet) listNames() (names []string) {
	for _, gateway := range set {
		names = append(names, gateway.Name)
	}
	return names
}

func (h *harness) selectOthers(excluded gatewaySet) gatewaySet {
	return slices.DeleteFunc(slices.Clone(h.Gateways), func(gateway *devcluster.Gateway) bool { return slices.Contains(excluded, gateway) })
}

func (h *harness) selectAll() gatewaySet { return h.listPartition(h.targetPartition) }

// selectMinority returns the largest set whose loss leaves a majority: 9 of 20.
func (h *harness) selectMinority() gatewaySet {
	return selectRandom(h.random, h.selectAll(), (*replicaCount-1)/2)
}

// selectMajority returns the smallest set whose loss leaves no majority.
func (h *harness) selectMajority() gatewaySet {
	return selectRandom(h.random, h.selectAll(), (*replicaCount+1)/2)
}

func (h *harness) selectLeader() gatewaySet {
	return h.selectLeaderOf(h.random.IntN(len(h.getStatus(h.Gateways[0]).Shards)))
}

func (h *harness) selectLeaderOf(shard int) gatewaySet {
	return h.selectByStatus("the shard has a leader", func(name string, status devcluster.ReplicaStatus) bool {
		return status.Shards[shard].Leader == name
	})
}

func (h *harness) selectCellHost() gatewaySet {
	return h.selectByStatus("a replica hosts a cell", func(_ string, status devcluster.ReplicaStatus) bool { return len(status.Cells) > 0 })
}

func (h *harness) selectByStatus(description string, matches func(name string, status devcluster.ReplicaStatus) bool) gatewaySet {
	gateways, index := selectRandom(h.random, h.selectAll(), *replicaCount), -1
	h.waitUntil(description, func() bool {
		index = slices.IndexFunc(gateways, func(gateway *devcluster.Gateway) bool { return matches(gateway.Name, h.getStatus(gateway)) })
		return index >= 0
	})
	return gateways[index : index+1]
}

func (h *harness) getStatus(gateway *devcluster.Gateway) devcluster.ReplicaStatus {
	status, err := gateway.GetStatus(h.t.Context())
	if err != nil {
		h.t.Fatalf("%v; the output of %s ends with:\n%s", err, gateway.Name, gateway.ReadLogTail())
	}
	return status
}

func (h *harness) selectPreemptingLeader() gatewaySet {
	return h.selectLeaderOf(h.triggerPreemption().Shard())
}

func (h *harness) selectPreemptingCellHost() gatewaySet {
	h.triggerPreemption()
	return h.selectCellHost()
}

// triggerPreemption starts a burst of reports and returns as soon as a gateway closes a running attempt.
func (h *harness) triggerPreemption() (id request.ID) {
	var logs []*os.File
	for _, server := range h.Servers {
		log, err := os.Open(server.AttemptLogPath)
		h.requireNoError(err)
		defer log.Close()
		_, err = log.Seek(0, io.SeekEnd)
		h.requireNoError(err)
		logs = append(logs, log)
	}
	h.load.startReportBurst()
	h.waitUntil("a request is preempted", func() (found bool) {
		for _, log := range logs {
			appended, err := io.ReadAll(log)
			h.requireNoError(err)
			// A read that starts inside a record fails to parse. A later preemption then serves equally well.
			_ = simserver.ReadAttemptLog(bytes.NewReader(appended), func(record simserver.AttemptRecord) {
				if record.Outcome == simserver.OutcomeDisconnected {
					id, found = request.ParseID(record.RequestID)
				}
			})
		}
		return found
	})
	h.targetPartition = int(id.Partition()) // A new cluster numbers its partitions in the order of their names.
	return id
}

// selectServers returns a quarter of the target partition's servers.
func (h *harness) selectServers() []*devcluster.Server {
	candidates := h.listTargetServers()
	servers := selectRandom(h.random, candidates, max(1, len(candidates)/4))
	var urls []string
	for _, server := range servers {
		urls = append(urls, server.URL)
	}
	h.logEvent("targets: %v", urls)
	return servers
}
