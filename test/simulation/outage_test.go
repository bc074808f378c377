package simulation

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/simserver"
)

// readinessLag is the time for which a replica stays ready after a shard has lost its majority.
const readinessLag = 1500 * time.Millisecond

// outageTracker measures the parts of a round in which its faults exceed what the promises cover.
// A target counts as faulty from its injection until it has recovered from the repair.
type outageTracker struct {
	cluster           *cluster
	mutex             sync.Mutex
	replicas, servers faultBudget
	// slowLinkOutages holds the results of sampleReadiness.
	slowLinkOutages []checker.Interval
}

type faultBudget struct {
	maxTargetCount int
	periods        []*faultPeriod
}

// faultPeriod has a zero End until its target has recovered.
type faultPeriod struct {
	checker.Interval
	kind       *faultKind
	targetName string
}

// listExcesses returns the periods in which more than maxTargetCount targets were faulty at once.
func (budget *faultBudget) listExcesses() (excesses []checker.Interval) {
	var boundaries []time.Time
	for _, period := range budget.periods {
		boundaries = append(boundaries, period.Start, period.End)
	}
	slices.SortFunc(boundaries, time.Time.Compare)
	for index := 1; index < len(boundaries); index++ {
		segment, targetNames := checker.Interval{Start: boundaries[index-1], End: boundaries[index]}, map[string]bool{}
		for _, period := range budget.periods {
			if period.Overlaps(segment.Start, segment.End) {
				targetNames[period.targetName] = true
			}
		}
		if len(targetNames) > budget.maxTargetCount {
			excesses = append(excesses, segment)
		}
	}
	return checker.MergeIntervals(excesses)
}

func TestSuccessiveMinorityFaultsAreNoOutage(t *testing.T) {
	budget := faultBudget{maxTargetCount: 1}
	addFault := func(targetName string, startSeconds, endSeconds int64) {
		interval := checker.Interval{Start: time.Unix(startSeconds, 0), End: time.Unix(endSeconds, 0)}
		budget.periods = append(budget.periods, &faultPeriod{Interval: interval, targetName: targetName})
	}
	addFault("a", 1, 3)
	addFault("a", 2, 4)
	addFault("b", 4, 6)
	addFault("c", 7, 9)
	testutil.ExpectEqual(t, "outages", 0, len(budget.listExcesses()))
	addFault("a", 8, 12)
	expected := []checker.Interval{{Start: time.Unix(8, 0), End: time.Unix(9, 0)}}
	if actual := budget.listExcesses(); !slices.Equal(expected, actual) {
		t.Errorf("outages: expected %v, actual %v", expected, actual)
	}
}

func TestOutageThatEndsBeforeLastAttemptExcusesNoError(t *testing.T) {
	runConfiguredScript(t, 4, func(*cluster) {}, func(c *cluster) {
		for _, s := range c.servers {
			c.requireNoError(s.process.SetFaults(simserver.Faults{CutAfterTokenCount: 30}))
		}
		startTime := time.Now()
		requestID := c.submitReply("key", "", 2000)
		errorCode := c.waitForResult(c.replicas[0], requestID).Get("error.code").Str
		endTime := time.Now()
		time.Sleep(time.Second)
		for outageEndTime, expected := range map[time.Time]bool{startTime.Add(time.Second): false, endTime: true} {
			c.serverOutages = []checker.Interval{{Start: startTime, End: outageEndTime}}
			actual := c.isExplainedByOutage(requestID, errorCode, startTime, endTime)
			testutil.ExpectEqual(t, "excused by an outage until "+formatTime(outageEndTime), expected, actual)
		}
	})
}

func (c *cluster) newOutageTracker() *outageTracker {
	return &outageTracker{
		cluster:  c,
		replicas: faultBudget{maxTargetCount: (c.ReplicaCount - 1) / 2},
		servers:  faultBudget{maxTargetCount: c.countSmallestPool() / 4},
	}
}

func (tracker *outageTracker) recordFault(kind *faultKind, targetName string) *faultPeriod {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	budget := &tracker.replicas
	if kind.injectIntoServer != nil {
		budget = &tracker.servers
	}
	period := &faultPeriod{Interval: checker.Interval{Start: time.Now()}, kind: kind, targetName: targetName}
	budget.periods = append(budget.periods, period)
	return period
}

// watchSlowLinks samples the readiness of the replicas until the returned function is called.
func (tracker *outageTracker) watchSlowLinks() (stop func()) {
	ctx, cancel := context.WithCancel(tracker.cluster.ctx)
	var samplers sync.WaitGroup
	samplers.Go(func() { timing.RunPeriodically(ctx, pollInterval, func() { samplers.Go(tracker.sampleReadiness) }) })
	return func() {
		cancel()
		samplers.Wait()
	}
}

// sampleReadiness records an outage if a replica has had a fault, and either no majority is ready or a server has had
// one too. The promise of max_wait excludes the first, and the second is a known issue.
func (tracker *outageTracker) sampleReadiness() {
	replicas, sampleTime := tracker.cluster.replicas, time.Now()
	var readyCount atomic.Int32
	var checks sync.WaitGroup
	for _, r := range replicas {
		checks.Go(func() {
			if r.hasRecovered() {
				readyCount.Add(1)
			}
		})
	}
	checks.Wait()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	lacksMajority := int(readyCount.Load()) <= len(replicas)/2
	if len(tracker.replicas.periods) > 0 && (lacksMajority || len(tracker.servers.periods) > 0) {
		period := checker.Interval{Start: sampleTime.Add(-readinessLag), End: sampleTime.Add(pollInterval)}
		tracker.slowLinkOutages = append(tracker.slowLinkOutages, period)
	}
}

func (r *replica) hasRecovered() bool {
	_, err := r.cluster.fetchBody(httpCall{address: r.Listen, path: "/readyz/replica"}, callTimeout)
	return err == nil
}

// hasRecovered sends no request to the server, unlike checkRecovered.
func (s *server) hasRecovered() bool {
	for _, r := range s.cluster.replicas {
		status, _ := r.fetchStatus() // An unreachable replica has no cells.
		for _, hosted := range status.Cells {
			for _, listed := range hosted.Servers {
				if listed.URL == s.getPoolURL() {
					return listed.State == cell.ServerHealthy
				}
			}
		}
	}
	return false
}

// pollRecovery follows the repair of a fault. ctx ends once the whole cluster has recovered.
func (period *faultPeriod) pollRecovery(ctx context.Context, hasRecovered func() bool) {
	for ctx.Err() == nil && !hasRecovered() {
		timing.Sleep(ctx, pollInterval)
	}
	period.End = time.Now()
}

// recordOutages adds the outages of the round to those of the cluster. Every pollRecovery must have returned.
func (tracker *outageTracker) recordOutages() {
	c := tracker.cluster
	replicaOutages, serverOutages := tracker.replicas.listExcesses(), tracker.servers.listExcesses()
	for _, outage := range checker.MergeIntervals(slices.Concat(replicaOutages, serverOutages, tracker.slowLinkOutages)) {
		c.logger.Info("OUTAGE", "start", formatTime(outage.Start), "end", formatTime(outage.End))
		c.outages = append(c.outages, outage)
	}
	c.serverOutages = append(c.serverOutages, serverOutages...)
	for _, outage := range replicaOutages {
		// Without a majority, a leader that is cut off from the servers cannot transfer its shards.
		if slices.ContainsFunc(tracker.replicas.periods, func(period *faultPeriod) bool {
			return period.kind == serverPartition && period.Overlaps(outage.Start, outage.End)
		}) {
			c.serverOutages = append(c.serverOutages, outage)
		}
	}
}
