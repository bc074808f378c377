package remote

import (
	"context"
	"fmt"
	"sync"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
)

var errLinkEnded = fmt.Errorf("the connection to the replica has ended: %w", request.ErrUnavailable)

// session is a client's state for one link.
type session struct {
	link      transport.Link
	setStatus func(*Status)
	// status is guarded by the client's mutex.
	status *Status
	// unacknowledgedBytes belongs to the link's reader.
	unacknowledgedBytes int
	throttle            overload.Throttle
	keyBatcher          router.KeyBatcher

	mutex sync.Mutex
	// receivers is nil once the link has ended.
	receivers  map[uint64]*receiver
	lastNumber uint64
}

func (session *session) isOpen() bool { return session.link.GetContext().Err() == nil }

func (session *session) sendControl(operation isControl_Operation) {
	session.link.Send(transport.KindRemoteControl, transport.MustMarshal(&Control{Operation: operation}))
}

// deferControl leaves the message to the next packet, which is usually a call's.
func (session *session) deferControl(operation isControl_Operation) {
	session.link.SendDeferred(transport.KindRemoteControl, transport.MustMarshal(&Control{Operation: operation}))
}

// call returns an error of package request. After a failure of the link, that is request.ErrUnavailable.
func (session *session) call(ctx context.Context, operation isCall_Operation) (*Answer, error) {
	call, send := &Call{Operation: operation}, session.link.Call
	encoded := transport.MustMarshal(call)
	if len(encoded) > transport.MaxSharedCallBytes || call.GetGetKeptBody() != nil || call.GetQueryObjects() != nil ||
		call.GetCommand().GetForward().GetHasLargeResult() {
		send = session.link.CallBulk
	}
	payload, err := send(ctx, transport.KindRemoteCall, encoded)
	var answer Answer
	if err == nil {
		err = answer.UnmarshalVTUnsafe(payload)
	}
	if err != nil {
		return nil, request.WrapUnavailable(fmt.Errorf("call replica %q: %w", session.link.GetPeerName(), err))
	}
	return &answer, answer.Failure.decode()
}

// addReceiver gives added its number. It returns false if the link has ended.
func (session *session) addReceiver(added *receiver) bool {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.receivers == nil {
		return false
	}
	session.lastNumber++
	added.number, session.receivers[session.lastNumber] = session.lastNumber, added
	return true
}

func (session *session) findReceiver(number uint64) *receiver {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	return session.receivers[number]
}

func (session *session) removeReceiver(removed *receiver) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	delete(session.receivers, removed.number)
}

func (session *session) failReceivers() {
	session.mutex.Lock()
	receivers := session.receivers
	session.receivers = nil
	session.mutex.Unlock()
	for _, failed := range receivers {
		failed.mirror.handleFailure(failed, errLinkEnded)
	}
}

// handleUpdates waits for no subscriber, so a slow client of the API holds no part of the window.
func (session *session) handleUpdates(message []byte) {
	if session.applyRecords(message) != nil {
		session.link.Close()
		return
	}
	if session.unacknowledgedBytes += len(message); session.unacknowledgedBytes >= chunkBytes {
		session.sendControl(&Control_Acknowledge{Acknowledge: uint64(session.unacknowledgedBytes)})
		session.unacknowledgedBytes = 0
	}
}

func (session *session) applyRecords(message []byte) (err error) {
	for len(message) > 0 && err == nil {
		var next record
		if next, message, err = consumeRecord(message); err != nil {
			break
		}
		if next.recordType == recordStatus {
			var status Status
			if err = status.UnmarshalVT(next.payload); err == nil {
				session.setStatus(&status)
			}
		} else if target := session.findReceiver(next.feed); target != nil {
			err = target.applyRecord(next)
		}
	}
	return err
}
