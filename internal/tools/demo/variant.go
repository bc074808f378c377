package demo

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/workload"
)

// variant is one policy with its own cluster.
type variant struct {
	label    string
	settings config.Scheduler
	cluster  *devcluster.Cluster
	progress atomic.Pointer[bench.Progress]
	// result belongs to the latest round.
	result *checker.Result
}

func newVariants() [2]*variant {
	return [2]*variant{
		// Within the default bounds FCFS would refuse requests. These make it queue them, as a load balancer does.
		{label: "FCFS", settings: config.Scheduler{Policy: string(scheduler.PolicyFCFS), MaxWait: 24 * time.Hour, MaxSlowdown: 1000}},
		{label: "Lengthwise", settings: config.Scheduler{Policy: string(scheduler.ListPolicies()[0])}},
	}
}

func (v *variant) startCluster(ctx context.Context, options devcluster.Options) (err error) {
	options.EditConfig = func(generated *config.Config) { generated.Scheduler = v.settings }
	if options.Directory != "" {
		options.Directory = filepath.Join(options.Directory, v.settings.Policy)
	}
	v.cluster, err = devcluster.Start(ctx, options)
	return err
}

// getCrashTarget returns the last replica, because the first serves the dashboard.
func (v *variant) getCrashTarget() *devcluster.Gateway {
	return v.cluster.Gateways[len(v.cluster.Gateways)-1]
}

// sendLoad returns once every request has ended, and sets v.result.
func (v *variant) sendLoad(ctx context.Context, arrivals workload.Options, startTime time.Time) error {
	recorded, err := bench.Run(ctx, bench.Options{
		Workload: arrivals, URLs: v.cluster.GetURLs(), Label: v.label, StartTime: startTime, AllowLateStart: true,
		ProgressInterval: progressInterval, OnProgress: func(progress bench.Progress) { v.progress.Store(&progress) },
	})
	v.progress.Store(nil)
	if err != nil {
		return err
	}
	attempts, err := v.cluster.ReadAttempts()
	if err != nil {
		return err
	}
	v.result = checker.Check(recorded, attempts, checker.Options{
		MaxWait: v.settings.MaxWait, MaxSlowdown: v.settings.MaxSlowdown, SlotCount: v.cluster.Config.Pools[0].Slots, FaultsInjected: true,
	})
	return nil
}

func (v *variant) checkResult() error {
	if err := v.result.Err(); err != nil {
		return fmt.Errorf("%s: %w\n%s", v.label, err, v.result)
	}
	return nil
}
