package adminclient

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"lengthwise/internal/admin"
	"lengthwise/internal/scheduling/cell"
)

// PrintStatus prints the cluster's status. With requireHealthy it also fails if the cluster is degraded.
func (console Console) PrintStatus(ctx context.Context, requireHealthy bool) error {
	getStatus := console.Client.GetStatus
	if requireHealthy { // A script that has just stopped a replica must not get the status from before that.
		getStatus = console.Client.GetFreshStatus
	}
	status, err := getStatus(ctx)
	if err == nil {
		err = printResult(console, status, writeStatus)
	}
	if err != nil || !requireHealthy {
		return err
	}
	if problems := listProblems(status); len(problems) > 0 {
		return fmt.Errorf("the cluster is degraded: %s", escapeText(strings.Join(problems, "; ")))
	}
	return nil
}

func listProblems(status *admin.ClusterStatus) (problems []string) {
	for _, listed := range status.Partitions {
		if listed.Problem != "" {
			problems = append(problems, "partition "+listed.Name+" does not serve")
		}
	}
	var names []string
	for _, replica := range status.Replicas {
		if replica.State != admin.ReplicaReady {
			names = append(names, replica.Name)
		}
	}
	if len(names) > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d replicas not ready (%s)", len(names), len(status.Replicas), strings.Join(names, ", ")))
	}
	if status.LeaderlessShardCount > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d shards without a leader", status.LeaderlessShardCount, status.ShardCount))
	}
	for _, pool := range status.Pools {
		unavailableCount := countUnavailableServers(&pool.Servers)
		if serverCount := len(pool.Servers.States); unavailableCount > 0 || serverCount == 0 {
			problems = append(problems, fmt.Sprintf("%d of %d servers of %s available", serverCount-unavailableCount, serverCount, pool.Model))
		}
		if pool.SourceError != "" {
			problems = append(problems, "a source of the servers of "+pool.Model+" cannot be read")
		}
		if pool.IsMostlySilent() {
			problems = append(problems, "most servers of "+pool.Model+" produce nothing")
		}
	}
	return problems
}

// countUnavailableServers counts a draining server only if it is down, or if the pool has no available server.
func countUnavailableServers(servers *admin.ServerTable) (count int) {
	drainingCount := 0
	for index, state := range servers.States {
		switch {
		case state == cell.ServerDown, state == cell.ServerEjected, state == admin.ServerUnknown,
			state == admin.ServerPending, state == admin.ServerRejected,
			servers.Faults[servers.URLs[index]] == cell.FaultDown:
			count++
		case state == cell.ServerDraining:
			drainingCount++
		}
	}
	if count+drainingCount == len(servers.States) {
		return len(servers.States)
	}
	return count
}

func writeStatus(output io.Writer, status *admin.ClusterStatus) {
	verdict := "healthy"
	if problems := listProblems(status); len(problems) > 0 {
		verdict = "degraded: " + strings.Join(problems, "; ")
	}
	writeText(output, "Cluster %s, seen from %s, is %s.\n",
		cmp.Or(status.ClusterID, "(not founded)"), status.Replica, verdict)
	fmt.Fprintln(output)
	if len(status.Partitions) > 0 {
		writePartitions(output, status.Partitions)
		fmt.Fprintln(output)
	}
	writeReplicas(output, status.Replicas)
	writeFrontends(output, status.Frontends)
	if status.UnparsedRefusalCount > 0 {
		writeText(output, "Calls refused in the last minute before their model was known: %d\n",
			status.UnparsedRefusalCount)
	}
	for _, pool := range status.Pools {
		writePool(output, pool)
	}
	writeBatches(output, status.Batches)
}

func writePool(output io.Writer, pool admin.PoolStatus) {
	slots, recent := pool.Slots, pool.LastMinute
	writeText(output, "\nModel %s: %d servers, policy %s, max_wait %s, continuation %s, reasoning continuation %s, engine %s\n",
		pool.Model, len(pool.Servers.URLs), pool.Policy, formatMilliseconds(pool.MaxWait), pool.Continuation, pool.ReasoningContinuation, pool.Engine)
	writeDiagnosis(output, pool.Diagnosis)
	writeProfiles(output, pool.Profiles)
	for _, state := range []cell.ServerState{
		cell.ServerDown, cell.ServerEjected, cell.ServerHalfOpen, admin.ServerRejected, admin.ServerPending,
		admin.ServerUnknown, cell.ServerDraining,
	} {
		writeServersInState(output, pool.Servers, state)
	}
	writeText(output, "Slots:\t%d short, %d long, %d free, %d blocked, %d down\n", slots.Short, slots.Long, slots.Free, slots.Blocked, slots.Down)
	writeText(output, "Servers:\t%s\n", describeDemand(&pool))
	writeText(output, "Requests:\t%d running, %d queued, %d paused", pool.RunningCount, pool.QueuedCount, pool.PausedCount)
	if pool.YieldedCount > 0 {
		writeText(output, ", %d of low priority waiting", pool.YieldedCount)
	}
	writeText(output, "\n")
	writeText(output, "Last minute:\t%d completed, %d failed, %d refused, %d unavailable\n\n",
		recent.CompletedCount, recent.FailedCount, recent.RefusedCount, recent.UnavailableCount)
	fmt.Fprintln(output, "LENGTH\tCOUNT\tFIRST TOKEN P50\tP99\tSLOT WAIT P99\tPER TOKEN P50\tP99")
	for _, class := range recent.Classes {
		if class.FirstToken.Count == 0 {
			writeText(output, "%s\t0\t-\t-\t-\t-\t-\n", class.Name)
			continue
		}
		writeText(output, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", class.Name, class.FirstToken.Count,
			formatMilliseconds(class.FirstToken.P50), formatMilliseconds(class.FirstToken.P99),
			formatMilliseconds(class.SlotWait.P99),
			formatMilliseconds(class.TokenTime.P50), formatMilliseconds(class.TokenTime.P99))
	}
}

func describeDemand(pool *admin.PoolStatus) string {
	demand := pool.Demand
	switch {
	case !pool.IsFullyReported():
		return fmt.Sprintf("%d healthy among those that are reported", demand.HealthyServerCount)
	case demand.BurstServerCount > 0:
		return fmt.Sprintf("%d needed (%d if this burst lasts), %d healthy", demand.NeededServerCount, demand.BurstServerCount, demand.HealthyServerCount)
	default:
		return fmt.Sprintf("%d needed, %d healthy", demand.NeededServerCount, demand.HealthyServerCount)
	}
}

func writeProfiles(output io.Writer, profiles []admin.ProfileStatus) {
	for _, listed := range profiles {
		writeText(output, "Profile %.8s:\t%d active, %s\n", listed.ID, listed.ServerCount, listed.Summary)
	}
}

func writeDiagnosis(output io.Writer, diagnosis admin.Diagnosis) {
	writeText(output, "\n[%s] %s. %s\n", diagnosis.Severity, diagnosis.Headline, diagnosis.Evidence)
	for _, finding := range diagnosis.Findings {
		writeText(output, "  [%s] %s\n", finding.Severity, finding.Text)
	}
	fmt.Fprintln(output)
}

// PrintPaused prints the paused requests of all pools, the longest pause first.
func (console Console) PrintPaused(ctx context.Context) error {
	paused, err := console.Client.ListPaused(ctx, "")
	if err != nil {
		return err
	}
	return printResult(console, paused, func(output io.Writer, paused *admin.PausedRequests) {
		fmt.Fprintln(output, "REQUEST\tMODEL\tCALLER\tPAUSED FOR\tAGE\tTOKENS\tSTOP REASON")
		for _, row := range paused.Requests {
			writeText(output, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", row.ID, row.Model, row.Caller,
				formatMilliseconds(row.Pause), formatMilliseconds(row.Age), row.TokenCount, row.StopReason)
		}
		writeText(output, "Listed %d of %d paused requests.\n", len(paused.Requests), paused.Count)
	})
}

func writeServersInState(output io.Writer, servers admin.ServerTable, state cell.ServerState) {
	const maxListedCount = 5
	var urls []string
	for index, url := range servers.URLs {
		if servers.States[index] == state {
			urls = append(urls, url)
		}
	}
	if omittedCount := len(urls) - maxListedCount; omittedCount > 0 {
		urls = append(urls[:maxListedCount], fmt.Sprintf("and %d more (see `server list`)", omittedCount))
	}
	if len(urls) > 0 {
		writeText(output, "Servers %s:\t%s\n", state, strings.Join(urls, ", "))
	}
}

// PrintTimeline prints where one request spent its time.
func (console Console) PrintTimeline(ctx context.Context, id string) error {
	timeline, err := console.Client.GetTimeline(ctx, id)
	if err != nil {
		return err
	}
	return printResult(console, timeline, writeTimeline)
}

func writeTimeline(output io.Writer, timeline *admin.Timeline) {
	writeText(output, "Request:\t%s (model %s, caller %s)\n", timeline.ID, timeline.Model, timeline.Caller)
	writeText(output, "Status:\t%s\n", strings.TrimSuffix(timeline.Status+", "+cmp.Or(timeline.ErrorCode, timeline.FinishReason), ", "))
	writeText(output, "Tokens:\t%d (predicted %d, 80%% within %d to %d)\n", timeline.TokenCount, timeline.Prediction.P50, timeline.Prediction.P10, timeline.Prediction.P90)
	if timeline.FirstToken != nil {
		writeText(output, "First token:\t%s after receipt\n", formatMilliseconds(*timeline.FirstToken))
	}
	writeText(output, "Attempts:\t%d (%d preempted, %d failed)\n", timeline.AttemptCount, timeline.PreemptionCount, timeline.FailureCount)
	if parts := timeline.Breakdown; timeline.Explanation != "" {
		writeText(output,
			"Duration:\t%s = %s accepting + %s queued + %s prefill + %s generating + %s silent + %s paused\n",
			formatMilliseconds(timeline.Duration), formatMilliseconds(parts.Accepting), formatMilliseconds(parts.Queued),
			formatMilliseconds(parts.Prefill), formatMilliseconds(parts.Generating), formatMilliseconds(parts.Silent),
			formatMilliseconds(parts.Paused))
		writeText(output, "\n%s\n", timeline.Explanation)
	}
	fmt.Fprintln(output, "\nSTART\tDURATION\tPHASE\tSERVER\tSTOP REASON")
	for _, phase := range timeline.Phases {
		writeText(output, "%s\t%s\t%s\t%s\t%s\n", formatMilliseconds(phase.StartOffset), formatMilliseconds(phase.EndOffset-phase.StartOffset),
			phase.Kind, cmp.Or(phase.Server, "-"), cmp.Or(phase.StopReason, "-"))
	}
}

func writeFrontends(output io.Writer, frontends []admin.FrontendHealth) {
	if len(frontends) > 0 {
		fmt.Fprintln(output, "\nFRONT END\tVERSION\tCONNECTIONS\tSTREAMS\tFIRST TOKEN P99")
	}
	for _, frontend := range frontends {
		writeText(output, "%s\t%s\t%d\t%d\t%s\n", frontend.Name, frontend.Version,
			frontend.ConnectionCount, frontend.StreamCount, formatSample(frontend.FirstToken.P99))
	}
}
