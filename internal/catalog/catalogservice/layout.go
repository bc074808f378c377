package catalogservice

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/catalog/controller"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/partition"
)

// reportTimeout bounds the delay that a slow host of a cell causes.
const reportTimeout = 500 * time.Millisecond

// AdvanceLayout does nothing unless this replica runs the controller. It fills input.Settings and input.Pools.
func (service *Service) AdvanceLayout(ctx context.Context, input partition.Input) {
	running := service.getController()
	if running == nil {
		return
	}
	layout := service.GetCatalog().GetLayout()
	if layout == nil {
		overrides, _ := settings.DecodeOverrides(service.options.Store.GetShards()[Shard].GetSettings().GetData())
		input.Settings = overrides.ListSchedulerValues()
	}
	var cells []controller.CellReport
	if self, _ := layout.FindMember(input.Self.ClusterID); layout.IsReleasing(self.Number) {
		cells = service.gatherCellReports(ctx)
	}
	_ = running.AdvanceLayout(ctx, input, cells) // The next call, or the next controller, repeats the step.
}

// ChangeLayout is ChangeServers for the layout. It first merges the layouts of summaries.
func (service *Service) ChangeLayout(ctx context.Context, summaries []*partition.Summary, change partition.Change) error {
	_, err := service.repeatCommand(ctx, command{LayoutChange: &change, Summaries: summaries})
	return err
}

// gatherCellReports omits the cells of a replica that does not answer.
func (service *Service) gatherCellReports(ctx context.Context) []controller.CellReport {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var hosts []string
	for shard := range service.options.Store.GetShards() {
		if leader, _ := service.options.GetLeader(shard); leader != "" && !slices.Contains(hosts, leader) {
			hosts = append(hosts, leader)
		}
	}
	reports := make([][]controller.CellReport, len(hosts))
	var calls sync.WaitGroup
	for index, host := range hosts {
		calls.Go(func() {
			if payload, err := service.options.Transport.Call(ctx, host, transport.KindCellReport, nil); err == nil {
				_ = json.Unmarshal(payload, &reports[index]) // A missing report only delays a release.
			}
		})
	}
	calls.Wait()
	return slices.Concat(reports...)
}

func (service *Service) handleCellReport(context.Context, string, []byte) ([]byte, error) {
	return json.Marshal(service.options.ReportCells())
}

// AddLoad adds the unfinished requests of the locally applied log to the pools, which are keyed by model.
func (service *Service) AddLoad(pools map[string]*partition.PoolSummary) {
	usedCounts := map[controller.ServerKey]int{}
	service.options.Store.VisitLoad(func(group store.LoadGroup, count store.LoadCount) {
		if group.Server != "" {
			usedCounts[controller.ServerKey{Model: group.Model, URL: group.Server}] += count.SlotCount
		} else if pool := pools[group.Model]; pool != nil {
			pool.WaitingCount += count.RequestCount
		}
	})
	current := service.GetCatalog()
	for server, usedCount := range usedCounts {
		pool := pools[server.Model]
		if pool == nil {
			continue
		}
		pool.UsedSlotCount += usedCount
		if entry := current.FindPool(server.Model).FindServer(server.URL); entry != nil && !service.isRemoved(server.Model) {
			usedCount -= entry.CountSlots()
		}
		if usedCount > 0 {
			if pool.SurplusSlotCounts == nil {
				pool.SurplusSlotCounts = map[string]int{}
			}
			pool.SurplusSlotCounts[server.URL] = usedCount
		}
	}
}

// isRemoved reports whether a pool has left this replica's configuration.
func (service *Service) isRemoved(model string) bool {
	pools := service.pools.Load()
	return pools != nil &&
		slices.ContainsFunc(*pools, func(pool controller.Pool) bool { return pool.IsRemoved && pool.Config.Model == model })
}
