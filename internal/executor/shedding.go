package executor

import (
	"context"
	"errors"
	"sync"
	"time"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/request"
)

// admitAndExecute runs command at leader. A new submission must first fit this replica's CPU and memory, and a forwarded
// call its CPU. A repeated submission is exempt, because only the leader's duplicate check can tell whether it is stored.
func (service *Service) admitAndExecute(ctx context.Context, leader *leader, from string, command *Command) *Reply {
	if command.GetForward() == nil && (command.GetSubmit() == nil || command.Repeated) {
		return leader.executeCommand(ctx, from, command)
	}
	if from != service.name { // A local submission has passed the gate in the client API.
		switch err := service.options.Gate.Enter(ctx, overload.Peer); {
		case err == nil:
			leaveGate := sync.OnceFunc(func() { service.options.Gate.Leave(overload.Peer) })
			defer leaveGate()
			ctx = deferral.WithObserver(ctx, func(time.Duration) { leaveGate() })
		case errors.Is(err, overload.ErrSaturated):
			return refuseUnlessStored(ctx, leader, from, command, NewLeaderSaturationRefusal())
		default:
			return &Reply{Status: ReplyStatus_NOT_LEADER}
		}
	}
	spec, pending := command.GetSubmit().GetSpec(), service.liveMemory.NewReservation()
	if !pending.TryResize(int64(len(spec.GetBody()) + len(spec.GetPresentation()))) {
		return refuseUnlessStored(ctx, leader, from, command, errLiveMemory)
	}
	defer pending.Release() // From its commit on, the shard counts it.
	return leader.executeCommand(ctx, from, command)
}

// NewLeaderSaturationRefusal returns the error of a submission for which its shard's leader lacks the CPU time.
func NewLeaderSaturationRefusal() *request.RefusedError {
	return &request.RefusedError{
		Cause: overload.RefusalCause, Reason: "the CPU of the gateway replica that would run it is saturated",
		RetryAfter: overload.DrawRetryAfter(),
	}
}

// sumLiveBytes returns the size of the live requests of the shards that this replica leads.
func (service *Service) sumLiveBytes() (byteCount int64) {
	for leader := range service.listLeaders {
		byteCount += service.shards[leader.shard].GetLiveBytes()
	}
	return byteCount
}

// limitOutputGrowth keeps accepted replies near limits.max_live_bytes. It leaves out those that are withholding output:
// they add nothing here, and their runner limits them, so the two limits never wait for each other.
// It skips the visit of every job if the budget holds and held before, and returns whether the budget is exceeded.
func (service *Service) limitOutputGrowth(wasOverBudget bool) (isOverBudget bool) {
	if isOverBudget = service.sumLiveBytes() > service.liveMemory.Limit; !isOverBudget && !wasOverBudget {
		return false
	}
	var replies []*overload.Growth
	for leader := range service.listLeaders {
		leader.visitJobs(func(job *job) {
			switch attempt := job.attempt.Load(); {
			case attempt == nil || !attempt.growth.IsLarge():
			case attempt.isStopping.Load() || job.GetWithheldTokenCount() > 0:
				attempt.growth.IsSuspended.Store(false)
			default:
				replies = append(replies, &attempt.growth)
			}
		})
	}
	overload.LimitGrowth(replies, isOverBudget)
	return isOverBudget
}

// refuseUnlessStored answers a submission with refusal, unless its key has a request.
func refuseUnlessStored(
	ctx context.Context, leader *leader, from string, command *Command, refusal *request.RefusedError,
) *Reply {
	if accept := command.GetSubmit(); len(accept.GetKeyDigest()) > 0 {
		status, err := leader.lookUpKey(ctx, accept.KeyDigest, "")
		if err != nil {
			return &Reply{Status: ReplyStatus_NOT_LEADER}
		}
		if len(status.Id) > 0 || leader.checkRoute(accept.Route, status.Claim) != nil {
			return leader.executeCommand(ctx, from, command)
		}
	}
	return newRefusalReply(refusal)
}
