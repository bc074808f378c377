package remote

import (
	"context"
	"sync"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// serverSession is a replica's state for one link: its feeds, and the requests that its keyless calls hold.
type serverSession struct {
	server *Server
	link   transport.Link
	sender *sender

	mutex sync.Mutex
	// feeds maps each feed's number to the function that ends it.
	feeds map[uint64]context.CancelFunc
	// holds is nil once the link has ended.
	holds map[request.ID]struct{}
}

func newServerSession(server *Server, link transport.Link) *serverSession {
	return &serverSession{
		server: server, link: link,
		sender: newSender(func(message []byte) { link.Send(transport.KindRemoteUpdates, message) }),
		feeds:  map[uint64]context.CancelFunc{}, holds: map[request.ID]struct{}{},
	}
}

func (session *serverSession) handleControl(payload []byte) {
	var control Control
	if control.UnmarshalVT(payload) != nil {
		session.link.Close()
		return
	}
	switch {
	case isID(control.GetOpen().GetTarget().GetId()):
		session.openFeed(control.GetOpen())
	case control.GetClose() != 0:
		session.closeFeed(control.GetClose())
	case control.GetAcknowledge() != 0:
		session.sender.acknowledge(int(control.GetAcknowledge()))
	case isID(control.GetHold().GetId()):
		id := request.ID(control.GetHold().Id)
		if session.server.options.Replica.AdoptDelivery(id, control.GetHold().Claim) {
			session.addHold(id)
		}
	case isID(control.GetRelease().GetId()):
		session.releaseHold(request.ID(control.GetRelease().Id), control.GetRelease().IsAbandoned)
	default:
		session.link.Close()
	}
}

func (session *serverSession) openFeed(open *Open) {
	ctx, cancel := context.WithCancel(session.link.GetContext())
	session.mutex.Lock()
	session.feeds[open.Feed] = cancel
	session.mutex.Unlock()
	session.server.workers.Go(func() {
		defer session.closeFeed(open.Feed)
		opened := newFeed(open)
		session.sender.endFeed(opened, session.serveFeed(ctx, open, opened))
	})
}

func (session *serverSession) closeFeed(number uint64) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if cancel := session.feeds[number]; cancel != nil {
		delete(session.feeds, number)
		cancel()
	}
}

// serveFeed returns nil once the feed's last view is sent, or the client no longer reads it.
func (session *serverSession) serveFeed(ctx context.Context, open *Open, served *feed) error {
	options, caller, id := &session.server.options, open.Target.Caller, request.ID(open.Target.Id)
	if _, isServing := options.GetPartition(); !isServing {
		return errNotServing
	}
	if open.IsSnapshot {
		view, err := options.Replica.Get(ctx, caller, id)
		if err != nil {
			return err
		}
		served.read = func() (request.View, error) { return view, nil }
		session.sender.sendUntilEnd(ctx, served, nil)
		return nil
	}
	if open.IsLinearizable {
		if err := options.Replica.CheckStored(ctx, caller, id); err != nil {
			return err
		}
	}
	subscription, err := options.Replica.SubscribeRemotely(ctx, caller, id)
	if err != nil {
		return err
	}
	defer subscription.Close()
	served.read = subscription.Read
	subscription.SetInlineReader(func() bool {
		session.sender.sendChanges(served)
		return true
	})
	session.sender.sendUntilEnd(ctx, served, subscription.Updates())
	return nil
}

// attachRetry returns nil if no request is available.
func (session *serverSession) attachRetry(ctx context.Context, spec *request.Spec) *Hold {
	replica := session.server.options.Replica
	id, isAttached := replica.AttachRetry(ctx, spec)
	if !isAttached {
		return nil
	}
	hold := &Hold{Id: id[:], Claim: replica.GetDeliveryClaim(id)}
	if !session.addHold(id) {
		return nil
	}
	return hold
}

// addHold takes over a request that the replica holds. It returns false if the link has ended.
func (session *serverSession) addHold(id request.ID) bool {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.holds == nil {
		session.server.options.Replica.EndDelivery(id, true)
		return false
	}
	session.holds[id] = struct{}{}
	return true
}

// releaseHold ignores a request that another call holds on this replica.
func (session *serverSession) releaseHold(id request.ID, isAbandoned bool) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if _, isHeld := session.holds[id]; isHeld {
		delete(session.holds, id)
		session.server.options.Replica.EndDelivery(id, !isAbandoned)
	}
}

// releaseHolds abandons nothing, because the calls may go on through another replica. A retry then needs a claim in the
// log, which revokes theirs.
func (session *serverSession) releaseHolds() {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for id := range session.holds {
		session.server.options.Replica.EndDelivery(id, true)
	}
	session.holds = nil
}
