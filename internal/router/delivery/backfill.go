package delivery

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/encoding/protowire"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// backfill completes the index after the load of a checkpoint or a snapshot, which lists only the live requests.
// A finished request can be taken only from the replica that had its call, so each peer is asked until it has listed those.
type backfill struct {
	lastLoad atomic.Pointer[stateLoad]
	flights  singleflight.Group
	// fetchCount counts the replies that listed a request.
	fetchCount atomic.Uint64
}

type stateLoad struct {
	// expiryTime is the time by which all requests that ended before the load have expired.
	expiryTime time.Time
	// answeredPeers has the names of the peers that have replied as its keys.
	answeredPeers sync.Map
}

// RecordLoad indexes the live requests of a checkpoint or a snapshot.
func (tracker *Tracker) RecordLoad(live []request.View) {
	for _, view := range live {
		tracker.RecordAcceptance(view.Summary)
	}
	tracker.backfill.lastLoad.Store(&stateLoad{expiryTime: time.Now().Add(finishedRetention)})
}

// fetchCandidates asks the connected peers that have not answered since the last load. Concurrent calls share the work.
func (tracker *Tracker) fetchCandidates(ctx context.Context) {
	load := tracker.backfill.lastLoad.Load()
	if load == nil || !time.Now().Before(load.expiryTime) {
		return
	}
	_, _, _ = tracker.backfill.flights.Do("", func() (any, error) {
		var calls sync.WaitGroup
		for _, peer := range tracker.transport.GetStatus() {
			if _, hasAnswered := load.answeredPeers.Load(peer.Name); peer.State == transport.Connected && !hasAnswered {
				calls.Go(func() { tracker.fetchPeerCandidates(context.WithoutCancel(ctx), peer.Name, load) })
			}
		}
		calls.Wait()
		return nil, nil
	})
}

func (tracker *Tracker) fetchPeerCandidates(ctx context.Context, name string, load *stateLoad) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := tracker.transport.CallBulk(ctx, name, transport.KindListUndelivered, nil)
	if err != nil {
		return
	}
	if load.answeredPeers.Store(name, true); len(reply) == 0 {
		return
	}
	defer tracker.backfill.fetchCount.Add(1)
	for len(reply) > 0 {
		var summary request.Summary
		encoded, size := protowire.ConsumeBytes(reply)
		if size < 0 || summary.UnmarshalVT(encoded) != nil || len(summary.Id) != len(request.ID{}) || summary.Spec == nil {
			return
		}
		added := candidate{key: newBodyKey(summary.Spec), expiryTime: load.expiryTime}
		tracker.index.addMissingCandidate(request.ID(summary.Id), added)
		reply = reply[size:]
	}
}

func (tracker *Tracker) handleListUndelivered(context.Context, string, []byte) (reply []byte, _ error) {
	for id, key := range tracker.index.listUndelivered() {
		spec := &request.Spec{Caller: key.caller, Fingerprint: []byte(key.fingerprint)}
		reply = protowire.AppendBytes(reply, transport.MustMarshal(&request.Summary{Id: id[:], Spec: spec}))
	}
	return reply, nil
}
