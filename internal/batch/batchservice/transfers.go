package batchservice

import (
	"context"

	"golang.org/x/sync/semaphore"

	"lengthwise/internal/request"
)

// maxTransferCount bounds the parts of files that a process has in flight in each direction. They share the peers' bulk
// lanes with large prompts, which would otherwise wait behind one part for each client.
const maxTransferCount = 2

type limitedObjects struct {
	Objects
	writes, reads *semaphore.Weighted
}

// LimitTransfers makes the calls of objects that carry content take turns.
func LimitTransfers(objects Objects) Objects {
	return limitedObjects{objects, semaphore.NewWeighted(maxTransferCount), semaphore.NewWeighted(maxTransferCount)}
}

func (objects limitedObjects) WriteObjects(ctx context.Context, transaction *request.ObjectTransaction) error {
	if len(transaction.Writes[0].Content) > 0 {
		if err := objects.writes.Acquire(ctx, 1); err != nil {
			return err
		}
		defer objects.writes.Release(1)
	}
	return objects.Objects.WriteObjects(ctx, transaction)
}

func (objects limitedObjects) QueryObjects(ctx context.Context, query *request.ObjectQuery) (*request.ObjectPage, error) {
	if query.ContentByteCount > 0 {
		if err := objects.reads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer objects.reads.Release(1)
	}
	return objects.Objects.QueryObjects(ctx, query)
}
