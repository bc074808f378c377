//go:build faults && linux

package faults

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"lengthwise/internal/tools/devcluster"
)

const sidecarSecret = "fault-suite-sidecar-secret-0123456789"

func listSidecarFaultKinds() []faultKind {
	if *sidecarCount == 0 {
		return nil
	}
	terminateSidecars := func(h *harness) repairFunc { return h.terminateSidecars(h.selectSidecars()) }
	return []faultKind{
		{"sidecar-kill", func(h *harness) repairFunc { return killProcesses(h, h.selectSidecars()) }, crashStallTarget},
		{"sidecar-terminate", terminateSidecars, crashStallTarget},
		{"sidecar-pause", func(h *harness) repairFunc { return pauseProcesses(h.selectSidecars()) }, silentStallTarget},
		{"sidecar-partition", (*harness).isolateSidecarsFromSomeGateways, silentStallTarget},
	}
}

// selectSidecars returns the sidecars of up to a quarter of the target partition's servers.
func (h *harness) selectSidecars() []*devcluster.Sidecar {
	var candidates []*devcluster.Sidecar
	servers := h.listTargetServers()
	for _, server := range servers {
		if server.Sidecar != nil {
			candidates = append(candidates, server.Sidecar)
		}
	}
	sidecars := selectRandom(h.random, candidates, min(len(candidates), max(1, len(servers)/4)))
	for _, sidecar := range sidecars {
		h.logEvent("target: %s", sidecar.URL)
	}
	return sidecars
}

func (h *harness) terminateSidecars(sidecars []*devcluster.Sidecar) repairFunc {
	for _, sidecar := range sidecars {
		h.requireNoError(sidecar.Terminate(drainTimeout))
	}
	return func() { startProcesses(h, sidecars) }
}

// isolateSidecarsFromSomeGateways selects the traffic by port, because all servers and sidecars share one address.
func (h *harness) isolateSidecarsFromSomeGateways() repairFunc {
	var rules strings.Builder
	hosts := h.listHosts(h.selectMinority())
	for _, sidecar := range h.selectSidecars() {
		address, err := url.Parse(sidecar.URL)
		h.requireNoError(err)
		for _, host := range hosts {
			const ruleFormat = "rule add priority 10 from %s to %s ipproto tcp %s %s blackhole\n"
			fmt.Fprintf(&rules, ruleFormat, host, serverHost, "dport", address.Port())
			fmt.Fprintf(&rules, ruleFormat, serverHost, host, "sport", address.Port())
		}
	}
	return h.addRules(rules.String())
}

// keepsGenerations reports whether the fault must end no attempt: it kills, stops or
// pauses a minority of the replicas, and a sidecar holds every connection to an engine.
func (kind faultKind) keepsGenerations() bool {
	family, _, _ := strings.Cut(kind.name, "-")
	isSignal := slices.Contains([]string{"kill", "terminate", "pause", "data", "upgrade", "rollback"}, family)
	return *sidecarCount == *serverCount && isSignal && !kind.isOutage()
}
