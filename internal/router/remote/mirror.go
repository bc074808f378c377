package remote

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/request"
)

type mirrorKey struct {
	caller string
	id     request.ID
}

// mirror is this process's copy of one request. It has one feed at a time, and opens another when that fails. All
// subscriptions to the request share it, so that its output is in memory once, as on a replica.
type mirror struct {
	backend *Backend
	mirrorKey
	// isSnapshot is set for the private mirror of one Get.
	isSnapshot bool
	// opened is closed at the first view or error.
	opened chan struct{}

	mutex sync.Mutex
	view  request.View
	err   error
	// subscriptions is replaced, and never modified.
	subscriptions []*subscription
	// receiver is nil between feeds, and after the last.
	receiver *receiver
	// outage is nil while the feed delivers.
	outage *outage
}

// outage is a period in which a mirror has no feed that has delivered a view.
type outage struct {
	retries
	failedSession *session
}

func newMirror(backend *Backend, key mirrorKey, isSnapshot bool) *mirror {
	return &mirror{backend: backend, mirrorKey: key, isSnapshot: isSnapshot, opened: make(chan struct{})}
}

func (mirror *mirror) isLastView(view request.View) bool {
	return mirror.isSnapshot || view.IsFinished()
}

func (mirror *mirror) read() (request.View, error) {
	mirror.mutex.Lock()
	defer mirror.mutex.Unlock()
	if mirror.err != nil {
		return request.View{}, mirror.err
	}
	return mirror.view, nil
}

// waitForView returns the first view, or a later one.
func (mirror *mirror) waitForView(ctx context.Context) (request.View, error) {
	select {
	case <-mirror.opened:
		return mirror.read()
	case <-ctx.Done():
		return request.View{}, request.WrapUnavailable(ctx.Err())
	}
}

// openFeed asks a replica for what the mirror lacks. It does not block.
func (mirror *mirror) openFeed() {
	mirror.mutex.Lock()
	defer mirror.mutex.Unlock()
	if mirror.err != nil {
		return
	}
	var avoided *session
	if mirror.outage != nil {
		avoided = mirror.outage.failedSession
	}
	routes := mirror.backend.routes.Load()
	source := routes.selectReader(mirror.id.Shard(), avoided)
	opened := newReceiver(mirror, source, mirror.view)
	if source == nil || !source.addReceiver(opened) {
		// A subscription waits, because a client without a key could only repeat its request.
		if mirror.isSnapshot && routes.isDown(mirror.id.Shard()) {
			mirror.failLocked(errNoReplica)
		} else {
			mirror.retryLocked(errNoReplica)
		}
		return
	}
	mirror.receiver = opened
	mirror.backend.holds.announceHold(mirror.id, source)
	hasView := mirror.view.Summary != nil
	source.sendControl(&Control_Open{Open: &Open{
		Feed: opened.number, Target: newTarget(mirror.caller, mirror.id), IsSnapshot: mirror.isSnapshot,
		// The barrier keeps a lagging replica from sending an older view than the mirror has.
		IsLinearizable: hasView, HasSpec: hasView,
		OutputByteCount: uint64(len(mirror.view.Output)), OutputEpoch: computeOutputEpoch(mirror.view.Summary),
	}})
}

// publishView is the per-token path.
func (mirror *mirror) publishView(source *receiver, view request.View) {
	mirror.mutex.Lock()
	if mirror.receiver != source {
		mirror.mutex.Unlock()
		return
	}
	if mirror.view.Summary == nil {
		close(mirror.opened)
	}
	if mirror.view, mirror.outage = view, nil; mirror.isLastView(view) {
		mirror.receiver = nil
	}
	subscriptions := mirror.subscriptions
	mirror.mutex.Unlock()
	for _, notified := range subscriptions {
		notified.notify()
	}
}

// handleFailure follows the end of a feed before its last view.
func (mirror *mirror) handleFailure(source *receiver, err error) {
	mirror.mutex.Lock()
	defer mirror.mutex.Unlock()
	if mirror.receiver != source {
		return
	}
	if mirror.receiver = nil; !errors.Is(err, request.ErrUnavailable) {
		mirror.failLocked(err)
		return
	}
	mirror.retryLocked(err)
	mirror.outage.failedSession = source.session
}

func (mirror *mirror) retryLocked(cause error) {
	if mirror.outage == nil {
		mirror.outage = &outage{retries: newRetries()}
	}
	if delay, hasTime := mirror.outage.getNextDelay(); hasTime {
		time.AfterFunc(delay, mirror.openFeed)
	} else {
		mirror.failLocked(cause)
	}
}

func (mirror *mirror) failLocked(err error) {
	if mirror.err != nil {
		return
	}
	if mirror.err = err; mirror.view.Summary == nil {
		close(mirror.opened)
	}
	for _, notified := range mirror.subscriptions {
		notified.signalUpdate()
	}
}

// addSubscription returns false if the mirror has failed.
func (mirror *mirror) addSubscription(added *subscription) bool {
	mirror.mutex.Lock()
	defer mirror.mutex.Unlock()
	if mirror.err == nil {
		mirror.subscriptions = append(slices.Clip(mirror.subscriptions), added)
	}
	return mirror.err == nil
}

// removeSubscription returns true if none remains.
func (mirror *mirror) removeSubscription(removed *subscription) (isUnused bool) {
	mirror.mutex.Lock()
	defer mirror.mutex.Unlock()
	mirror.subscriptions = slices.DeleteFunc(slices.Clone(mirror.subscriptions),
		func(other *subscription) bool { return other == removed })
	return len(mirror.subscriptions) == 0
}

func (mirror *mirror) close() {
	mirror.mutex.Lock()
	defer mirror.mutex.Unlock()
	if closed := mirror.receiver; closed != nil {
		mirror.receiver = nil
		closed.session.removeReceiver(closed)
		closed.session.deferControl(&Control_Close{Close: closed.number})
	}
	mirror.failLocked(context.Canceled)
}
