package simulator

import (
	"testing"

	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

func TestShortRepliesAvoidSlowServers(t *testing.T) {
	for name, editOptions := range map[string]func(*Options){
		"plain":          func(*Options) {},
		"batch slowdown": func(options *Options) { options.Servers.BatchSlowdown = 0.3 },
		"caching":        func(options *Options) { options.Servers.Cost = simserver.GetWorkloadCostModel(workload.Agents) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := buildOptions(workload.Steady, 0.05)
			options.Workload.LoadFactor, options.Servers.SlowFraction = 0.3, 0.5
			editOptions(&options)
			result := runOrFail(t, options)
			if slowCount, count := result.SlowShortCount, result.Short.CompletedCount; slowCount == 0 || 20*slowCount > count {
				t.Errorf("%d of %d short replies ran on slow servers, expected some to measure them, and at most 5%%", slowCount, count)
			}
		})
	}
}

func TestConversationsStayOnSlowServers(t *testing.T) {
	options := buildOptions(workload.Agents, 0.02)
	options.Workload.LoadFactor, options.Servers.SlowFraction = 0.2, 0.5
	if share := runOrFail(t, options).PrefixCacheHitShare; share < 0.97 {
		t.Errorf("cached share of the input is %.3f, expected at least 0.97", share)
	}
}
