package remote

import (
	"context"

	"lengthwise/internal/request"
)

// WriteObjects is that method of router.Router.
func (backend *Backend) WriteObjects(ctx context.Context, transaction *request.ObjectTransaction) error {
	_, err := backend.callReplica(ctx, transaction.GetShard(), &Call_WriteObjects{WriteObjects: transaction})
	return err
}

// QueryObjects is that method of router.Router.
func (backend *Backend) QueryObjects(ctx context.Context, query *request.ObjectQuery) (*request.ObjectPage, error) {
	digest := request.DigestCaller(query.Caller)
	_, shard, err := backend.SelectShard(ctx, digest[:])
	if err != nil {
		return nil, err
	}
	answer, err := backend.callReplica(ctx, shard, &Call_QueryObjects{QueryObjects: query})
	return answer.GetObjects(), err
}
