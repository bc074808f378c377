package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lengthwise/internal/scheduling/cell"
)

// Severity ranks a Diagnosis or a Finding.
type Severity string

// Values of Severity.
const (
	SeverityGood     Severity = "good"
	SeverityNeutral  Severity = "neutral"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

var severityOrder = []Severity{SeverityCritical, SeverityWarning, SeverityNeutral, SeverityGood}

// latencyLimits holds the p99 of short replies, in milliseconds, above which each severity applies.
var latencyLimits = []struct {
	severity             Severity
	slotWait, firstToken float64
}{{SeverityCritical, 1000, 5000}, {SeverityWarning, 100, 1000}}

// Diagnosis tells whether a pool serves well, and if not, why. The dashboard and `lengthwise status` only display it.
type Diagnosis struct {
	Severity Severity `json:"severity"`
	// Headline states the symptom and its most likely cause, and Evidence the figures of the symptom.
	Headline string `json:"headline"`
	Evidence string `json:"evidence"`
	// Findings is sorted by severity, and then with causes before their effects.
	Findings []Finding `json:"findings"`
}

// Finding is one observation, with its figures and its remedy.
type Finding struct {
	// Code is stable, for scripts. Text is not.
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	Text     string   `json:"text"`
}

// inspection collects the findings about one pool.
type inspection struct {
	status   *ClusterStatus
	pool     *PoolStatus
	findings []Finding
	// cause is the clause that completes the headline.
	cause string
	// blamesDisks is set if slow disks are that cause, which also explains an outage.
	blamesDisks bool
	// slowReplicas and lostReplicas are clauses that must not hide a cause in the pool.
	slowReplicas, lostReplicas string
}

func (inspection *inspection) addFinding(severity Severity, code, format string, arguments ...any) {
	inspection.findings = append(inspection.findings, Finding{code, severity, fmt.Sprintf(format, arguments...)})
}

// proposeCause keeps the first proposal, because the inspections run from root causes to their effects.
func (inspection *inspection) proposeCause(clause string) {
	inspection.cause = cmp.Or(inspection.cause, clause)
}

// completeCause names slow replicas before the pool's cause, which they may have brought about, and lost ones after it,
// because the others have replaced them.
func (inspection *inspection) completeCause() {
	clauses := []string{inspection.slowReplicas, inspection.cause, inspection.lostReplicas}
	inspection.cause = strings.Join(slices.DeleteFunc(clauses, func(clause string) bool { return clause == "" }), ", and ")
	if inspection.pool.lacksSlots() && !inspection.pool.IsMostlySilent() {
		inspection.proposeCause("slots were scarce in the last 10 s")
	}
}

func (inspection *inspection) hasFinding(code string) bool {
	return slices.ContainsFunc(inspection.findings, func(finding Finding) bool { return finding.Code == code })
}

// diagnosePool is a pure function of the status. The order of its inspections is the order of blame: a slow server
// also causes a lack of slots, but adding servers is not the first remedy for it.
func diagnosePool(status *ClusterStatus, pool *PoolStatus) Diagnosis {
	inspection := &inspection{status: status, pool: pool, findings: []Finding{}}
	inspection.inspectPartitions()
	inspection.inspectDiskSpeed()
	inspection.inspectReplicaStates()
	inspection.inspectReplicaSpeed()
	inspection.inspectReplicaLimits()
	inspection.inspectFrontendLimits()
	inspection.inspectCatalog()
	inspection.inspectServerStates()
	inspection.inspectServerFaults()
	inspection.inspectServerSpeed()
	inspection.inspectCache()
	inspection.inspectPoolSpeed()
	inspection.inspectPreemption()
	inspection.inspectCapacity()
	inspection.completeCause()
	inspection.inspectTail()
	inspection.inspectOutcomes()
	inspection.inspectCluster()
	slices.SortStableFunc(inspection.findings, func(left, right Finding) int {
		return slices.Index(severityOrder, left.Severity) - slices.Index(severityOrder, right.Severity)
	})

	diagnosis, isUnavailable := evaluateAvailability(status, pool)
	if !isUnavailable {
		diagnosis = evaluateService(pool)
	}
	switch {
	case isUnavailable && !inspection.blamesDisks, inspection.cause == "":
	case diagnosis.Severity == SeverityGood, diagnosis.Severity == SeverityNeutral:
		diagnosis.Severity, diagnosis.Headline = SeverityWarning, diagnosis.Headline+", but "+inspection.cause
	default:
		diagnosis.Headline += ": " + inspection.cause
	}
	if inspection.hasFinding("partition_down") { // The latencies omit its requests.
		diagnosis.Severity = SeverityCritical
	}
	diagnosis.Findings = inspection.findings
	return diagnosis
}

func newVerdict(severity Severity, headline, format string, arguments ...any) Diagnosis {
	return Diagnosis{Severity: severity, Headline: headline, Evidence: fmt.Sprintf(format, arguments...)}
}

// countAnswers counts the replicas whose reports the status has.
func (status *ClusterStatus) countAnswers() (count int) {
	for _, replica := range status.Replicas {
		if replica.State == ReplicaReady || replica.State == ReplicaNotReady {
			count++
		}
	}
	return count
}

// hasMajority reports whether a majority of the replicas has answered, or with partitions that of any partition.
func (status *ClusterStatus) hasMajority() bool {
	return len(status.Partitions) == 0 && 2*status.countAnswers() > len(status.Replicas) ||
		slices.ContainsFunc(status.Partitions, func(listed PartitionStatus) bool {
			return listed.ReplicaCount > 0 && (listed.Problem == "" || listed.State == stateJoining)
		})
}

// evaluateAvailability reports the states that are their own cause.
func evaluateAvailability(status *ClusterStatus, pool *PoolStatus) (verdict Diagnosis, applies bool) {
	failedCount, serverCount := len(pool.listServers(failedServerStates...)), len(pool.Servers.URLs)
	switch answerCount := status.countAnswers(); {
	case !status.hasMajority():
		return newVerdict(SeverityCritical, "No majority of replicas",
			"%s reaches %d of %d replicas and cannot accept requests.",
			status.Replica, answerCount, len(status.Replicas)), true
	case pool.countUsableSlots() == 0 && pool.IsIncomplete:
		return newVerdict(SeverityWarning, "Pool state is unknown", "No cell of this pool reported a usable slot."), true
	case pool.countUsableSlots() == 0:
		return newVerdict(SeverityCritical, "No server is available", "The pool has no usable slot."), true
	case 2*failedCount > serverCount:
		return newVerdict(SeverityCritical, "Most servers are down", "Only %s of %s have not failed.",
			formatCount(serverCount-failedCount), formatCount(serverCount)), true
	case pool.IsMostlySilent():
		return newVerdict(SeverityCritical, "Most servers produce nothing",
			"Only %s of %s are neither silent nor failed.",
			formatCount(serverCount-failedCount-len(pool.listFaultyServers(cell.FaultSilent))), formatCount(serverCount)), true
	default:
		return Diagnosis{}, false
	}
}

// evaluateService judges what clients get.
func evaluateService(pool *PoolStatus) Diagnosis {
	recent := &pool.Last10Seconds
	if count := recent.RefusedCount + recent.FailedCount + recent.UnavailableCount; count > recent.CompletedCount {
		return newVerdict(SeverityCritical, "Most requests are not served",
			"%s refused or failed and %s completed in the last 10 s.",
			formatCount(count), formatCount(recent.CompletedCount))
	}
	// A queue makes the last minute's latencies obsolete.
	short, period := recent.Classes[0], "last 10 s"
	if short.FirstToken.Count == 0 && pool.QueuedCount == 0 {
		short, period = pool.LastMinute.Classes[0], "last minute"
	}
	if short.FirstToken.Count == 0 {
		verdict := newVerdict(SeverityNeutral, "The pool is idle", "No short reply ended in the %s.", period)
		if pool.QueuedCount > 0 { // Latency is recorded when a reply ends, so a blocked queue produces no samples.
			verdict.Severity, verdict.Headline = SeverityCritical, "Requests are waiting for slots"
		} else if pool.RunningCount > 0 {
			verdict.Headline = "No recent short replies"
		}
		return verdict
	}
	verdict := newVerdict(SeverityGood, "Short replies are fast", "p99 in the %s: first token in %s, slot wait %s.",
		period, FormatDuration(short.FirstToken.P99), FormatDuration(short.SlotWait.P99))
	for _, limit := range latencyLimits {
		switch {
		case short.SlotWait.P99 > limit.slotWait:
			verdict.Headline = "Short replies wait for slots"
		case short.FirstToken.P99 > limit.firstToken:
			verdict.Headline = "Short replies are slow"
			verdict.Evidence += fmt.Sprintf(" The delay is outside the queue; the p99 of the servers' prefill is %s.",
				FormatDuration(pool.selectRecentTrend().Prefill.P99))
		default:
			continue
		}
		verdict.Severity = limit.severity
		break
	}
	return verdict
}

var failedServerStates = []cell.ServerState{cell.ServerDown, cell.ServerEjected, cell.ServerHalfOpen}

// listServers returns the addresses of the servers in any of states.
func (pool *PoolStatus) listServers(states ...cell.ServerState) (addresses []string) {
	for index, state := range pool.Servers.States {
		if slices.Contains(states, state) {
			addresses = append(addresses, formatServerURL(pool.Servers.URLs[index]))
		}
	}
	return addresses
}
