package router

import (
	"context"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// ForwardCommand sends the command of the process named sender once, to the leader of command.Term. That process
// repeats it, so a copy that is delayed here cannot take effect in a later term.
func (router *Router) ForwardCommand(ctx context.Context, sender string, command *executor.Command) *executor.Reply {
	shard := int(command.Shard)
	if shard >= len(router.shards) || !router.options.Node.IsCurrent(shard) {
		return &executor.Reply{Status: executor.ReplyStatus_NOT_LEADER}
	}
	ctx, cancel := deferral.WithTimeout(ctx, router.computeTimeout(command)+router.options.Executor.GetAllowance())
	defer cancel()
	name, term := router.options.Node.GetLeader(shard)
	if term != command.Term {
		return &executor.Reply{Status: executor.ReplyStatus_NOT_LEADER}
	}
	if accept := command.GetSubmit(); accept != nil {
		router.options.PredictLength(accept.Spec)
	}
	return router.sendToLeader(ctx, sender, name, command)
}

// ShardRoute is what one replica can do for a shard.
type ShardRoute struct {
	// IsCurrent is set if the replica can serve reads.
	IsCurrent bool
	IsLeader  bool
	// Term is that of the leader to which the replica can forward a command, or 0 if there is none.
	Term uint64
}

// GetShardRoute returns the state of one shard on this replica.
func (router *Router) GetShardRoute(shard int) ShardRoute {
	route := ShardRoute{IsCurrent: router.options.Node.IsCurrent(shard)}
	if name, term := router.options.Node.GetLeader(shard); router.isShardAvailable(shard) {
		route.IsLeader, route.Term = name == router.name, term
	}
	return route
}

// SubscribeRemotely is Subscribe for a client of another process. That process counts the client's load, and checks
// the claim under which the client holds the request.
func (router *Router) SubscribeRemotely(
	ctx context.Context, caller string, id request.ID,
) (request.Subscription, error) {
	subscription, _, err := router.openReader(ctx, caller, id)
	if err != nil {
		return nil, err
	}
	return subscription, nil
}

// AdoptDelivery holds a request for a call of another process that has claim. It returns false if a call on this
// replica holds or has abandoned the request. Otherwise EndDelivery must follow.
func (router *Router) AdoptDelivery(id request.ID, claim string) bool {
	return router.retries.tracker.Adopt(id, claim)
}

// GetDeliveryClaim returns the claim of the call to which AttachRetry has returned id.
func (router *Router) GetDeliveryClaim(id request.ID) string {
	claim, _ := router.retries.tracker.GetClaim(id)
	return claim
}
