package store

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// A read of a finished request fails for good if every voter reports that the same read finds damage.
// Nothing is stored or erased, and the repair continues. See journal/bugs/damaged-result-answers-503.md.

const (
	// lossConfirmationTimeout bounds a read's wait for a silent voter.
	lossConfirmationTimeout = 2 * time.Second
	// maxLossQueriesPerSecond bounds the connections to each voter, since a closed one holds its port for a minute.
	maxLossQueriesPerSecond = 50
	// lossQueueTimeout bounds a read's wait for that rate limit.
	lossQueueTimeout = time.Second
)

// RequestParts is a set of the parts of a finished request that clients read separately.
type RequestParts byte

const (
	resultPart RequestParts = 1 << iota
	keptBodyPart
	allParts = resultPart | keptBodyPart
)

// isPermanentDamage excludes an I/O error, after which the same read may succeed without any change to the file.
func isPermanentDamage(err error) bool {
	return errors.Is(err, packfile.ErrDamaged) && !errors.Is(err, syscall.EIO)
}

// findDamagedParts reads this replica's copy. It returns no part of a request that is live or absent.
func (shard *Shard) findDamagedParts(id request.ID) (parts RequestParts) {
	state, _, err := shard.findRequest(id)
	if isPermanentDamage(err) {
		return allParts // The summary of a live request is in memory.
	} else if err != nil {
		return 0
	}
	state.mutex.Lock()
	summary := state.view.Summary
	state.mutex.Unlock()
	if !summary.IsFinished() {
		return 0
	}
	if subscription, err := shard.subscribe(summary.Spec.Caller, id, true); err == nil {
		subscription.Close()
	} else if isPermanentDamage(err) {
		parts |= resultPart
	}
	if _, err := shard.loadKeptBody(summary.Spec.Caller, id); isPermanentDamage(err) {
		parts |= keptBodyPart
	}
	return parts
}

// detectLoss follows a repair that has found no copy.
func (shard *Shard) detectLoss(id request.ID) {
	options, list := &shard.store.options, &shard.store.damage
	if options.FetchDamagedParts == nil {
		return
	}
	parts := shard.findDamagedParts(id) &^ shard.getLostParts(id)
	if parts == 0 {
		return
	}
	parts &= options.FetchDamagedParts(shard.store.failure, id)
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if schedule, isPending := list.pending[damagedRequest{shard.index, id}]; isPending {
		schedule.lostParts |= parts
		list.pending[damagedRequest{shard.index, id}] = schedule
	}
}

func (shard *Shard) getLostParts(id request.ID) RequestParts {
	list := &shard.store.damage
	list.mutex.Lock()
	defer list.mutex.Unlock()
	return list.pending[damagedRequest{shard.index, id}].lostParts
}

// convertLoss returns request.ErrResultLost instead of readErr if part is damaged on every voter.
// It asks them again, because a file may have been restored since the last repair.
func (shard *Shard) convertLoss(id request.ID, part RequestParts, readErr error) error {
	if !errors.Is(readErr, packfile.ErrDamaged) || shard.getLostParts(id)&part == 0 || !shard.store.waitForLossQuery() {
		return readErr
	}
	ctx, cancel := context.WithTimeout(shard.store.failure, lossConfirmationTimeout)
	defer cancel()
	if shard.store.options.FetchDamagedParts(ctx, id)&part != 0 {
		return request.ErrResultLost
	}
	shard.revokeLoss(id, part)
	return readErr
}

// waitForLossQuery reports whether the rate limit permits a query. It refuses at once if the wait would be too long.
func (store *Store) waitForLossQuery() bool {
	ctx, cancel := context.WithTimeout(store.failure, lossQueueTimeout)
	defer cancel()
	return store.damage.lossQueries.Wait(ctx) == nil
}

// revokeLoss also restarts the repair's backoff, since a peer may now have a copy.
func (shard *Shard) revokeLoss(id request.ID, part RequestParts) {
	list := &shard.store.damage
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if schedule, isPending := list.pending[damagedRequest{shard.index, id}]; isPending {
		schedule.lostParts &^= part
		schedule.attemptTime, schedule.delay = time.Now(), minRepairDelay
		list.pending[damagedRequest{shard.index, id}] = schedule
		wakeup.Send(list.added)
	}
}

func (store *Store) sendDamagedParts(_ string, socket net.Conn) {
	stream := &transport.IdleTimeoutConn{Conn: socket, Timeout: copyTimeout}
	var id request.ID
	if _, err := io.ReadFull(stream, id[:]); err == nil && id.Shard() < len(store.shards) {
		_, _ = stream.Write([]byte{byte(store.shards[id.Shard()].findDamagedParts(id))}) // The peer asks again.
	}
}

// FetchDamagedParts returns the parts of a request that all other voters report as damaged, or none if one is silent.
func FetchDamagedParts(ctx context.Context, peers *transport.Transport, voters []string, id request.ID) RequestParts {
	parts := allParts
	for _, voter := range voters {
		if voter != peers.GetName() && parts != 0 {
			parts &= fetchPeerDamagedParts(ctx, peers, voter, id)
		}
	}
	return parts
}

func fetchPeerDamagedParts(ctx context.Context, peers *transport.Transport, peer string, id request.ID) RequestParts {
	if peers.GetPeerState(peer) != transport.Connected {
		return 0 // A dial's timeout would delay the other repairs.
	}
	var reply [1]byte
	// After an error, reply names no part.
	_ = queryPeer(ctx, peers, peer, transport.KindDamagedParts, id[:], func(stream io.Reader) error {
		_, err := io.ReadFull(stream, reply[:])
		return err
	})
	return RequestParts(reply[0])
}
