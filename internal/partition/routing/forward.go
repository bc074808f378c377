package routing

import (
	"context"
	"errors"

	"lengthwise/internal/request"
)

// Forward implements api.Backend. Such a call has no effect, so it also leaves a partition that has not answered.
func (backend *Backend) Forward(ctx context.Context, call *request.ForwardedCall) (*request.ForwardedResult, error) {
	placement, preferred := backend.newPlacement(ctx, call.Spec), backend.getPreferredPartition()
	for {
		target, err := placement.selectTarget(backend.layouts.getSnapshot(""), preferred)
		if err != nil {
			return nil, err
		}
		placed := &request.ForwardedCall{Id: call.Id, Spec: placement.getSpec(), HasLargeResult: call.HasLargeResult}
		result, err := backend.getPartition(target).Forward(ctx, placed)
		if ctx.Err() != nil || !hasStoredNothing(err) && !errors.Is(err, request.ErrUnavailable) {
			return result, err
		}
		placement.exclude(target, err)
	}
}
