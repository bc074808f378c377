//go:build faults && linux

package faults

import (
	"net/http"
	"syscall"
	"time"

	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// The longest stall of a stream that has a slot.
const (
	crashStallTarget  = time.Second
	silentStallTarget = 3 * time.Second
)

// repairFunc ends a fault. It is nil for a fault that never heals.
type repairFunc func()

type (
	injectFunc    func(*harness) repairFunc
	gatewayAction func(*harness, gatewaySet) repairFunc
)

type faultKind struct {
	name   string
	inject injectFunc
	// stallTarget is 0 for a fault that can leave no majority.
	stallTarget time.Duration
}

func (kind faultKind) isOutage() bool { return kind.stallTarget == 0 }

func listFaultKinds() []faultKind {
	type h = *harness
	return []faultKind{
		{"kill-leader", targetGateways(h.selectLeader, h.killGateways), crashStallTarget},
		{"kill-cell", targetGateways(h.selectCellHost, h.killGateways), crashStallTarget},
		{"kill-leader-in-preemption", targetGateways(h.selectPreemptingLeader, h.killGateways), crashStallTarget},
		{"kill-cell-in-preemption", targetGateways(h.selectPreemptingCellHost, h.killGateways), crashStallTarget},
		{"kill-minority", targetGateways(h.selectMinority, h.killGateways), crashStallTarget},
		{"kill-majority", targetGateways(h.selectMajority, h.killGateways), 0},
		{"kill-all", targetGateways(h.selectAll, h.cutPower), 0},
		{"terminate-cell", targetGateways(h.selectCellHost, h.terminateGateways), crashStallTarget},
		{"pause-leader", targetGateways(h.selectLeader, h.pauseGateways), silentStallTarget},
		{"pause-cell", targetGateways(h.selectCellHost, h.pauseGateways), silentStallTarget},
		{"pause-intermittent", targetGateways(h.selectLeader, h.pauseIntermittently), silentStallTarget},
		{"pause-all", targetGateways(h.selectAll, h.pauseGateways), 0},

		{"partition-minority", targetGateways(h.selectMinority, h.isolateGateways), silentStallTarget},
		{"partition-inbound", targetGateways(h.selectCellHost, h.dropInboundPackets), silentStallTarget},
		{"partition-outbound", targetGateways(h.selectLeader, h.dropOutboundPackets), silentStallTarget},
		{"partition-one-link", targetGateways(h.selectCellHost, h.cutOneLink), silentStallTarget},
		{"partition-from-servers", targetGateways(h.selectLeader, h.isolateFromServers), silentStallTarget},
		{"partition-all", targetGateways(h.selectAll, h.cutAllLinks), 0},

		{"disk-slow", targetGateways(h.selectLeader, injectSyncFault(syncFault{delay: 300 * time.Millisecond})), silentStallTarget},
		{"disk-stalled", targetGateways(h.selectLeader, injectSyncFault(syncFault{delay: time.Hour})), silentStallTarget},
		{"disk-io-error", targetGateways(h.selectLeader, injectSyncFault(syncFault{errno: syscall.EIO})), crashStallTarget},
		{"disk-nearly-full", targetGateways(h.selectResizableDiskOwner, h.shrinkDisk), crashStallTarget},
		{"disk-full", targetGateways(h.selectResizableDiskOwner, h.fillDisk), silentStallTarget},
		{"data-empty", targetGateways(h.selectLeader, damageData(h.wipeData)), crashStallTarget},
		{"data-torn", targetGateways(h.selectLeader, damageData(h.tearLogs)), crashStallTarget},
		{"data-corrupt", targetGateways(h.selectLeader, damageData(h.corruptFiles)), crashStallTarget},
		{"data-old", targetGateways(h.selectOldDataOwner, damageData(h.restoreOldData)), crashStallTarget},

		{"combined-repeated-kills", repeatFault(h.killGateways, 500*time.Millisecond), 0},
		{"combined-repeated-partitions", repeatFault(h.isolateGateways, 1500*time.Millisecond), 0},
		{"combined-kill-in-catch-up", targetGateways(h.selectLeader, h.interruptCatchUp), crashStallTarget},
		{"combined-outage-empty-data", targetGateways(h.selectLeader, damageDataInOutage(h.wipeData)), 0},
		{"combined-outage-old-data", targetGateways(h.selectOldDataOwner, damageDataInOutage(h.restoreOldData)), 0},

		{"server-kill", h.killServers, crashStallTarget},
		{"server-pause", h.pauseServers, silentStallTarget},
		{"server-hang", injectServerFaults(simserver.Faults{Hang: true}), silentStallTarget},
		{"server-slow", injectServerFaults(simserver.Faults{SlowdownFactor: 20}), silentStallTarget},
		{"server-errors", injectServerFaults(simserver.Faults{ErrorStatus: http.StatusInternalServerError}), crashStallTarget},
		{"server-refusals", injectServerFaults(simserver.Faults{ErrorStatus: http.StatusTooManyRequests}), crashStallTarget},
		{"server-cuts", h.cutStreams, crashStallTarget},
		{"server-late-release", h.delaySlotRelease, silentStallTarget},

		{"client-retry-storm", h.startRetryStorm, crashStallTarget},
		{"client-lagging-replica", h.resumeOnLaggingReplica, silentStallTarget},
		{"client-not-reading", h.startBlockedClients, crashStallTarget},
	}
}

func targetGateways(selectTargets func(*harness) gatewaySet, action gatewayAction) injectFunc {
	return func(h *harness) repairFunc {
		targets := selectTargets(h)
		h.logEvent("targets: %v", targets.listNames())
		return action(h, targets)
	}
}

// process is implemented by gateways and servers.
type process interface {
	Start() error
	Kill()
	Pause()
	Resume()
}

func startProcesses[Process process](h *harness, processes []Process) {
	for _, process := range processes {
		h.requireNoError(process.Start())
	}
}

func killProcesses[Process process](h *harness, processes []Process) repairFunc {
	// Pausing first makes the kills simultaneous: no target can react to another's exit.
	pauseProcesses(processes)
	for _, process := range processes {
		process.Kill()
	}
	return func() { startProcesses(h, processes) }
}

func pauseProcesses[Process process](processes []Process) repairFunc {
	for _, process := range processes {
		process.Pause()
	}
	return func() {
		for _, process := range processes {
			process.Resume()
		}
	}
}

func (h *harness) killGateways(targets gatewaySet) repairFunc  { return killProcesses(h, targets) }
func (h *harness) pauseGateways(targets gatewaySet) repairFunc { return pauseProcesses(targets) }
func (h *harness) killServers() repairFunc                     { return killProcesses(h, h.selectServers()) }
func (h *harness) pauseServers() repairFunc                    { return pauseProcesses(h.selectServers()) }

// cutPower kills the targets and removes their sync markers.
func (h *harness) cutPower(targets gatewaySet) repairFunc {
	repair := h.killGateways(targets)
	for _, gateway := range targets {
		h.requireNoError(gateway.SimulateReboot())
	}
	return repair
}

// terminateGateways allows as long as a client does, because a shutdown waits for the replica's open streams and pinned replies.
func (h *harness) terminateGateways(targets gatewaySet) repairFunc {
	for _, gateway := range targets {
		h.requireNoError(gateway.Terminate(drainTimeout))
	}
	return func() { startProcesses(h, targets) }
}

func injectServerFaults(faults simserver.Faults) injectFunc {
	return func(h *harness) repairFunc {
		servers := h.selectServers()
		h.setServerFaults(servers, faults)
		return func() { h.setServerFaults(servers, simserver.Faults{}) }
	}
}

func (h *harness) setServerFaults(servers []*devcluster.Server, faults simserver.Faults) {
	for _, server := range servers {
		h.requireNoError(server.SetFaults(h.t.Context(), faults))
	}
}

func (h *harness) cutStreams() repairFunc {
	mode := selectRandom(h.random, simserver.ListCutModes(), 1)[0]
	return injectServerFaults(simserver.Faults{CutAfterTokenCount: 40, CutMode: mode})(h)
}

func (h *harness) delaySlotRelease() repairFunc {
	defer h.triggerPreemption()
	return injectServerFaults(simserver.Faults{ReleaseDelay: 2 * time.Second})(h)
}

// injectPermanentFaults removes a minority of the replicas and a quarter of the servers for the rest of the run.
func (h *harness) injectPermanentFaults() repairFunc {
	actions := selectRandom(h.random, []func(gatewaySet) repairFunc{h.killGateways, h.pauseGateways, h.isolateGateways}, 3)
	targets := h.selectMinority()
	h.logEvent("targets: %v", targets.listNames())
	h.targetPartition = (h.targetPartition + 1) % max(1, *partitionCount) // Its cell's host must answer.
	for index, action := range actions {
		action(targets[index*len(targets)/len(actions) : (index+1)*len(targets)/len(actions)])
	}
	h.setServerFaults(h.selectServers(), simserver.Faults{Hang: true})
	return nil
}
