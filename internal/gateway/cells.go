package gateway

import "lengthwise/internal/scheduling/cellservice"

func (replica *replica) newCellService() *cellservice.Service {
	return cellservice.New(cellservice.Options{
		Name:          replica.addresses.Name,
		Transport:     replica.transport,
		ShardCount:    replica.config.ShardCount,
		GetLeader:     replica.node.GetLeader,
		CheckHealth:   replica.pools.checkHealth,
		LoadViewDelay: replica.config.Scheduler.LoadViewDelay,
		Logger:        replica.options.Logger,
	})
}
