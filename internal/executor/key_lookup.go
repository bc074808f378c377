package executor

import (
	"context"

	"lengthwise/internal/request"
)

// KeyState is a leader's answer about one key. The values are part of the peer format.
type KeyState byte

// A transport.KindFindKeys call returns one of these for each key.
const (
	KeyUndecided KeyState = iota
	KeyUnused
	KeyUsed
)

// handleFindKeys appends a replication.TermReport, with which the caller must confirm each KeyUnused.
func (service *Service) handleFindKeys(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	const digestSize = len(request.KeyDigest{})
	states := make([]byte, len(payload)/digestSize)
	absentIndexes := map[*leader][]int{}
	expired, expire := context.WithCancel(ctx)
	expire()
	for index := range states {
		digest := request.KeyDigest(payload[index*digestSize:])
		leader := service.getLeader(digest.Shard(len(service.shards)))
		if leader == nil {
			continue
		}
		// The batch does not wait for a pending submission. That key stays undecided.
		lock, err := leader.lockKey(expired, &request.Accept{KeyDigest: digest[:]})
		if err != nil {
			continue
		}
		record, err := leader.state.FindKey(digest)
		if lock.release(); len(record.GetId()) > 0 {
			states[index] = byte(KeyUsed)
		} else if record == nil && err == nil && service.isSoleHome(leader.state.GetKeyLayout(), digest) {
			absentIndexes[leader] = append(absentIndexes[leader], index)
		}
	}
	terms, err := service.options.Node.ReportTerms(ctx)
	for leader, indexes := range absentIndexes {
		// The end of a term releases the keys of submissions that a successor may still commit.
		if terms.GetTerm(leader.shard) == leader.term && leader.ctx.Err() == nil {
			for _, index := range indexes {
				states[index] = byte(KeyUnused)
			}
		}
	}
	return terms.AppendTo(states), err
}

// isSoleHome reports whether a key is unused if this partition has nothing under it.
func (service *Service) isSoleHome(layout request.KeyLayout, digest request.KeyDigest) bool {
	number, hasNumber := service.partitions.GetNumber()
	return hasNumber && layout.IsSoleHome(number, digest)
}

// findKey returns the ID of the key's request, or nil if no partition has one. If that depends on another partition,
// it returns a request.OutdatedRouteError.
func (leader *leader) findKey(ctx context.Context, digest []byte) ([]byte, error) {
	status, err := leader.lookUpKey(ctx, digest, "")
	if err != nil || len(status.Id) > 0 {
		return status.GetId(), err
	}
	if status.Claim != nil || !leader.service.isSoleHome(request.KeyLayout(status.Layout), request.KeyDigest(digest)) {
		return nil, leader.rejectRoute()
	}
	return nil, nil
}

// lookUpKey seals the shard with layout, waits for a pending submission of the key, and returns the key's status.
// Afterwards the shard stores the key only for a router whose layout covers the given one.
func (leader *leader) lookUpKey(ctx context.Context, digest []byte, layout request.KeyLayout) (*request.KeyStatus, error) {
	if !leader.state.GetKeyLayout().Covers(layout) {
		if err := leader.commit(ctx, newSealRecord(layout), ""); err != nil {
			return nil, err
		}
	}
	lock, err := leader.lockKey(ctx, &request.Accept{KeyDigest: digest})
	if err != nil {
		return nil, err
	}
	record, err := leader.state.FindKey(request.KeyDigest(digest))
	if lock.release(); err == nil && len(record.GetId()) == 0 { // A deposed leader may lack a key, or have a replaced claim.
		err = leader.confirmLeadership(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &request.KeyStatus{
		Id: record.GetId(), Fingerprint: record.GetFingerprint(), Claim: record.GetClaim(),
		Layout: []byte(leader.state.GetKeyLayout()),
	}, nil
}

// checkRoute returns nil if route may store a key that has no request in this shard. claim is the key's, or nil.
func (leader *leader) checkRoute(route *request.KeyRoute, claim *request.KeyClaim) error {
	if claim != nil && !route.MayReplace(claim) || !request.KeyLayout(route.GetLayout()).Covers(leader.state.GetKeyLayout()) {
		return leader.rejectRoute()
	}
	return nil
}
