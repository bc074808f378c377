package executor

import (
	"context"
	"fmt"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/executor/forwarding"
	"lengthwise/internal/request"
)

// forwardCall ends with the term, because the slots of a deposed leader's session go to others.
func (leader *leader) forwardCall(ctx context.Context, forwarded *request.ForwardedCall) (*request.ForwardedResult, error) {
	options, spec := &leader.service.options, forwarded.Spec
	pool, memory := options.GetPool(spec.Model), leader.service.liveMemory.NewReservation()
	defer memory.Release()
	switch {
	case pool == nil:
		return nil, fmt.Errorf("model %q is not configured on this replica", spec.Model)
	case options.Descriptors.IsNearlyExhausted():
		return nil, errFileLimit
	case !memory.TryResize(int64(len(spec.Body))):
		return nil, errLiveMemory
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leader.ctx, cancel)()
	call := forwarding.Call{
		ID: request.ID(forwarded.Id), Spec: spec, Session: leader.session, Engine: options.GetEnginePool(spec.Model),
		MaxWait: pool.MaxWait, MaxAttemptCount: pool.MaxAttempts, Memory: &memory,
		GetCatalog: func() *catalog.Pool { return options.Cells.FindPool(spec.Model) },
		ReportModel: func(serverURL, name string) {
			options.ReportReply(spec.Model, serverURL, name, profile.TokenLimitBound{})
		},
	}
	body, summary, err := call.Run(ctx)
	if err != nil {
		return nil, err
	}
	options.RecordForwardedCall(summary)
	return &request.ForwardedResult{Body: body, Failure: summary.Result.Failure}, nil
}
