package executor

import (
	"bytes"
	"context"

	"lengthwise/internal/request"
)

// settingsShard is the shard whose log holds the cluster's settings.
const settingsShard = 0

// GetSettings returns the locally applied settings, which are nil before the first update.
func (service *Service) GetSettings() *request.Settings {
	return service.shards[settingsShard].GetSettings()
}

// UpdateSettings replaces the cluster's settings with update's result. update
// must be idempotent: it is called on the latest data until that stays unchanged.
func (service *Service) UpdateSettings(ctx context.Context, update func(data []byte) ([]byte, error)) error {
	if err := service.waitForBarrier(ctx, settingsShard); err != nil {
		return err
	}
	for {
		current := service.GetSettings()
		data, err := update(current.GetData())
		if err != nil || bytes.Equal(data, current.GetData()) {
			return err
		}
		next := &request.Settings{Version: current.GetVersion() + 1, Data: data}
		if _, err := service.runCommand(ctx, &Command{Shard: settingsShard, Operation: &Command_Settings{Settings: next}}); err != nil {
			return err
		}
	}
}
