package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/scheduling/cell"
)

// Values of PoolStatus.Continuation.
const (
	continuationUnknown = "auto"
	continuationPrefill = "prefill"
	continuationNone    = "none"
)

// ProfileStatus is a profile of servers in service.
type ProfileStatus struct {
	ID string `json:"id"`
	profile.Profile
	// ServerCount and SlotCount cover the servers that may get new requests.
	ServerCount int `json:"server_count"`
	SlotCount   int `json:"slot_count"`
	// Summary names the main values. Unlike them, it is not stable.
	Summary string `json:"summary"`
}

// applyCatalogState overrides what a cell reports of a server that the catalog keeps out of service.
func applyCatalogState(status *cell.ServerStatus, server *catalog.Server) {
	status.Blocked += server.HeldSlotCount
	switch {
	case server.State == catalog.InService:
		if !server.IsDraining && !server.IsLeaving && server.Slots == 0 {
			status.State = ServerPending
		}
		return
	case !server.IsDraining && !server.IsLeaving:
		status.State, status.Fault = cell.ServerState(server.State), ""
	case server.State == catalog.Down:
		status.State, status.Fault = cell.ServerDraining, cell.FaultDown
	default:
		status.State, status.Fault = cell.ServerDraining, ""
	}
	status.Free, status.Down = 0, max(0, server.CountSlots()-status.Short-status.Long-status.Blocked)
}

// addCatalog completes a status that has its server table. pool may be nil.
func (status *PoolStatus) addCatalog(pool *catalog.Pool) {
	if pool != nil {
		status.ServedModel, status.SourceError = pool.ServedModel, pool.SourceError
	}
	profiles := listServingProfiles(pool)
	status.Continuation, status.ReasoningContinuation, status.Engine = summarizeProfiles(profiles)
	status.Profiles = make([]ProfileStatus, len(profiles))
	for index, listed := range profiles {
		status.Profiles[index] = ProfileStatus{
			ID: listed.ID.String(), Profile: listed.Profile, Summary: describeProfile(listed.Profile),
			ServerCount: listed.ServerCount, SlotCount: listed.SlotCount,
		}
	}
	table := &status.Servers
	table.ProfileIndexes, table.Reasons = slices.Repeat([]int{-1}, len(table.URLs)), map[string]string{}
	for server := range pool.ListServers() {
		if server.State == catalog.InService {
			index, _ := slices.BinarySearch(table.URLs, server.URL)
			table.ProfileIndexes[index] = slices.Index(profiles, pool.FindProfile(server.Profile))
		}
		if server.HeldSlotCount > 0 && server.State != catalog.Down && server.State != catalog.Rejected {
			table.Reasons[server.URL] = fmt.Sprintf(
				"replies that started under another pool or URL hold %d of its slots", server.HeldSlotCount)
		} else if server.Reason != "" {
			table.Reasons[server.URL] = server.Reason
		}
	}
}

// listServingProfiles returns the profiles of the servers in service, oldest first.
func listServingProfiles(pool *catalog.Pool) []*catalog.Profile {
	isServing := map[profile.ID]bool{}
	for server := range pool.ListServers() {
		isServing[server.Profile] = isServing[server.Profile] || server.State == catalog.InService
	}
	return slices.DeleteFunc(slices.Clone(pool.ListProfiles()), func(listed *catalog.Profile) bool {
		return !isServing[listed.ID]
	})
}

func summarizeProfiles(profiles []*catalog.Profile) (continuation, reasoningContinuation, engine string) {
	if len(profiles) == 0 {
		return continuationUnknown, continuationUnknown, string(profile.EngineGeneric)
	}
	continuation, reasoningContinuation, engine = continuationNone, continuationNone, string(profiles[0].Engine)
	for _, listed := range profiles {
		if listed.ContinuesText {
			continuation = continuationPrefill
		}
		if listed.ContinuesReasoning() {
			reasoningContinuation = string(listed.ReasoningEncoding)
		}
		if listed.Engine != profiles[0].Engine {
			engine = string(profile.EngineGeneric)
		}
	}
	return continuation, reasoningContinuation, engine
}

func describeProfile(described profile.Profile) string {
	parts := []string{"engine " + string(described.Engine), "model " + cmp.Or(described.Model, "not reported")}
	if described.Revision != "" {
		parts = append(parts, "revision "+described.Revision)
	}
	if described.ContextLength > 0 {
		parts = append(parts, "context "+formatCount(described.ContextLength))
	}
	switch {
	case described.TextObstacle == profile.ObstacleNoGeneration:
	case described.ContinuesReasoning():
		parts = append(parts, "continues text and reasoning")
	case described.ContinuesText:
		parts = append(parts, "continues text")
	default:
		parts = append(parts, "continues nothing, so "+profile.CostWithoutCuts+": "+described.TextObstacle.Explain())
	}
	return strings.Join(parts, ", ")
}

// describeFirstReason returns a sentence about the first server in state that has a reason, after a space, or "".
func (status *PoolStatus) describeFirstReason(state cell.ServerState) string {
	for index, url := range status.Servers.URLs {
		if reason := status.Servers.Reasons[url]; reason != "" && status.Servers.States[index] == state {
			return fmt.Sprintf(" The reason for %s: %s.", formatServerURL(url), strings.TrimSuffix(reason, "."))
		}
	}
	return ""
}

// inspectCatalog reports the sources that fail, and the servers that answer but are kept out of service.
func (inspection *inspection) inspectCatalog() {
	pool := inspection.pool
	if pool.SourceError != "" {
		inspection.addFinding(SeverityWarning, "source_failing", "A source keeps its previous servers, because %s.",
			strings.TrimSuffix(pool.SourceError, "."))
	}
	for _, kind := range []struct {
		state           cell.ServerState
		code, predicate string
	}{{ServerRejected, "servers_rejected", "rejected"}, {ServerPending, "servers_pending", "not yet in service"}} {
		names, severity, reason := pool.listServers(kind.state), SeverityNeutral, pool.describeFirstReason(kind.state)
		if len(names) == 0 {
			continue
		}
		if reason != "" {
			severity = SeverityWarning
		}
		inspection.addFinding(severity, kind.code, "%s of %s %s: %s.%s", formatCount(len(names)),
			formatQuantity(len(pool.Servers.URLs), "server"), kind.predicate, formatNames(names), reason)
		if reason != "" && computeShare(len(names), len(pool.Servers.URLs)) > maxFailedServerShare {
			inspection.proposeCause(describeSubject("server", names) + " " + kind.predicate)
		}
	}
}

// writeCatalog writes figures of the whole pool, which every replica reports alike. pool may be nil.
func (writer metricWriter) writeCatalog(pool *catalog.Pool) {
	counts := map[catalog.State]int{catalog.Pending: 0, catalog.InService: 0, catalog.Down: 0, catalog.Rejected: 0}
	for server := range pool.ListServers() {
		counts[server.State]++
	}
	for state, count := range counts {
		writer.withLabel("state", string(state)).writeGauge("catalog_servers",
			"Servers of the whole pool by their state in the catalog. Take the maximum over the replicas.",
			float64(count))
	}
	profiles := listServingProfiles(pool)
	for _, listed := range profiles {
		writer.withLabel("profile", listed.ID.String()).withLabel("engine", string(listed.Engine)).
			withLabel("served_model", listed.Model).withLabel("revision", listed.Revision).
			withLabel("context_length", strconv.Itoa(listed.ContextLength)).
			writeGauge("profile_servers",
				"Active servers of the whole pool by profile. Take the maximum over the replicas.",
				float64(listed.ServerCount))
	}
	continuation, _, _ := summarizeProfiles(profiles)
	writer.writeGauge("continuation_enabled", "0 if the pool can neither preempt nor continue a reply.",
		convertToNumber(continuation != continuationNone))
	writer.writeGauge("discovery_failing", "1 if a source of the pool's servers cannot be read.",
		convertToNumber(pool != nil && pool.SourceError != ""))
}
