package router

import (
	"bytes"
	"context"

	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// settingsShard is the shard whose log holds the cluster's settings.
const settingsShard = 0

// GetSettings returns the locally applied settings, which are nil before the first update.
func (router *Router) GetSettings() *request.Settings {
	return router.shards[settingsShard].GetSettings()
}

// UpdateSettings replaces the cluster's settings with update's result. update
// must be idempotent: it is called on the latest data until that stays unchanged.
func (router *Router) UpdateSettings(ctx context.Context, update func(data []byte) ([]byte, error)) error {
	if err := router.options.Executor.WaitForBarrier(ctx, settingsShard); err != nil {
		return err
	}
	for {
		current := router.GetSettings()
		data, err := update(current.GetData())
		if err != nil || bytes.Equal(data, current.GetData()) {
			return err
		}
		next := &request.Settings{Version: current.GetVersion() + 1, Data: data}
		command := &executor.Command{Shard: settingsShard, Operation: &executor.Command_Settings{Settings: next}}
		if _, err := router.RunCommand(ctx, command); err != nil {
			return err
		}
	}
}
