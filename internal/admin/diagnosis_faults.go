package admin

import (
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/telemetry"
)

// listFaultyServers returns the addresses of the servers with fault.
func (pool *PoolStatus) listFaultyServers(fault cell.ServerFault) (addresses []string) {
	for _, url := range pool.Servers.URLs {
		if pool.Servers.Faults[url] == fault {
			addresses = append(addresses, formatServerURL(url))
		}
	}
	return addresses
}

// isSilenceHarmful reports whether requests wait, are refused or fail. Otherwise a long prefill or a buffered tool call
// on an idle server is the likelier cause of a silence.
func (pool *PoolStatus) isSilenceHarmful() bool {
	return pool.lacksSlots() || pool.Last10Seconds.FailedCount > 0
}

// IsMostlySilent reports whether most servers that are not draining are silent or have failed, and requests suffer.
func (pool *PoolStatus) IsMostlySilent() bool {
	silentCount, failedCount := len(pool.listFaultyServers(cell.FaultSilent)), len(pool.listServers(failedServerStates...))
	return silentCount > 0 && pool.isSilenceHarmful() &&
		2*(silentCount+failedCount) > len(pool.Servers.URLs)-len(pool.listServers(cell.ServerDraining))
}

// inspectServerFaults reports the servers that pass their health checks but serve nothing.
func (inspection *inspection) inspectServerFaults() {
	pool := inspection.pool
	total := formatQuantity(len(pool.Servers.URLs), "server")
	if names := pool.listFaultyServers(cell.FaultSilent); len(names) > 0 {
		severity := SeverityNeutral
		// If most servers are silent, the next request waits too.
		if share := computeShare(len(names), len(pool.Servers.URLs)); share > 0.5 || share > maxFailedServerShare && pool.isSilenceHarmful() {
			severity = SeverityWarning
			inspection.proposeCause(describeSubject("server", names) + " producing nothing")
		}
		inspection.addFinding(severity, "servers_silent", "%s of %s held requests for at least %s without a token: %s. "+
			"Unless a long prefill or a buffered tool call explains that, the engine has hung.", formatCount(len(names)),
			total, FormatDuration(telemetry.ConvertToMilliseconds(capacity.MinSilence)), formatNames(names))
	}
	if names := pool.listFaultyServers(cell.FaultRefusing); len(names) > 0 {
		inspection.addFinding(SeverityWarning, "servers_refusing", "%s of %s refused all recent requests as busy: %s. "+
			"Look for a rate limit or another client.", formatCount(len(names)), total, formatNames(names))
		if computeShare(len(names), len(pool.Servers.URLs)) > maxFailedServerShare {
			inspection.proposeCause(describeSubject("server", names) + " refusing requests")
		}
	}
}
