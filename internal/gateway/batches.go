package gateway

import (
	"context"

	"lengthwise/internal/api"
	"lengthwise/internal/batch"
	"lengthwise/internal/batch/batchservice"
)

// startBatches follows startClientAPI, which parses the lines.
func (replica *replica) startBatches() error {
	options := batchservice.Options{
		IsLeader: replica.executor.IsLeader, Objects: replica.router, Requests: api.Selector(replica.selectStorage),
		Translator: replica.clientAPI, IsSaturated: replica.options.Gate.IsSaturated, Retention: replica.config.Retention.Files,
		Logger: replica.options.Logger,
	}
	for _, shard := range replica.store.GetShards() {
		options.Shards = append(options.Shards, shard)
	}
	replica.batches = batchservice.New(options)
	replica.startWorker(replica.batches.Run)
	return nil
}

// DescribeBatches implements admin.Replica.
func (replica *replica) DescribeBatches() batch.Overview {
	return batch.NewOverview(replica.batches.ListProgress(), replica.store.SumObjectBytes())
}

// DeleteFiles implements admin.Replica.
func (replica *replica) DeleteFiles(ctx context.Context) (batch.Deletion, error) {
	return replica.batches.DeleteAll(ctx)
}
