package batchservice

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/batch"
	"lengthwise/internal/request"
)

// maxConcurrentDeletions lets many deletions share a commit.
const maxConcurrentDeletions = 32

// DeleteAll deletes every caller's files and ended batches that the replica has applied. Open batches go on.
func (service *Service) DeleteAll(ctx context.Context) (deletion batch.Deletion, err error) {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(maxConcurrentDeletions)
	for _, shard := range service.options.Shards {
		for _, object := range shard.ListObjects() {
			client := Client{Objects: service.options.Objects, Caller: object.Caller}
			switch {
			case object.Kind == batch.KindOpenBatch:
				deletion.OpenBatchCount++
			case object.Kind == batch.KindEndedBatch:
				deletion.BatchCount++
				removal := newUpdate(object)
				removal.Version = 0 // An ended batch never changes, so a conflict means that it is gone.
				deletions.Go(func() error { return ignoreError(client.commit(ctx, false, removal), request.ErrObjectChanged) })
			case slices.Contains(FileKinds, object.Kind):
				deletion.FileCount++
				deletions.Go(func() error { return ignoreError(client.DeleteFile(ctx, request.ID(object.Id)), ErrNotFound) })
			}
		}
	}
	return deletion, deletions.Wait()
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
