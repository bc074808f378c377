package routing

import (
	"lengthwise/internal/api/directory"
	"lengthwise/internal/partition/selection"
	"lengthwise/internal/request"
)

// DescribePartitions adds to view what a proxy needs to choose the home of a key. listLeaders returns the indexes in
// view.Members of the leaders of a partition's shards.
func (backend *Backend) DescribePartitions(view *directory.Directory, listLeaders func(number uint8) []int) {
	current := backend.layouts.getSnapshot("")
	view.KeyLayout, view.Pools = []byte(current.layout), map[string]directory.Pool{}
	view.Partitions = make([]directory.Partition, len(current.Partitions))
	var leaderLists [][]int
	for number, status := range current.Partitions {
		if !status.IsReachable || current.layout.IsLeaving(status.Number) {
			continue
		}
		if leaders := listLeaders(status.Number); len(leaders) > 0 {
			view.Partitions[number].Leaders, leaderLists = leaders, append(leaderLists, leaders)
		}
		for model := range status.Summary.Pools {
			if _, isDescribed := view.Pools[model]; !isDescribed {
				view.Pools[model] = current.describePool(model)
			}
		}
	}
	for shard := range view.Leaders {
		if len(leaderLists) > 0 && shard < len(leaderLists[shard%len(leaderLists)]) {
			view.Leaders[shard] = leaderLists[shard%len(leaderLists)][shard]
		}
	}
}

func (current *snapshot) describePool(model string) directory.Pool {
	candidates := current.listCandidates(&request.Spec{Model: model, MaxTokenCount: 1}, nil)
	pool := directory.Pool{
		SlotCounts: make([]int, len(current.Partitions)),
		HasCache:   selection.IsCacheValuable(candidates, selection.LongPromptTokenCount/2),
	}
	for _, candidate := range candidates {
		pool.SlotCounts[candidate.Number] = candidate.SlotCount
	}
	return pool
}
