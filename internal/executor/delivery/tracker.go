// Package delivery lets an SDK's automatic retry, which has no idempotency key, attach to the request of its first try.
//
// Every replica indexes the retriable requests in its log by caller and body. The replica that serves a
// request holds it until it responds, and then tells the others. A retry takes a request that no replica holds
// and none knows as delivered. All of this is soft state: where it is in doubt, the retry becomes a new request.
// A first try waits for none of it. See journal/keyless-retries.md.
package delivery

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

const (
	kindNotice transport.Kind = 80 + iota // concatenated IDs of delivered requests
	kindQuery                             // concatenated IDs; the reply has one state for each
)

const (
	// witnessCount is the number of peers that learn of a delivery at once, in case this replica crashes before its next broadcast.
	witnessCount      = 2
	broadcastInterval = time.Second
	expiryInterval    = finishedRetention
	queryTimeout      = time.Second
	// Concurrent retries of equal bodies can pick the same request. Both then back off and pick again.
	maxRoundCount = 10
	maxBackoff    = 40 * time.Millisecond
)

// Tracker is one replica's part.
type Tracker struct {
	transport *transport.Transport
	index     *index
	startTime time.Time

	mutex sync.Mutex
	// notice holds the IDs delivered here since the last broadcast. The witnesses have its first witnessedSize bytes.
	notice        []byte
	witnessedSize int
	noticeSignals chan struct{}
}

// NewTracker registers the tracker's handlers. The caller must call Run.
func NewTracker(peers *transport.Transport) *Tracker {
	tracker := &Tracker{transport: peers, index: newIndex(), startTime: time.Now().Truncate(time.Millisecond),
		noticeSignals: make(chan struct{}, 1)}
	peers.HandleMessage(kindNotice, func(_ string, payload []byte) { tracker.index.markDelivered(decodeIDs(payload)...) })
	peers.HandleCall(kindQuery, func(_ context.Context, _ string, payload []byte) (states []byte, _ error) {
		for _, id := range decodeIDs(payload) {
			states = append(states, byte(tracker.index.getState(id)))
		}
		return states, nil
	})
	return tracker
}

// Run sends the notices of local deliveries until ctx ends.
func (tracker *Tracker) Run(ctx context.Context) {
	expiryTicker := time.NewTicker(expiryInterval)
	defer expiryTicker.Stop()
	var broadcastTimes <-chan time.Time
	for {
		select {
		case <-tracker.noticeSignals:
			peers := tracker.listPeers()
			rand.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
			tracker.sendNotice(peers[:min(len(peers), witnessCount)], false)
			if broadcastTimes == nil {
				broadcastTimes = time.After(broadcastInterval)
			}
		case <-broadcastTimes:
			broadcastTimes = nil
			tracker.sendNotice(tracker.listPeers(), true)
		case now := <-expiryTicker.C:
			tracker.index.removeExpired(now)
		case <-ctx.Done():
			return
		}
	}
}

// RecordAcceptance indexes a request that the local log has accepted.
// It ignores those from before the start, whose deliveries this replica has forgotten.
func (tracker *Tracker) RecordAcceptance(summary *request.Summary) {
	if id := request.ID(summary.Id); summary.Spec.GetRetriable() && !id.Time().Before(tracker.startTime) {
		tracker.index.addCandidate(id, newBodyKey(summary.Spec))
	}
}

// RecordEnd notes the end of a request in the local log.
func (tracker *Tracker) RecordEnd(summary *request.Summary) {
	if summary.Spec.GetRetriable() {
		tracker.index.recordEnd(request.ID(summary.Id), summary)
	}
}

// Hold reserves a new request for the local call that is about to submit it.
func (tracker *Tracker) Hold(id request.ID) { tracker.index.tryHold(id) }

// Release ends Hold or Attach. It does not block.
func (tracker *Tracker) Release(id request.ID, isDelivered bool) {
	defer tracker.index.release(id)
	if !isDelivered {
		return
	}
	tracker.index.markDelivered(id)
	tracker.mutex.Lock()
	tracker.notice = append(tracker.notice, id[:]...)
	tracker.mutex.Unlock()
	wakeup.Send(tracker.noticeSignals)
}

// Attach holds and returns an undelivered request with spec's caller and fingerprint. Without a local candidate it sends no message.
func (tracker *Tracker) Attach(ctx context.Context, spec *request.Spec) (request.ID, bool) {
	key := newBodyKey(spec)
	for range maxRoundCount {
		available, mayChange := tracker.selectAvailable(ctx, tracker.index.listCandidates(key, time.Now()))
		if len(available) > 0 {
			// Holding before asking again keeps two replicas from both taking the request.
			if id := available[rand.IntN(len(available))]; tracker.index.tryHold(id) {
				if confirmed, _ := tracker.selectAvailable(ctx, []request.ID{id}); len(confirmed) > 0 {
					return id, true
				}
				tracker.index.release(id)
			}
		} else if !mayChange {
			break
		}
		if !timing.Sleep(ctx, rand.N(maxBackoff)) {
			break
		}
	}
	return request.ID{}, false
}

// selectAvailable returns the ids that no replica holds or knows as delivered, and that most of those that answer
// have indexed: a replica that missed a notice is outvoted. mayChange reports an ID that failed only that vote.
func (tracker *Tracker) selectAvailable(ctx context.Context, ids []request.ID) (available []request.ID, mayChange bool) {
	if len(ids) == 0 {
		return nil, false
	}
	answers, isComplete := tracker.queryPeers(ctx, ids)
	if !isComplete {
		return nil, false
	}
	for position, id := range ids {
		var counts [delivered + 1]int
		for _, states := range answers {
			counts[min(state(states[position]), delivered)]++
		}
		switch {
		case counts[delivered] > 0:
			tracker.index.markDelivered(id)
		case counts[held] > 0 || tracker.index.getState(id) == delivered:
		case counts[undelivered] >= counts[unknown]: // This replica breaks a tie.
			available = append(available, id)
		default:
			mayChange = true
		}
	}
	return available, mayChange
}

// queryPeers omits the peers that are disconnected. isComplete is false if a connected one did not answer.
func (tracker *Tracker) queryPeers(ctx context.Context, ids []request.ID) (answers [][]byte, isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var payload []byte
	for _, id := range ids {
		payload = append(payload, id[:]...)
	}
	peers := tracker.listPeers()
	replies := make([][]byte, len(peers))
	var calls sync.WaitGroup
	for position, peer := range peers {
		calls.Go(func() { replies[position], _ = tracker.transport.Call(ctx, peer, kindQuery, slices.Clone(payload)) })
	}
	calls.Wait()
	for position, reply := range replies {
		if len(reply) == len(ids) {
			answers = append(answers, reply)
		} else if tracker.transport.GetPeerState(peers[position]) == transport.Connected {
			return nil, false
		}
	}
	return answers, true
}

// sendNotice sends what the witnesses lack or, as a broadcast, everything since the last one.
func (tracker *Tracker) sendNotice(peers []string, isBroadcast bool) {
	tracker.mutex.Lock()
	notice, send := tracker.notice[tracker.witnessedSize:], tracker.transport.Send
	if tracker.witnessedSize = len(tracker.notice); isBroadcast {
		notice, send = tracker.notice, tracker.transport.SendDeferred
		tracker.notice, tracker.witnessedSize = nil, 0
	}
	tracker.mutex.Unlock()
	for _, peer := range peers {
		if len(notice) > 0 {
			send(peer, kindNotice, slices.Clone(notice))
		}
	}
}

func (tracker *Tracker) listPeers() (names []string) {
	for _, peer := range tracker.transport.GetStatus() {
		if peer.State == transport.Connected && peer.Name != tracker.transport.GetName() {
			names = append(names, peer.Name)
		}
	}
	return names
}

func decodeIDs(payload []byte) (ids []request.ID) {
	for size := len(request.ID{}); len(payload) >= size; payload = payload[size:] {
		ids = append(ids, request.ID(payload))
	}
	return ids
}
