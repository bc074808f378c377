package router

import (
	"context"

	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// GetClientAddresses returns the listen address that each replica has committed. The caller must not change the map.
func (router *Router) GetClientAddresses() map[string]string {
	return router.shards[settingsShard].GetClientAddresses()
}

// CommitClientAddress stores this replica's listen address, unless the local log has it already.
func (router *Router) CommitClientAddress(ctx context.Context, address string) error {
	if router.GetClientAddresses()[router.name] == address || !router.isShardAvailable(settingsShard) {
		return nil
	}
	operation := &executor.Command_ClientAddress{ClientAddress: &request.ClientAddress{Replica: router.name, Address: address}}
	_, err := router.RunCommand(ctx, &executor.Command{Shard: settingsShard, Operation: operation})
	return err
}
