package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"lengthwise/internal/executor"
	"lengthwise/internal/partition"
	"lengthwise/internal/request"
)

// snapshot is a view of the partitions, and the newest key layout that the process had learned with it.
type snapshot struct {
	*partition.View
	layout request.KeyLayout
}

// layoutTracker derives the key layout from the views and from the replies of shards. It is safe for concurrent use.
type layoutTracker struct {
	getView func() *partition.View
	current atomic.Pointer[snapshot]
}

// getSnapshot returns the current view, with a layout that includes learned.
func (tracker *layoutTracker) getSnapshot(learned request.KeyLayout) *snapshot {
	for {
		last, view := tracker.current.Load(), tracker.getView()
		layout := last.layout.Merge(learned)
		if view != last.View {
			layout = deriveLayout(layout, view)
		} else if layout == last.layout {
			return last
		}
		if next := (&snapshot{view, layout}); tracker.current.CompareAndSwap(last, next) {
			return next
		}
	}
}

// deriveLayout adds to layout what view proves. Each such fact stays true, so all processes converge.
func deriveLayout(layout request.KeyLayout, view *partition.View) request.KeyLayout {
	progresses := make([]*request.KeyProgress, len(view.Partitions))
	for number, status := range view.Partitions {
		progresses[number] = decodeProgress(status.Summary)
		layout = layout.Merge(request.KeyLayout(progresses[number].Layout))
		state := request.MemberJoining
		switch {
		case status.State == partition.Fenced:
			state = request.MemberLost
		case status.State == partition.Retired:
			state = request.MemberRetired
		case status.State == partition.Draining && !hasExclusivePool(view, status):
			state = request.MemberDraining
		}
		layout = layout.WithState(uint8(number), state)
	}
	// A member that the view lacks may hold older keys too.
	for number := 0; number < len(progresses) && layout.CountMembers() == len(progresses); number++ {
		if isSettled(layout, progresses, uint8(number), request.MemberLost) {
			layout = layout.WithState(uint8(number), request.MemberRetired)
		} else if isSettled(layout, progresses, uint8(number), request.MemberJoining) {
			layout = layout.WithState(uint8(number), request.MemberActive)
		}
	}
	return layout
}

// isSettled reports whether member has state, and no other partition has a key from before it got that.
func isSettled(layout request.KeyLayout, progresses []*request.KeyProgress, member uint8, state request.MemberState) bool {
	if layout.GetState(member) != state {
		return false
	}
	for number, progress := range progresses {
		hasOnlyNewKeys := progress.IsSettled && request.KeyLayout(progress.Layout).GetState(member) >= state
		if uint8(number) != member && !layout.HasLeft(uint8(number)) && !hasOnlyNewKeys {
			return false
		}
	}
	return true
}

// decodeProgress returns the zero value, which proves nothing, without a valid summary.
func decodeProgress(summary *partition.Summary) *request.KeyProgress {
	progress := &request.KeyProgress{}
	if summary == nil || progress.UnmarshalVT(summary.Keys) != nil {
		return &request.KeyProgress{}
	}
	return progress
}

// hasExclusivePool reports whether some pool may have slots only in a draining partition, which must then take its
// requests until another partition can.
func hasExclusivePool(view *partition.View, draining partition.Status) bool {
	if draining.Summary == nil {
		return true
	}
	for model, pool := range draining.Summary.Pools {
		hasOtherSlots := slices.ContainsFunc(view.Partitions, func(other partition.Status) bool {
			otherPool := other.Summary.FindPool(model)
			return other.State == partition.Active && otherPool != nil && otherPool.SlotCount > 0
		})
		if pool.SlotCount > 0 && !hasOtherSlots {
			return true
		}
	}
	return false
}

// GetKeyLayout implements executor.Partitions.
func (backend *Backend) GetKeyLayout() request.KeyLayout {
	return backend.layouts.getSnapshot("").layout
}

// GetNumber implements executor.Partitions.
func (backend *Backend) GetNumber() (uint8, bool) { return backend.options.GetLocalNumber() }

// ClaimKey implements executor.Partitions.
func (backend *Backend) ClaimKey(ctx context.Context, home uint8, record *request.ClaimKey) error {
	command := &executor.Command{Operation: &executor.Command_ClaimKey{ClaimKey: record}}
	_, err := backend.runKeyCommand(ctx, home, request.KeyDigest(record.KeyDigest), command)
	if outdated, isOutdated := errors.AsType[*request.OutdatedRouteError](err); isOutdated {
		backend.layouts.getSnapshot(outdated.Layout)
	}
	return err
}

// runKeyCommand runs command at the leader of the key's shard in a partition.
func (backend *Backend) runKeyCommand(
	ctx context.Context, number uint8, digest request.KeyDigest, command *executor.Command,
) (*executor.Reply, error) {
	target := backend.getPartition(number)
	shardCount := target.GetShardCount()
	if shardCount == 0 {
		return nil, fmt.Errorf("no replica of partition %d has answered: %w", number, request.ErrUnavailable)
	}
	command.Shard = uint32(digest.Shard(shardCount))
	return target.RunCommand(ctx, command)
}
