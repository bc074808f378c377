package simulator

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/workload"
)

// Comparison tells what the scheduler changes for one workload. The baseline is a load balancer that
// sends each request to the server with the fewest open ones.
type Comparison struct {
	// Scheduled and Baseline ran on the smallest pool that is sufficient for each.
	Scheduled, Baseline *Result
	// BaselineOnSamePool ran on as many servers as Scheduled.
	BaselineOnSamePool *Result
	// WithBatch is Scheduled with batch work in its idle time.
	WithBatch *Result
}

// CompareWithBaseline runs FindServerCount for both. observeTrial may be called concurrently.
func CompareWithBaseline(
	ctx context.Context, options Options, shortWaitTarget time.Duration, observeTrial func(*Result, bool),
) (*Comparison, error) {
	var comparison Comparison
	options.Routing, options.Workload.MinReplayDuration = RoutingCells, minSizingDuration
	options.Batch.IsEnabled = false
	baseline := options
	baseline.Routing = RoutingLeastLoaded
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		comparison.Baseline, err = FindServerCount(ctx, baseline, shortWaitTarget, observeTrial)
		return err
	})
	group.Go(func() (err error) {
		if comparison.Scheduled, err = FindServerCount(ctx, options, shortWaitTarget, observeTrial); err != nil {
			return err
		}
		group.Go(func() (err error) {
			withBatch := options
			withBatch.Servers.Count, withBatch.Batch.IsEnabled = comparison.Scheduled.ServerCount, true
			comparison.WithBatch, err = RunSimulation(ctx, withBatch)
			return err
		})
		samePool := baseline
		samePool.Servers.Count = comparison.Scheduled.ServerCount
		comparison.BaselineOnSamePool, err = RunSimulation(ctx, samePool)
		return err
	})
	return &comparison, group.Wait()
}

// ListResults returns the runs, without a repetition if both need the same pool.
func (comparison *Comparison) ListResults() []*Result {
	if comparison.Baseline.ServerCount == comparison.Scheduled.ServerCount {
		return []*Result{comparison.Scheduled, comparison.Baseline}
	}
	return []*Result{comparison.Scheduled, comparison.BaselineOnSamePool, comparison.Baseline}
}

// ListConclusions returns whole sentences. It omits a length class that the workload lacks.
func (comparison *Comparison) ListConclusions() []string {
	scheduled, baseline := comparison.Scheduled, comparison.BaselineOnSamePool
	conclusions := []string{fmt.Sprintf("This traffic needs %s with Lengthwise, and %s behind a least-loaded balancer.",
		formatServerCount(scheduled.ServerCount), formatServerCount(comparison.Baseline.ServerCount))}
	if scheduled.Short.RequestCount > 0 {
		conclusions = append(conclusions, fmt.Sprintf(
			"On %s, the p99 added wait of short replies is %s with Lengthwise, and %s without.",
			formatServerCount(scheduled.ServerCount),
			report.UnitSeconds.Format(scheduled.Short.AddedWait.P99),
			report.UnitSeconds.Format(baseline.Short.AddedWait.P99)))
	}
	if scheduled.ReportReplies.RequestCount > 0 {
		conclusions = append(conclusions, fmt.Sprintf(
			"On %s, the p99 slowdown of the longest replies is %.2f with Lengthwise, and %.2f without.",
			formatServerCount(scheduled.ServerCount), scheduled.ReportReplies.Slowdown.P99,
			baseline.ReportReplies.Slowdown.P99))
	}
	return append(conclusions, fmt.Sprintf("The idle time of %s yields %.0f tokens a second of batch work.",
		formatServerCount(scheduled.ServerCount), comparison.WithBatch.Batch.TokenRate))
}

// DescribeSizing returns the conclusion from a result of FindServerCount.
func (result *Result) DescribeSizing() string {
	return fmt.Sprintf("With %s and seed %d, this traffic needs %s.",
		result.Label, result.Seed, formatServerCount(result.ServerCount))
}

func formatServerCount(count int) string {
	if count == 1 {
		return "1 server"
	}
	return fmt.Sprintf("%d servers", count)
}

// EstimateServerCount returns the size of the pool whose slots the mean load of a replayed trace fills,
// as a start for FindServerCount.
func EstimateServerCount(options Options) int {
	rows, cost := options.Workload.Trace, options.Servers.Cost
	if len(rows) == 0 || rows[len(rows)-1].Offset <= 0 {
		return 1
	}
	var slotSeconds float64
	for _, row := range rows {
		slotSeconds += cost.Fixed.Seconds() + cost.PerInputToken.Seconds()*float64(row.InputTokenCount) +
			cost.PerOutputToken.Seconds()*float64(row.OutputTokenCount)
	}
	busySlotCount := options.Workload.LoadFactor * slotSeconds / rows[len(rows)-1].Offset.Seconds()
	slotCount := float64(cmp.Or(options.Servers.SlotCount, workload.ReferenceSlotCount))
	return max(1, int(min(maxServerCount, math.Ceil(busySlotCount/slotCount))))
}
