package gateway

import (
	"cmp"
	"context"
	"errors"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/cellservice"
)

var errServerReplaced = errors.New("another process answers at the address")

func (replica *replica) newCellService() *cellservice.Service {
	return cellservice.New(cellservice.Options{
		Name:                replica.addresses.Name,
		Transport:           replica.transport,
		ShardCount:          replica.config.ShardCount,
		GetLeader:           replica.node.GetLeader,
		CheckServer:         replica.checkServer,
		IsReachable:         replica.isServerReachable,
		IsReceivingFrom:     replica.runners.IsReceivingFrom,
		PingHost:            replica.pingHost,
		WarmConnection:      replica.runners.Warm,
		HasDetachedAttempts: replica.runners.HasDetachedAttempts,
		ReportOutage:        func(model, url string, epoch uint64) { replica.catalog.ReportOutage(model, url, epoch) },
		ReportMismatch:      func(model, url string) { replica.catalog.ReportMismatch(model, url) },
		MapZones:            replica.MapZones,
		LoadViewDelay:       replica.config.Scheduler.LoadViewDelay,
		Logger:              replica.options.Logger,
	})
}

// checkServer leaves at least half of ctx's time to the health check.
func (replica *replica) checkServer(ctx context.Context, model string, check cell.Check) cell.CheckResult {
	enginePool := replica.pools.findPool(model).enginePool
	if check.GenerationTokenCount > 0 {
		return checkGeneration(ctx, enginePool, check)
	}
	checker, source := enginePool.GetChecker(), health.LoadSource(check.LoadSource)
	result := cell.CheckResult{Server: check.Server}
	loadContext, cancel := timing.WithScheduledTimeout(ctx, cmp.Or(check.Timeout, cell.CheckTimeout)/2)
	defer cancel()
	result.IsIdle = check.NeedsIdleness && checker.IsIdle(loadContext, check.Server)
	// A batch of inputs need not fit into a KV cache at once.
	if check.NeedsLoad && !replica.pools.findPool(model).config.Load().GetEndpoint().IsForwarded() {
		if load := checker.FetchLoad(loadContext, check.Server, source); load.Source != "" {
			source = load.Source
			result.TokenCapacity, result.UsedTokenCount, result.LoadSource = load.TokenCapacity, load.UsedTokenCount, string(source)
		}
	}
	err := checker.CheckHealth(ctx, check.Server, source)
	if err == nil && check.NeedsIdentity {
		err = replica.checkIdentity(ctx, model, check.Server)
	}
	switch {
	case err == nil:
		return result
	case errors.Is(ctx.Err(), context.Canceled): // The cell has stopped, which says nothing about the server.
		result.Status = capacity.CheckUnanswered
	case errors.Is(err, health.ErrUnreachable):
		result.Status = capacity.CheckUnreachable
	case errors.Is(err, health.ErrUnanswered):
		result.Status = capacity.CheckUnanswered
	default:
		result.Status = capacity.CheckFailed
	}
	result.Cause = err.Error()
	return result
}

// checkIdentity fails if another process than the described one answers at url.
func (replica *replica) checkIdentity(ctx context.Context, model, url string) error {
	server := replica.findServer(model, url)
	identity, err := replica.pools.findPool(model).prober.Identify(ctx, url)
	if err != nil || server == nil || server.Process.Identity.Matches(identity) {
		return nil // A busy engine may answer late, and each connection verifies its server too.
	}
	replica.catalog.ReportOutage(model, url, server.Epoch)
	return errServerReplaced
}

func checkGeneration(ctx context.Context, enginePool *engine.Pool, check cell.Check) cell.CheckResult {
	result := cell.CheckResult{Server: check.Server, IsGeneration: true}
	err := enginePool.CheckGeneration(ctx, check.Server, check.GenerationTokenCount, cmp.Or(check.Timeout, cell.CheckTimeout))
	if errors.Is(err, engine.ErrGenerationUnanswered) {
		result.Status, result.Cause = capacity.CheckUnanswered, err.Error()
	} else if err != nil {
		result.Status, result.Cause = capacity.CheckFailed, err.Error()
	}
	return result
}

func (replica *replica) isServerReachable(ctx context.Context, model, serverURL string) bool {
	return replica.pools.findPool(model).enginePool.GetChecker().IsAccessible(ctx, serverURL)
}

func (replica *replica) pingHost(ctx context.Context, serverURL string) bool {
	return health.PingHost(ctx, replica.options.Dial, serverURL)
}
