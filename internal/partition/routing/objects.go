package routing

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/partition"
	"lengthwise/internal/request"
)

var errNoObjectPartition = fmt.Errorf("no reachable partition takes new files: %w", request.ErrUnavailable)

func hasPartitions(current *snapshot) bool { return len(current.Partitions) > 0 }

// NewObjectID returns an ID in the local partition, or else in the first one that takes new objects.
func (backend *Backend) NewObjectID(ctx context.Context, caller string) (request.ID, error) {
	current := backend.waitForSnapshot(ctx, hasPartitions)
	local, hasNumber := backend.options.GetLocalNumber()
	var selected Partition
	for _, status := range current.Partitions {
		isOpen := status.IsReachable && status.State == partition.Active && !current.layout.IsLeaving(status.Number)
		if isOpen && (selected == nil || hasNumber && status.Number == local) {
			selected = backend.getPartition(status.Number)
		}
	}
	if selected == nil {
		return request.ID{}, errNoObjectPartition
	}
	return selected.NewObjectID(ctx, caller)
}

// WriteObjects is that method of router.Router.
func (backend *Backend) WriteObjects(ctx context.Context, transaction *request.ObjectTransaction) error {
	owner, err := backend.findOwner(ctx, request.ID(transaction.Writes[0].Id))
	if err != nil {
		return err
	}
	return owner.WriteObjects(ctx, transaction)
}

// QueryObjects is that method of router.Router. A listing fails unless every partition answers.
func (backend *Backend) QueryObjects(ctx context.Context, query *request.ObjectQuery) (*request.ObjectPage, error) {
	if len(query.Id) > 0 {
		owner, err := backend.findOwner(ctx, request.ID(query.Id))
		if errors.Is(err, request.ErrNotFound) || errors.Is(err, request.ErrExpired) {
			return &request.ObjectPage{}, nil
		} else if err != nil {
			return nil, err
		}
		return owner.QueryObjects(ctx, query)
	}
	current := backend.waitForSnapshot(ctx, hasPartitions)
	if !hasPartitions(current) {
		return nil, errNoObjectPartition
	}
	var queries errgroup.Group
	pages := make([]*request.ObjectPage, len(current.Partitions))
	for index, status := range current.Partitions {
		if !status.HasLeft() {
			queries.Go(func() (err error) {
				pages[index], err = backend.getPartition(status.Number).QueryObjects(ctx, query)
				return err
			})
		}
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	var objects []*request.Object
	for _, page := range pages {
		objects = append(objects, page.GetObjects()...)
	}
	return &request.ObjectPage{Objects: query.SelectPage(objects)}, nil
}
