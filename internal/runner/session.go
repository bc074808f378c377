package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/engine"
	"lengthwise/internal/request"
)

// heartbeatTickCount is the time without a packet after which a runner sends one. It exceeds engine.MaxBatchInterval.
const heartbeatTickCount = 3

// session is a runner's end of a connection from a replica.
type session struct {
	runner     *Runner
	connection net.Conn
	reader     *messageReader
	// followers and poolSettings belong to the goroutine that reads.
	followers     map[uint64]*follower
	poolSettings  *engine.RemoteSettings
	followerCount atomic.Int64
	batchInterval atomic.Int64
	// idleTickCount counts the ticks since the last packet to the leader, and silentTickCount since the last from it.
	idleTickCount, silentTickCount atomic.Int64

	// flushNow wakes the goroutine that writes. awaitsGathering is set while Runner.GatherBatches has yet to do so.
	flushNow        chan struct{}
	awaitsGathering atomic.Bool

	// mutex follows the mutex of an attempt.
	mutex   sync.Mutex
	pending []*follower
	reports []*Report
}

// remoteEvidence holds the last Evidence from a leader in another process. It implements stall.Evidence.
type remoteEvidence struct {
	latest atomic.Pointer[Evidence]
	isFull atomic.Bool
}

func (evidence *remoteEvidence) GetServerProgressCount() uint64 {
	return evidence.latest.Load().GetServerProgressCount()
}

func (evidence *remoteEvidence) IsServerSuspected() bool {
	return evidence.latest.Load().GetIsServerSuspected()
}

func (evidence *remoteEvidence) HasLongPrefill() bool {
	return evidence.latest.Load().GetHasLongPrefill()
}

func (evidence *remoteEvidence) HasFreeSlot() bool { return evidence.latest.Load().GetHasFreeSlot() }

// Serve answers a replica's calls on an authenticated connection, until that ends or the runner is closed.
// It then closes the connection and detaches the attempts that the replica followed through it.
func (runner *Runner) Serve(connection net.Conn) error {
	session := &session{
		runner: runner, connection: connection, reader: newMessageReader(connection), followers: map[uint64]*follower{},
		flushNow: make(chan struct{}, 1),
	}
	runner.fences.beginAdmission()
	session.sendReport(&Report{Incarnation: runner.incarnation})
	runner.sessions.Store(session, nil)
	defer runner.sessions.Delete(session)

	ctx, cancel := context.WithCancel(runner.ctx)
	context.AfterFunc(ctx, func() { abortConnection(connection) })
	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		session.writePackets(ctx)
	})
	err := session.readCalls()
	cancel()
	writer.Wait()
	for _, follower := range session.followers {
		follower.detachAfter(int(session.silentTickCount.Load()))
	}
	return err
}

func (runner *Runner) listSessions(yield func(*session) bool) {
	runner.sessions.Range(func(key, _ any) bool { return yield(key.(*session)) })
}

func (session *session) readCalls() error {
	fences := &session.runner.fences
	fence, err := fences.finishAdmission(session)
	if err != nil {
		return err
	}
	defer fences.removeSession(fence, session)
	for {
		data, err := session.reader.readMessage()
		if err != nil {
			return err
		}
		var call Call
		if err := call.UnmarshalVT(data); err != nil {
			return fmt.Errorf("decode call: %w", err)
		}
		if err := fence.applyCall(session, &call); err != nil {
			return err
		}
	}
}

func (session *session) applyCall(call *Call) error {
	if call.StreamNumber == 0 {
		session.batchInterval.Store(call.BatchIntervalNanoseconds)
		if call.NoticeAnswer != NoticeAnswer_UNDECIDED {
			session.runner.notice.recordAnswer(call.NoticeAnswer)
		}
		return nil
	}
	found := session.followers[call.StreamNumber]
	if found == nil {
		evidence := new(remoteEvidence)
		found = &follower{
			session: session, streamNumber: call.StreamNumber, cluster: call.Cluster, evidence: evidence,
			observer: Observer{Evidence: evidence, IsFull: &evidence.isFull, batchInterval: &session.batchInterval},
		}
		session.followers[call.StreamNumber] = found
	}
	if call.Evidence != nil {
		found.evidence.latest.Store(call.Evidence)
		found.evidence.isFull.Store(call.Evidence.IsLeaderFull)
	}
	if err := session.openStream(call, found); err != nil {
		return err
	}
	found.Acknowledge(call.AcknowledgedOffset)
	if call.Preempt {
		found.Preempt()
	}
	if call.Stop {
		found.Stop()
	}
	if call.Release {
		found.Release()
	}
	if call.Release || call.Detach {
		found.Detach()
		delete(session.followers, call.StreamNumber)
	}
	if session.confirmStart(found, call); call.NeedsReceipt {
		session.sendReport(&Report{StreamNumber: call.StreamNumber, IsReceipt: true})
	}
	session.followerCount.Store(int64(len(session.followers)))
	return nil
}

// openStream applies the start or attach of call, if it has one.
func (session *session) openStream(call *Call, opened *follower) error {
	runner, start := session.runner, call.Start
	if call.PoolSettings != nil {
		session.poolSettings = new(engine.RemoteSettings)
		if err := json.Unmarshal(call.PoolSettings, session.poolSettings); err != nil {
			return fmt.Errorf("decode pool settings: %w", err)
		}
	}
	switch {
	case start == nil && call.Attach == nil && opened.attempt != nil:
	case opened.attempt != nil:
		return fmt.Errorf("stream_number=%d is already open", call.StreamNumber)
	case isValidTarget(call.Attach.GetTarget()):
		runner.attachAttempt(call.Attach, opened)
	case isValidTarget(start.GetTarget()) && start.Spec != nil && session.poolSettings != nil &&
		runner.options.OpenPool != nil:
		start.Spec.Traceparent = call.Traceparent
		pool := runner.options.OpenPool(session.poolSettings)
		runner.startAttempt(job{start: start, pool: pool, slotCount: int(call.SlotCount)}, opened)
	default:
		return errors.New("a call lacks its target, its request or the pool settings, or starts an attempt on a replica")
	}
	return nil
}

func isValidTarget(target *Target) bool { return len(target.GetId()) == len(request.ID{}) }

// scheduleUpdate has the follower's updates sent. The caller holds the attempt's mutex.
func (session *session) scheduleUpdate(scheduled *follower) {
	if scheduled.isScheduled {
		return
	}
	session.mutex.Lock()
	scheduled.isScheduled, session.pending = true, append(session.pending, scheduled)
	session.mutex.Unlock()
	if session.awaitsGathering.Store(true); session.runner.gatheringCount.Load() == 0 {
		session.endGathering()
	}
}

func (session *session) endGathering() {
	if session.awaitsGathering.Swap(false) {
		wakeup.Send(session.flushNow)
	}
}

// GatherBatches implements httpstream.Polling.GatherBatches: the updates of one poll share a packet to each leader.
func (runner *Runner) GatherBatches(poll func()) {
	runner.gatheringCount.Add(1)
	poll()
	runner.gatheringCount.Add(-1)
	for session := range runner.listSessions {
		session.endGathering()
	}
}

func (session *session) sendReport(report *Report) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.reports = append(session.reports, report)
	wakeup.Send(session.flushNow)
}

// writePackets puts everything that is pending into each packet, so that the attempts of one leader share their
// packets.
func (session *session) writePackets(ctx context.Context) {
	var packet []byte
	var followers []*follower
	report := Report{Update: new(Update)}
	for {
		select {
		case <-session.flushNow:
		case <-ctx.Done():
			return
		}
		report.Clock = session.runner.readClock()
		session.mutex.Lock()
		for _, queued := range session.reports {
			queued.Clock = report.Clock
			packet = appendMessage(packet, queued)
		}
		followers, session.pending, session.reports = session.pending, followers[:0], nil
		session.mutex.Unlock()

		for _, follower := range followers {
			follower.attempt.mutex.Lock()
			follower.isScheduled, report.StreamNumber = false, follower.streamNumber
			for follower.takeUpdateLocked(report.Update) {
				packet = appendMessage(packet, &report)
			}
			follower.attempt.mutex.Unlock()
		}
		clear(followers)
		report.Update.Events, report.Update.End = nil, nil
		if len(packet) == 0 {
			continue
		}
		session.idleTickCount.Store(0)
		if _, err := session.connection.Write(packet); err != nil {
			return
		}
		session.runner.packetCount.Add(1)
		packet = resetBuffer(packet)
	}
}

// checkLiveness runs once per tick. Neither end sends anything while the leader follows no attempt.
func (session *session) checkLiveness(detachTickCount int) {
	hasReceived := session.reader.hasReceived.Swap(false)
	if session.followerCount.Load() == 0 && !session.reader.isInLargeMessage.Load() {
		session.idleTickCount.Store(0)
		session.silentTickCount.Store(0)
		return
	}
	if hasReceived {
		session.silentTickCount.Store(0)
	} else if session.silentTickCount.Add(1) >= int64(detachTickCount) {
		abortConnection(session.connection)
	}
	if session.idleTickCount.Add(1) == heartbeatTickCount {
		session.sendReport(&Report{})
	}
}
