package store

import (
	"context"
	"iter"
	"time"

	"lengthwise/internal/request"
)

// repairBatchBytes is the size of the copies at which a repair writes them.
const repairBatchBytes = 16 << 20

// CopySource iterates over the peers' results of Shard.ReadCopy. It leaves out the peers that have none.
type CopySource func(ctx context.Context, shard int, id request.ID) iter.Seq[*Segment]

// ReadCopy returns a whole request as one inline segment, for a peer whose own records are damaged.
func (shard *Shard) ReadCopy(id request.ID) (*Segment, error) {
	state, _, err := shard.findRequest(id)
	if err != nil {
		return nil, err
	}
	state.mutex.Lock()
	summary, isDeleted := state.view.Summary, state.isDeleted
	state.mutex.Unlock()
	if isDeleted {
		return &Segment{Summary: summary, Deleted: true}, nil
	}
	subscription, err := shard.subscribe(summary.Spec.Caller, id, true)
	if err != nil {
		return nil, err
	}
	defer subscription.Close()
	view, err := subscription.readView(true)
	if err != nil {
		return nil, err
	}
	spec := view.Spec
	if view.IsFinished() && spec.KeepsBody {
		kept, err := shard.loadKeptBody(spec.Caller, id)
		if err != nil {
			return nil, err
		}
		spec = spec.WithBody(kept.Body)
	}
	if len(spec.PresentationChunks) > 0 {
		spec = spec.WithPresentation(nil)
	}
	return &Segment{Summary: view.WithSpec(spec), Output: view.Output}, nil
}

// fillFromPeers returns the copy that completed inlined, or nil.
func (shard *Shard) fillFromPeers(id request.ID, inlined inlineRequest, isSuperseded bool) *Segment {
	for peerCopy := range shard.store.options.ListCopies(shard.store.failure, shard.index, id) {
		if peerCopy.Summary.GetSpec() != nil && inlined.fillFromCopy(peerCopy, isSuperseded) {
			return peerCopy
		}
	}
	return nil
}

func (store *Store) runRepairs() {
	for store.Err() == nil {
		due, nextDelay := store.damage.takeDue()
		for index, ids := range due {
			store.shards[index].repairRequests(ids)
		}
		var retry <-chan time.Time
		if nextDelay > 0 {
			retry = time.After(nextDelay)
		}
		select {
		case <-retry:
		case <-store.damage.added:
		case <-store.Failed():
		}
	}
}

// inspectRequest reads every record of a stored request.
func (shard *Shard) inspectRequest(id request.ID) (inlined inlineRequest, err error) {
	err = shard.store.guardRead(func() error {
		inlined, err = shard.getReader().readInlineRequest(id)
		return err
	})
	return inlined, err
}

// repairRequests leaves each request in the list until a later attempt finds it intact or gone.
func (shard *Shard) repairRequests(ids []request.ID) {
	copies, byteCount := map[request.ID]*Segment{}, 0
	for index, id := range ids {
		switch inlined, err := shard.inspectRequest(id); {
		case err != nil:
		case inlined.damage == nil:
			shard.store.damage.remove(shard.index, id)
		default:
			peerCopy := shard.fillFromPeers(id, inlined, true)
			if peerCopy != nil || inlined.isLive() && inlined.hasLostSummary() {
				copies[id], byteCount = peerCopy, byteCount+peerCopy.SizeVT()
			} else if !inlined.isLive() {
				shard.detectLoss(id)
			}
		}
		if len(copies) > 0 && (byteCount >= repairBatchBytes || index == len(ids)-1) {
			// A failed checkpoint stops the store.
			_ = shard.runUnlessBusy(func() error {
				if _, err := shard.writeCheckpoint(newWriteBatch(shard.store.database), copies); err != nil {
					return err
				}
				// The log no longer holds these records, so a restart before the next checkpoint would restore the damage.
				err := shard.store.flush()
				if err != nil {
					shard.store.fail(err)
				}
				return err
			})
			copies, byteCount = map[request.ID]*Segment{}, 0
		}
	}
}
