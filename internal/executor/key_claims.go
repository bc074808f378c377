package executor

import (
	"context"
	"math/rand/v2"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/request"
)

// A claim is kept longer than a key by a margin in this range, and is renewed several times per margin while its
// request is live. So it outlasts the key, whose retention counts from the end of the request.
const (
	minClaimMargin    = 30 * time.Second
	maxClaimMargin    = time.Hour
	renewalsPerMargin = 6
)

// Partitions connects the executor of one partition to the others.
type Partitions interface {
	// GetNumber returns the number of the executor's partition. It returns false until that has one.
	GetNumber() (uint8, bool)
	// GetKeyLayout returns the newest layout that the process knows.
	GetKeyLayout() request.KeyLayout
	// ClaimKey commits record in another partition.
	ClaimKey(ctx context.Context, home uint8, record *request.ClaimKey) error
}

// JoinPartitions makes the executor claim keys in partitions, and seal its shards with their layout.
// It is called once, before the first command.
func (service *Service) JoinPartitions(partitions Partitions) {
	service.partitions = partitions
	service.workers.Go(func() { timing.RunPeriodically(service.ctx, monitorInterval, service.sealShards) })
	interval := service.options.computeClaimMargin() / renewalsPerMargin
	service.workers.Go(func() {
		timing.RunPeriodically(service.ctx, interval/renewalsPerMargin, func() { service.renewClaims(interval) })
	})
}

func (options *Options) computeClaimMargin() time.Duration {
	return min(max(options.KeyRetention, minClaimMargin), maxClaimMargin)
}

// sealShards seals the shards that no router reaches, and tells all of them which members have settled.
func (service *Service) sealShards() {
	layout := service.partitions.GetKeyLayout()
	for leader := range service.listLeaders {
		applied := leader.state.GetKeyLayout()
		if applied.Merge(layout) != applied && !leader.isSealing.Swap(true) {
			leader.proposer.addRecords([]*request.Record{newSealRecord(layout)}, "", deferred, func() { leader.isSealing.Store(false) })
		}
	}
}

func newSealRecord(layout request.KeyLayout) *request.Record {
	return &request.Record{Operation: &request.Record_SealKeys{SealKeys: &request.SealKeys{Layout: []byte(layout)}}}
}

// renewClaims renews the claims of the live requests that are older than minAge, in each home that may have one.
// It gives up a home at its first failure. The next call repeats that.
func (service *Service) renewClaims(minAge time.Duration) {
	layout, hasFailed := service.partitions.GetKeyLayout(), map[uint8]bool{}
	for leader := range service.listLeaders {
		for _, view := range leader.state.ListLive() {
			if len(view.KeyDigest) == 0 || leader.proposer.measureSince(view.AcceptClock) < minAge {
				continue
			}
			own := request.ID(view.Id).Partition()
			for _, home := range layout.PlanKey(request.KeyDigest(view.KeyDigest)).ListHomes() {
				if home != own && !hasFailed[home] {
					record := &request.ClaimKey{KeyDigest: view.KeyDigest, Claim: &request.KeyClaim{Partition: uint32(own)}}
					hasFailed[home] = service.partitions.ClaimKey(service.ctx, home, record) != nil
				}
			}
		}
	}
}

// startClaim begins to commit the claim that accept needs, if any, and returns a function that waits for the result.
// The caller holds the key's lock until accept is applied or given up.
func (leader *leader) startClaim(accept *request.Accept) (wait func() error) {
	own, route := request.ID(accept.Id).Partition(), accept.Route
	if route == nil || route.Home == uint32(own) {
		return func() error { return nil }
	}
	partitions, result := leader.service.partitions, make(chan error, 1)
	claim := &request.KeyClaim{
		Partition: uint32(own), Nonce: rand.Uint64() | 1, MemberCount: uint32(request.KeyLayout(route.Layout).CountMembers()),
	}
	record := &request.ClaimKey{KeyDigest: accept.KeyDigest, Claim: claim, Route: route}
	leader.service.workers.Go(func() { result <- partitions.ClaimKey(leader.ctx, uint8(route.Home), record) })
	return func() error {
		if <-result != nil { // The router's next lookup finds the cause.
			return leader.rejectRoute()
		}
		return nil
	}
}

func (leader *leader) rejectRoute() error {
	return &request.OutdatedRouteError{Layout: leader.state.GetKeyLayout()}
}

// checkAccepted returns an error if a seal has overtaken accept, which has been applied.
func (leader *leader) checkAccepted(accept *request.Accept) error {
	if leader.state.GetKeyLayout().Admits(accept) {
		return nil
	}
	if exists, err := leader.state.HasRequest(request.ID(accept.Id)); exists || err != nil {
		return nil
	}
	return leader.rejectRoute()
}

// claimKey commits a new claim in the key's home, or renews one if command has no route.
func (leader *leader) claimKey(ctx context.Context, sender string, command *request.ClaimKey) error {
	lock, err := leader.lockKey(ctx, &request.Accept{KeyDigest: command.KeyDigest})
	if err != nil {
		return err
	}
	record, err := leader.buildClaimRecord(command)
	if record == nil {
		lock.release()
		return err
	}
	// The lock outlasts ctx, so that no other command misses the pending claim.
	applied, digest := make(chan struct{}), request.KeyDigest(record.KeyDigest)
	records := []*request.Record{{Operation: &request.Record_ClaimKey{ClaimKey: record}}}
	leader.proposer.addRecords(records, sender, urgent, func() { close(applied) })
	if err := leader.waitFor(ctx, applied); err != nil {
		leader.service.workers.Go(func() {
			_ = leader.waitFor(leader.ctx, applied)
			lock.release()
		})
		return err
	}
	defer lock.release()
	stored, err := leader.state.FindKey(digest)
	if err == nil && stored.GetClaim().GetNonce() != record.Claim.Nonce {
		return leader.rejectRoute()
	}
	return err
}

// buildClaimRecord returns nil if there is nothing to commit. The caller holds the key's lock.
func (leader *leader) buildClaimRecord(command *request.ClaimKey) (*request.ClaimKey, error) {
	options, record := &leader.service.options, command.CloneVT()
	record.Retention = (options.KeyRetention + options.computeClaimMargin()).Microseconds()
	record.KeyLookupIndex = leader.state.GetAppliedIndex()
	stored, err := leader.state.FindKey(request.KeyDigest(record.KeyDigest))
	switch claim := stored.GetClaim(); {
	case err != nil:
		return nil, err
	case record.Route == nil:
		if claim == nil || claim.Partition != record.Claim.GetPartition() {
			return nil, nil
		}
		age := record.Retention - leader.state.GetRemainingRetention(stored)
		if age < (options.computeClaimMargin() / renewalsPerMargin).Microseconds() {
			return nil, nil
		}
		record.Claim = claim
	case claim != nil && claim.Nonce == record.Claim.GetNonce(): // The command is a repetition.
		return nil, nil
	case record.Claim == nil || stored != nil && !record.Route.MayReplace(claim):
		return nil, leader.rejectRoute()
	}
	return record, nil
}
