//go:build faults && linux

package faults

import (
	"context"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/tools/devcluster"
)

const (
	intermittentPauseDuration = 400 * time.Millisecond
	intermittentRunDuration   = 100 * time.Millisecond
	// leadershipLossTimeout bounds the time for which an intermittently paused replica still leads a shard.
	leadershipLossTimeout = 5 * time.Second
)

// pauseIntermittently is a gray failure: the target answers every peer, late. It must lose its shards and not regain any.
func (h *harness) pauseIntermittently(targets gatewaySet) repairFunc {
	ctx, cancel := context.WithCancel(h.t.Context())
	var pauser sync.WaitGroup
	pauser.Go(func() {
		for ctx.Err() == nil {
			resume := pauseProcesses(targets)
			timing.Sleep(ctx, intermittentPauseDuration)
			resume()
			timing.Sleep(ctx, intermittentRunDuration)
		}
	})
	startTime, target := time.Now(), targets[0]
	// A shard without a known leader has not moved yet.
	for h.hasShardLedBy(target, target.Name, "") && time.Since(startTime) <= leadershipLossTimeout {
		time.Sleep(10 * pollInterval)
	}
	if elapsed := time.Since(startTime).Round(time.Millisecond); elapsed > leadershipLossTimeout {
		h.t.Errorf("%s leads a shard after %s of intermittent pauses, expected none after %s", target.Name, elapsed, leadershipLossTimeout)
	} else {
		h.logEvent("%s leads no shard after %s", target.Name, elapsed)
	}
	return func() {
		if h.hasShardLedBy(target, target.Name) {
			h.t.Errorf("%s leads a shard at the end of its intermittent pauses, expected none", target.Name)
		}
		cancel()
		pauser.Wait()
	}
}

// hasShardLedBy asks a replica other than paused whether any shard's leader has one of the names.
func (h *harness) hasShardLedBy(paused *devcluster.Gateway, names ...string) bool {
	shards := h.getStatus(h.selectOthers(gatewaySet{paused})[0]).Shards
	return slices.ContainsFunc(shards, func(shard devcluster.ShardStatus) bool { return slices.Contains(names, shard.Leader) })
}
