package gateway

import (
	"context"
	"errors"
	"time"

	"lengthwise/internal/engine"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/cellservice"
)

func (replica *replica) newCellService() *cellservice.Service {
	return cellservice.New(cellservice.Options{
		Name:                replica.addresses.Name,
		Transport:           replica.transport,
		ShardCount:          replica.config.ShardCount,
		GetLeader:           replica.node.GetLeader,
		CheckServer:         replica.checkServer,
		IsReachable:         replica.isServerReachable,
		PingHost:            replica.pingHost,
		WarmConnection:      replica.runners.Warm,
		HasDetachedAttempts: replica.runners.HasDetachedAttempts,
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
	result := cell.CheckResult{Server: check.Server, CannotContinue: !enginePool.CanContinueOn(check.Server)}
	deadline, _ := ctx.Deadline()
	loadContext, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	if check.NeedsContextLength {
		result.ContextLength, result.HasListingFailed = checker.FetchContextLength(loadContext, check.Server)
	}
	result.IsIdle = check.NeedsIdleness && checker.IsIdle(loadContext, check.Server)
	if check.NeedsLoad {
		if load := checker.FetchLoad(loadContext, check.Server, source); load.Source != "" {
			source = load.Source
			result.TokenCapacity, result.UsedTokenCount, result.LoadSource = load.TokenCapacity, load.UsedTokenCount, string(source)
		}
	}
	err := checker.CheckHealth(ctx, check.Server, source)
	switch {
	case err == nil:
		return result
	case errors.Is(ctx.Err(), context.Canceled): // The cell has stopped, which says nothing about the server.
		result.Status = capacity.CheckUnanswered
	case errors.Is(err, health.ErrUnreachable):
		result.Status = capacity.CheckUnreachable
		enginePool.ReportServerDown(check.Server)
	case errors.Is(err, health.ErrUnanswered):
		result.Status = capacity.CheckUnanswered
	default:
		result.Status = capacity.CheckFailed
		enginePool.ReportServerDown(check.Server)
	}
	result.Cause = err.Error()
	return result
}

func checkGeneration(ctx context.Context, enginePool *engine.Pool, check cell.Check) cell.CheckResult {
	result := cell.CheckResult{Server: check.Server, IsGeneration: true}
	if err := enginePool.CheckGeneration(ctx, check.Server, check.GenerationTokenCount); errors.Is(err, engine.ErrGenerationUnanswered) {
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
