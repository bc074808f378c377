package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lengthwise/internal/partition"
	"lengthwise/internal/partition/selection"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/fit"
	"lengthwise/internal/scheduling/prefix"
	"lengthwise/internal/scheduling/scheduler"
)

const (
	// maxRefusalCount bounds the work that an overloaded cluster spends on one refused request.
	maxRefusalCount = 2
	// maxSecondWait bounds the time for which a request waits for admission after it has done so in another partition.
	maxSecondWait = 250 * time.Millisecond
)

// loadReasons are those of the refusals for a load that the summaries show.
var loadReasons = []string{
	scheduler.ReasonMaxWait, scheduler.ReasonMaxPause, scheduler.ReasonMaxSlowdown, scheduler.ReasonPinnedSlots,
	scheduler.ReasonNoSpareSlot,
}

// placement is the search of one call for a partition that accepts its request.
type placement struct {
	backend *Backend
	spec    *request.Spec
	// seed is equal for the copies of a call with a key, so that they wait for one admission.
	seed uint64
	// affinityKey is 0 until it is needed, so that each call is counted once.
	affinityKey     uint64
	submissionCount int
	// excluded lists the partitions that have not taken the request.
	excluded []uint8
	// refusal is the last of refusalCount refusals, and refuser its partition. failure is the last other error.
	refusal      *request.RefusedError
	refuser      uint8
	refusalCount int
	failure      error
}

// newPlacement waits for the first view, because a process that has just started knows no partition yet.
func (backend *Backend) newPlacement(ctx context.Context, spec *request.Spec) *placement {
	backend.waitForSnapshot(ctx, func(current *snapshot) bool { return len(current.Partitions) > 0 })
	return &placement{backend: backend, spec: spec, seed: rand.Uint64()}
}

// getPreferredPartition returns the cheapest partition for a call without a key, or -1.
func (backend *Backend) getPreferredPartition() int {
	if local, hasNumber := backend.options.GetLocalNumber(); hasNumber {
		return int(local)
	}
	return -1
}

// getSpec returns the spec for the next partition.
func (placement *placement) getSpec() *request.Spec {
	if placement.refusal == nil {
		return placement.spec
	}
	spec := placement.spec.WithBody(placement.spec.Body)
	spec.MaxWait = min(maxSecondWait.Microseconds(), cmp.Or(spec.MaxWait, math.MaxInt64))
	return spec
}

func (placement *placement) submit(ctx context.Context, target uint8, accept *request.Accept) (request.ID, error) {
	backend := placement.backend
	accept.Spec = placement.getSpec()
	if local, hasNumber := backend.options.GetLocalNumber(); hasNumber && target == local {
		backend.counters.local.Add(1)
	} else {
		backend.counters.remote.Add(1)
	}
	if accept.Route != nil && accept.Route.Home != uint32(target) {
		backend.counters.claimed.Add(1)
	}
	if placement.submissionCount++; placement.submissionCount > 1 {
		backend.counters.repeated.Add(1)
	}
	id, err := backend.getPartition(target).SubmitAccept(ctx, accept)
	if outdated, isOutdated := errors.AsType[*request.OutdatedRouteError](err); isOutdated {
		backend.layouts.getSnapshot(outdated.Layout)
	}
	return id, err
}

// exclude records that target has answered err, and has stored nothing.
func (placement *placement) exclude(target uint8, err error) {
	placement.excluded = append(placement.excluded, target)
	if refusal, isRefused := errors.AsType[*request.RefusedError](err); isRefused {
		placement.refusal, placement.refuser = refusal, target
		placement.refusalCount++
	} else {
		placement.failure = err
	}
}

// selectTarget returns the next partition to try, or the call's error. preferred is the cheapest partition, or -1.
func (placement *placement) selectTarget(current *snapshot, preferred int) (uint8, error) {
	spec, refusal := placement.spec, placement.refusal
	candidates := current.listCandidates(spec, placement.excluded)
	switch {
	case refusal != nil && (len(candidates) == 0 || placement.refusalCount >= maxRefusalCount || refusal.Cause == request.CausePanic):
		return 0, refusal
	case len(candidates) == 0 && placement.failure != nil:
		return 0, placement.failure
	case len(candidates) == 0:
		return current.selectWithoutSlots(spec.Model, preferred)
	}
	isCacheValuable := selection.IsCacheValuable(candidates, prefix.CountTokens(len(spec.PrefixHashes)))
	if refusal != nil && slices.Contains(loadReasons, refusal.Reason) {
		refuser := buildCandidate(current.Partitions[placement.refuser], spec.Model)
		if other, exists := selection.SelectAfterRefusal(candidates, refuser, isCacheValuable); exists {
			return other.Number, nil
		}
		return 0, refusal
	}
	if isCacheValuable {
		if placement.affinityKey == 0 {
			placement.affinityKey = placement.backend.prefixes.SelectKey(spec, len(candidates))
		}
		return selection.SelectByAffinity(candidates, placement.affinityKey, spec.AffinityKey).Number, nil
	}
	return selection.SelectByLoad(candidates, preferred, placement.seed).Number, nil
}

func (current *snapshot) isReachable(number uint8) bool {
	return int(number) < len(current.Partitions) && current.Partitions[number].IsReachable
}

// listCandidates returns the partitions that have slots for spec, except those in excluded. A partition that is
// passing its servers on is listed only if no other is. A request never moves between partitions, so one with a
// shorter context than another is listed only if the request cannot fill it.
func (current *snapshot) listCandidates(spec *request.Spec, excluded []uint8) []selection.Candidate {
	findPool := func(status partition.Status) *partition.PoolSummary {
		pool := status.Summary.FindPool(spec.Model)
		if pool == nil || pool.SlotCount == 0 || !status.IsReachable || current.layout.IsLeaving(status.Number) {
			return nil
		}
		return pool
	}
	maxContextLength := 0
	for _, status := range current.Partitions {
		if pool := findPool(status); pool != nil {
			maxContextLength = max(maxContextLength, pool.ContextLength)
		}
	}
	open, closing := make([]selection.Candidate, 0, len(current.Partitions)), []selection.Candidate(nil)
	for _, status := range current.Partitions {
		switch pool := findPool(status); {
		case pool == nil || slices.Contains(excluded, status.Number):
		case 0 < pool.ContextLength && pool.ContextLength < maxContextLength && !fit.IsContextAmple(spec, pool.ContextLength):
		case pool.IsClosing:
			closing = append(closing, buildCandidate(status, spec.Model))
		default:
			open = append(open, buildCandidate(status, spec.Model))
		}
	}
	if len(open) == 0 {
		return closing
	}
	return open
}

func buildCandidate(status partition.Status, model string) selection.Candidate {
	candidate := selection.Candidate{Number: status.Number, SlotCount: 1}
	if pool := status.Summary.FindPool(model); pool != nil {
		candidate.SlotCount, candidate.JobCount = max(1, pool.SlotCount), pool.UsedSlotCount+pool.WaitingCount
		candidate.MissCost = pool.MissCost
	}
	return candidate
}

// selectWithoutSlots returns a partition that is meant to have servers of a model, although the view shows no slots.
// The view may be outdated. Otherwise the partition answers as a cluster without servers does.
func (current *snapshot) selectWithoutSlots(model string, preferred int) (uint8, error) {
	pool, best, bestRank := current.Layout.FindPool(model), uint8(0), 0
	for _, status := range current.Partitions {
		if current.layout.IsLeaving(status.Number) || pool != nil && !pool.IsHolder(status.Number) {
			continue
		}
		rank := 1
		if summary := status.Summary.FindPool(model); !status.IsReachable && summary != nil && summary.SlotCount > 0 {
			rank += 4 // It may have recovered. If it is down, the call gets 503 and not another partition's refusal.
		} else if status.IsReachable {
			rank += 2
		}
		if int(status.Number) == preferred {
			rank++
		}
		if rank > bestRank {
			best, bestRank = status.Number, rank
		}
	}
	if bestRank == 0 {
		return 0, fmt.Errorf("no partition takes requests for model %q: %w", model, request.ErrUnavailable)
	}
	return best, nil
}
