//go:build faults && linux

package faults

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"lengthwise/internal/tools/devcluster"
)

const frontendSecret = "fault-suite-frontend-secret-0123456789"

func listFrontendFaultKinds() []faultKind {
	if *frontendCount == 0 {
		return nil
	}
	return []faultKind{
		{"frontend-kill", func(h *harness) repairFunc { return killProcesses(h, h.selectFrontend()) }, crashStallTarget},
		{"frontend-terminate", (*harness).terminateFrontend, crashStallTarget},
		{"frontend-pause", func(h *harness) repairFunc { return pauseProcesses(h.selectFrontend()) }, silentStallTarget},
		{"frontend-partition", (*harness).isolateFrontendsFromSomeGateways, silentStallTarget},
	}
}

func (h *harness) selectFrontend() []*devcluster.Frontend {
	selected := selectRandom(h.random, h.Frontends, 1)
	h.logEvent("target: %s", selected[0].Name)
	return selected
}

func (h *harness) terminateFrontend() repairFunc {
	selected := h.selectFrontend()
	h.requireNoError(selected[0].Terminate(drainTimeout))
	return func() { startProcesses(h, selected) }
}

// isolateFrontendsFromSomeGateways selects the traffic by port, because the front ends share the test's addresses.
func (h *harness) isolateFrontendsFromSomeGateways() repairFunc {
	var rules strings.Builder
	for _, gateway := range h.selectMinority() {
		index := slices.Index(h.Gateways, gateway)
		host, port, err := net.SplitHostPort(h.Config.Replicas[index].Peer)
		h.requireNoError(err)
		h.logEvent("target: %s", gateway.Name)
		fmt.Fprintf(&rules, "rule add priority 10 from %s to %s ipproto tcp sport %s blackhole\n",
			host, formatRouterHost(index), port)
	}
	return h.addRules(rules.String())
}
