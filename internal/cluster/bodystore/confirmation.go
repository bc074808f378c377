package bodystore

import (
	"context"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
)

// A replica can confirm a body and lose its disk before the request is committed. The repair at its next start then
// finds no request that needs the body, and the replica would report that it is ready without it. So a majority confirms
// the body again after the commit, before the leader answers: the repair after any later loss finds the request.
//
// For a request whose leader fails between the two, a start also revokes the replica's confirmations before its repair,
// and a leader proposes only with confirmations that were not revoked and have not expired.

const (
	confirmationLifetime = 1500 * time.Millisecond
	// revocationTimeout is how long a starting replica waits if it cannot tell every voter. It exceeds confirmationLifetime.
	revocationTimeout = 2 * time.Second
)

// confirmation describes the start of an upload that a majority has confirmed.
type confirmation struct {
	startTime    time.Time
	restartCount uint64
}

func (store *Store) beginConfirmation() confirmation {
	return confirmation{time.Now(), store.restartCount.Load()}
}

func (store *Store) isValid(confirmed confirmation) bool {
	return time.Since(confirmed.startTime) < confirmationLifetime && confirmed.restartCount == store.restartCount.Load()
}

func (store *Store) handleRestart(context.Context, string, []byte) ([]byte, error) {
	store.restartCount.Add(1)
	return nil, nil
}

// revokeConfirmations returns once no leader counts a confirmation from before this replica's start.
func (store *Store) revokeConfirmations() {
	ctx, cancel := context.WithTimeout(store.ctx, revocationTimeout-store.chunks.readClock())
	defer cancel()
	peers := store.options.Transport
	var calls sync.WaitGroup
	for _, voter := range store.options.Cluster.GetVoters() {
		calls.Go(func() {
			// A refused connection does not prove that the voter's process has ended.
			for voter != peers.GetName() {
				_, err := peers.Call(ctx, voter, transport.KindBodyStoreRestart, nil)
				if err == nil || !timing.Sleep(ctx, retryInterval) {
					return
				}
			}
		})
	}
	calls.Wait()
}
