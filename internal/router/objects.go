package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// NewObjectID returns the ID for a new object of caller.
func (submitter Submitter) NewObjectID(ctx context.Context, caller string) (request.ID, error) {
	digest := request.DigestCaller(caller)
	partition, shard, err := submitter.destination.SelectShard(ctx, digest[:])
	return request.NewPartitionID(partition, shard, time.Now()), err
}

// WriteObjects returns nil once a majority has stored a valid transaction and its contents. It may be repeated.
func (router *Router) WriteObjects(ctx context.Context, transaction *request.ObjectTransaction) error {
	if err := router.checkShard(request.ID(transaction.Writes[0].Id)); err != nil {
		return err
	}
	byteCount := 0
	for _, write := range transaction.Writes {
		byteCount += len(write.Content)
	}
	if transaction.IsUpload {
		if err := router.checkObjectStorage(int64(byteCount)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, computeUploadTimeout(byteCount))
	defer cancel()
	shard := transaction.GetShard()
	err := router.options.Bodies.CommitObjects(ctx, transaction, func(logged *request.ObjectTransaction) error {
		operation := &executor.Command_WriteObjects{WriteObjects: logged}
		_, err := router.RunCommand(ctx, &executor.Command{Shard: uint32(shard), Operation: operation})
		return err
	})
	if err != nil {
		return request.WrapUnavailable(err)
	}
	for _, write := range transaction.Writes {
		if router.shards[shard].FindObject(request.ID(write.Id)).GetVersion() != write.Version {
			return request.ErrObjectChanged
		}
	}
	return nil
}

func (router *Router) checkObjectStorage(addedByteCount int64) error {
	switch limit := router.options.MaxObjectBytes; {
	case router.options.Executor.IsStorageFull():
		return fmt.Errorf("%w: a gateway disk is nearly full", request.ErrStorageFull)
	case router.options.Store.SumObjectBytes()+addedByteCount > limit:
		return fmt.Errorf("%w: limits.max_stored_file_bytes is %d", request.ErrStorageFull, limit)
	default:
		return nil
	}
}

// QueryObjects is a linearizable read, unless the query allows a stale one.
func (router *Router) QueryObjects(ctx context.Context, query *request.ObjectQuery) (*request.ObjectPage, error) {
	shard := request.DigestCaller(query.Caller).Shard(len(router.shards))
	if len(query.Id) > 0 {
		if err := router.checkOwnership(request.ID(query.Id)); err != nil {
			return nil, err
		}
	}
	if !router.options.Node.IsCurrent(shard) {
		return nil, executor.ErrNotCurrent
	}
	if !query.AllowsStale {
		if err := router.options.Executor.WaitForBarrier(ctx, shard); err != nil {
			return nil, err
		}
	}
	page := &request.ObjectPage{}
	if len(query.Id) == 0 {
		for _, object := range query.SelectPage(router.shards[shard].ListObjects()) {
			page.Objects = append(page.Objects, object.WithoutChunks())
		}
		return page, nil
	}
	object := findObject(router.shards[shard], query)
	if object == nil || object.Caller != query.Caller {
		return page, nil
	}
	content, err := router.options.Bodies.LoadContent(ctx, object, query.ContentOffset, uint64(query.ContentByteCount))
	if err != nil && (!errors.Is(err, request.ErrLost) || errors.Is(err, request.ErrUnavailable)) {
		return nil, fmt.Errorf("%w: %s", request.ErrUnavailable, err.Error()) // Only a definite loss is ErrLost.
	}
	return &request.ObjectPage{Objects: []*request.Object{object.WithoutChunks()}, Content: content}, err
}

func findObject(shard *store.Shard, query *request.ObjectQuery) *request.Object {
	if len(query.KeyDigest) == 0 {
		return shard.FindObject(request.ID(query.Id))
	}
	for _, object := range shard.ListObjects() {
		if bytes.Equal(object.KeyDigest, query.KeyDigest) {
			return object
		}
	}
	return nil
}
