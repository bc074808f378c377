package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine"
)

const (
	// lostTickCount is the silence after which a leader gives up an attempt that another runner can continue. A live
	// runner is silent for at most heartbeatTickCount, so this tolerates a delay of 400 ms, or a TCP retransmission.
	lostTickCount = 8
	// pinnedLostTickCount applies instead to a pinned reply, whose request fails when the leader gives up.
	pinnedLostTickCount = 50
	// suspectedTickCount applies instead if the cell has found the sidecar's server down: one missed heartbeat.
	suspectedTickCount = heartbeatTickCount + 1
	// heartbeatsPerTimeout is the number of a leader's heartbeats, with its acknowledgements, in a detach timeout.
	heartbeatsPerTimeout = 5

	connectTimeout = 3 * time.Second
	// replicaConnectTimeout covers the handshake between replicas on the slowest supported links, which have 400 ms.
	replicaConnectTimeout = 6 * time.Second
	minRedialDelay        = 5 * time.Millisecond
	// maxBusyRedialDelay applies while attempts wait for the connection.
	maxBusyRedialDelay = tickInterval
	maxIdleRedialDelay = 2 * time.Second
)

// ErrRejected marks a dial error that a repetition would not change, such as a wrong secret.
var ErrRejected = errors.New("handshake rejected")

var errSilent = errors.New("no packet")

// link is a replica's connection to one runner in another process, which all its shard leaders share.
// It reconnects by itself, and then attaches to each attempt again at the offset that it has received.
type link struct {
	directory *Directory
	// name is a sidecar's URL or a replica's name.
	name      string
	isSidecar bool
	// isListed is set, under the directory's mutex, while a pool has slots on the sidecar.
	isListed atomic.Bool
	ctx      context.Context
	cancel   context.CancelFunc
	redial   chan struct{}
	// hasReceived is set by the bytes of any connection after its first report.
	hasReceived atomic.Bool
	// noticeIncarnation is that of the runner which has given notice, or 0.
	noticeIncarnation atomic.Uint64

	// mutex follows the mutex of the Directory.
	mutex sync.Mutex
	// connection is nil until the runner has sent its incarnation.
	connection       *linkConnection
	streams          map[uint64]*remoteStream
	lastStreamNumber uint64
	// pending holds the streams that have a call to send.
	pending                                              []*remoteStream
	silentTickCount, heartbeatTickCount, unusedTickCount int
}

// linkConnection is the state of one of a link's connections.
type linkConnection struct {
	net.Conn
	incarnation uint64
	// runnerClock is the last Report.clock.
	runnerClock atomic.Uint64
	// noticeAnswer is the NoticeAnswer of the next heartbeat.
	noticeAnswer atomic.Int32
	// link.mutex guards these fields.
	isWriting, needsFlush, needsHeartbeat bool
	tickCount                             int
	// The goroutine that writes owns these fields.
	packet        []byte
	poolSettings  engine.RemoteSettings
	batchInterval time.Duration
}

func (link *link) addStream(added *remoteStream, byteOffset uint64) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.lastStreamNumber, link.unusedTickCount = link.lastStreamNumber+1, 0
	added.link, added.number, added.sentOffset = link, link.lastStreamNumber, byteOffset
	added.receivedOffset.Store(byteOffset)
	added.refreshLocked()
	link.streams[added.number] = added
	link.markPendingLocked(added)
	if link.flushLocked(); link.connection == nil {
		wakeup.Send(link.redial)
	}
}

func (link *link) warmConnection() {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.connection == nil {
		wakeup.Send(link.redial)
	}
}

func (link *link) isReceiving() bool {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.connection != nil && len(link.streams) > 0 && link.silentTickCount < suspectedTickCount
}

// isConnectionUrgent is false once only the releases of lost attempts can be waiting for a connection. After a refusal
// that is at once, because the dials to hundreds of crashed sidecars would delay the recovery of their replies.
func (link *link) isConnectionUrgent(wasRefused bool) bool {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if wasRefused && !slices.ContainsFunc(slices.Collect(maps.Values(link.streams)), isFollowed) {
		return false
	}
	return len(link.streams) > 0 && link.silentTickCount <= pinnedLostTickCount
}

func isFollowed(stream *remoteStream) bool { return !stream.isReleased }

// markPendingLocked does nothing without a connection, because the next one begins with a call for every stream.
func (link *link) markPendingLocked(stream *remoteStream) {
	if !stream.isPending && !stream.awaitsReceipt && link.connection != nil {
		stream.isPending, link.pending = true, append(link.pending, stream)
	}
}

// flushLocked sends the pending calls. A goroutine exists only while there is something to write.
func (link *link) flushLocked() {
	connection := link.connection
	if connection == nil {
		return
	}
	if connection.needsFlush = true; !connection.isWriting {
		connection.isWriting = true
		go link.writeCalls(connection)
	}
}

func (link *link) writeCalls(connection *linkConnection) {
	for {
		calls, needsHeartbeat, isCurrent := link.takeCalls(connection)
		if !isCurrent {
			return
		}
		packet := connection.packet
		interval := time.Duration(link.directory.batchInterval.Load())
		if needsHeartbeat || interval != connection.batchInterval {
			answer := NoticeAnswer(connection.noticeAnswer.Swap(0))
			packet = appendMessage(packet, &Call{BatchIntervalNanoseconds: int64(interval), NoticeAnswer: answer})
			connection.batchInterval = interval
		}
		for _, call := range calls {
			link.completeCall(connection, call)
			packet = appendMessage(packet, call)
		}
		if len(packet) > 0 {
			if _, err := connection.Write(packet); err != nil {
				abortConnection(connection.Conn)
			}
		}
		connection.packet = resetBuffer(packet)
	}
}

// takeCalls returns false, and ends the writing, if no flush is due on connection.
func (link *link) takeCalls(connection *linkConnection) (calls []*Call, needsHeartbeat, isCurrent bool) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if connection.isWriting = connection.needsFlush && link.connection == connection; !connection.isWriting {
		return nil, false, false
	}
	for _, stream := range link.pending {
		if stream.isPending = false; link.streams[stream.number] != stream {
			continue
		}
		call := stream.takeCallLocked(connection.incarnation)
		call.RunnerClock, calls = connection.runnerClock.Load(), append(calls, call)
		// After a lost release, the runner would keep a pinned attempt for PinnedDetachTimeout.
		call.NeedsReceipt = stream.isReleased && !stream.hasEndedUnpinned.Load()
		if stream.awaitsReceipt = call.NeedsReceipt; !stream.awaitsReceipt && (stream.isReleased || stream.isDetached) {
			delete(link.streams, stream.number)
		}
	}
	needsHeartbeat = connection.needsHeartbeat
	link.pending, connection.needsFlush, connection.needsHeartbeat = nil, false, false
	return calls, needsHeartbeat, true
}

// completeCall adds what a sidecar, which has no configuration, needs with a start or an attach.
func (link *link) completeCall(connection *linkConnection, call *Call) {
	options, start := &link.directory.options, call.Start
	if link.isSidecar && (start != nil || call.Attach != nil) {
		call.Cluster = options.GetClusterID()
	}
	if start == nil {
		return
	}
	pool := options.GetPool(start.Target.Model)
	call.SlotCount = uint32(link.directory.getSlotCount(start.Target))
	call.Traceparent = pool.BuildTraceparent(start.Target.getID(), int(start.Target.AttemptNumber), start.Spec)
	described := profile.Description{
		Profile: start.DecodeProfile(), Prefill: time.Duration(start.DescribedPrefillNanoseconds),
	}
	if settings := pool.BuildRemoteSettings(described); settings != connection.poolSettings {
		call.PoolSettings, _ = json.Marshal(settings) // It holds only strings and numbers.
		connection.poolSettings = settings
	}
}

// maintainConnection runs until the link is closed.
func (link *link) maintainConnection() {
	for delays := timing.NewBackoff(minRedialDelay, maxIdleRedialDelay); link.ctx.Err() == nil; {
		startTime := time.Now()
		wasConnected, err := link.runConnection()
		// A firewall can refuse the connections to a live runner, so a refusal moves only what another can continue.
		wasRefused := !wasConnected && (errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, ErrRejected))
		if wasRefused {
			link.failStreams(err, false, func(stream *remoteStream) bool { return !stream.isReleased && !stream.isPinned.Load() })
		}
		if wasConnected && time.Since(startTime) > maxBusyRedialDelay {
			delays.Reset()
			continue
		}
		delay := delays.NextBackOff()
		if link.isConnectionUrgent(wasRefused) {
			timing.Sleep(link.ctx, min(delay, maxBusyRedialDelay))
			continue
		}
		select {
		case <-time.After(delay):
		case <-link.redial:
		case <-link.ctx.Done():
		}
	}
}

func (link *link) runConnection() (wasConnected bool, err error) {
	startTime, timeout := time.Now(), replicaConnectTimeout
	if link.isSidecar {
		timeout = connectTimeout
	}
	dialContext, cancel := context.WithTimeout(link.ctx, timeout)
	defer cancel()
	socket, err := link.dialRunner(dialContext)
	if err != nil {
		return false, err
	}
	defer abortConnection(socket)
	defer context.AfterFunc(link.ctx, func() { abortConnection(socket) })()
	keepOpen := context.AfterFunc(dialContext, func() { abortConnection(socket) })
	reader := newMessageReader(socket)
	var greeting Report
	data, err := reader.readMessage()
	if err != nil || !keepOpen() || greeting.UnmarshalVT(data) != nil {
		return false, fmt.Errorf("no greeting from the runner: %w", err)
	}
	// The greeting does not count against the silence, so that connections that carry nothing else cannot hide a loss.
	reader.hasReceived = &link.hasReceived
	link.failStreams(errors.New("it has restarted"), true, func(stream *remoteStream) bool {
		return stream.incarnation != 0 && stream.incarnation != greeting.Incarnation
	})
	link.endNoticeAfterRestart(greeting.Incarnation)
	hello := link.directory.newHello(link.name)
	connection := &linkConnection{Conn: socket, incarnation: greeting.Incarnation, packet: appendMessage(nil, hello)}
	connection.runnerClock.Store(greeting.Clock)
	// The first answer takes a round trip, of which the handshake has taken several.
	connection.tickCount = -int(time.Since(startTime) / 3 / tickInterval)
	link.setConnection(connection)
	defer link.setConnection(nil)
	return true, link.readReports(connection, reader)
}

func (link *link) setConnection(connection *linkConnection) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.connection, link.pending = connection, nil; connection != nil {
		connection.runnerClock.Store(link.backdateGreetingLocked(connection.runnerClock.Load()))
	}
	for number, stream := range link.streams {
		if stream.isDetached && !stream.isReleased {
			delete(link.streams, number)
			continue
		}
		stream.isOpen, stream.isPending, stream.awaitsReceipt, stream.sentEvidence = false, false, false, evidenceValues{}
		link.markPendingLocked(stream)
	}
	link.flushLocked()
}

// readReports allocates nothing for an update without an End.
func (link *link) readReports(connection *linkConnection, reader *messageReader) error {
	var report Report
	var update Update
	for {
		data, err := reader.readMessage()
		if err != nil {
			return err
		}
		update, report = Update{}, Report{Update: &update}
		err = report.UnmarshalVTUnsafe(data)
		if err == nil && (update.End != nil || report.Detached != nil) {
			update, report = Update{}, Report{Update: &update}
			err = report.UnmarshalVT(data) // These outlive the buffer.
		}
		if err != nil {
			return fmt.Errorf("decode report: %w", err)
		}
		connection.runnerClock.Store(report.Clock)
		if report.Detached != nil {
			link.releaseIfClosed(report.Detached)
		}
		if report.IsNotice {
			link.answerNotice(connection)
		}
		link.mutex.Lock()
		if report.IsReceipt {
			delete(link.streams, report.StreamNumber)
		}
		stream := link.streams[report.StreamNumber]
		link.mutex.Unlock()
		switch {
		case stream == nil:
		case report.NeedsConfirmation:
			link.repeatCall(stream, &report)
		case !stream.deliverUpdate(&update):
			return fmt.Errorf("update at byte_offset=%d, expected %d", update.ByteOffset, stream.receivedOffset.Load())
		}
	}
}

// failStreams ends the selected streams for their observers. Unless isGone is set the runner may
// still run their attempts, so each stream remains until a connection has carried its release.
func (link *link) failStreams(cause error, isGone bool, isSelected func(*remoteStream) bool) {
	ends := map[*remoteStream]*End{}
	link.mutex.Lock()
	for number, stream := range link.streams {
		if !isSelected(stream) {
			continue
		}
		isUnreached := stream.start != nil
		ends[stream] = &End{
			Reason: getLossReason(link.isSidecar), Error: fmt.Sprintf("runner %s is lost: %v", link.name, cause),
			IsUnreached: isUnreached, IsRunnerLost: !isGone && !isUnreached,
			IsUnanswered: errors.Is(cause, errSilent) && stream.isStartedHere && link.silentTickCount >= stream.tickCount,
		}
		if isGone || isUnreached {
			delete(link.streams, number)
		} else if !stream.isDetached { // A detached attempt is the successor's, and its call is already pending.
			stream.isReleased = true
			link.markPendingLocked(stream)
		}
	}
	link.mutex.Unlock()
	for stream, end := range ends {
		stream.deliverEnd(end)
	}
}

// checkLiveness runs once per tick, and returns the number of attempts that the link follows.
func (link *link) checkLiveness() (streamCount int) {
	streamCount, silentTickCount := link.advanceTick()
	if silentTickCount < suspectedTickCount || streamCount == 0 {
		return streamCount
	}
	cause := fmt.Errorf("%w for %s", errSilent, time.Duration(silentTickCount)*tickInterval)
	link.failStreams(cause, false, func(stream *remoteStream) bool {
		if stream.tickCount < stream.leaseEndTickCount {
			return false
		}
		tickLimit := lostTickCount
		if stream.isPinned.Load() {
			tickLimit = pinnedLostTickCount
		} else if link.isSidecar && stream.evidence.isSuspected {
			return !stream.isReleased
		}
		return !stream.isReleased && min(silentTickCount, stream.tickCount) >= tickLimit
	})
	return streamCount
}

// advanceTick sends what is due, and replaces a silent connection, because TCP's backoff outlasts a partition.
func (link *link) advanceTick() (streamCount, silentTickCount int) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.silentTickCount++
	if link.hasReceived.Swap(false) || len(link.streams) == 0 {
		link.silentTickCount = 0
	}
	if link.heartbeatTickCount++; len(link.streams) == 0 {
		link.heartbeatTickCount = 0
		return 0, 0
	}
	isHeartbeatDue := link.heartbeatTickCount >= getDetachTickCount(link.isSidecar)/heartbeatsPerTimeout
	needsFlush := isHeartbeatDue
	for _, stream := range link.streams {
		if stream.tickCount++; !stream.isReleased {
			streamCount++
		}
		isDue := stream.refreshLocked()
		if isDue || isHeartbeatDue && stream.acknowledgedOffset.Load() > stream.sentOffset {
			link.markPendingLocked(stream)
		}
		needsFlush = needsFlush || isDue
	}
	connection := link.connection
	if connection == nil {
		return streamCount, link.silentTickCount
	}
	if connection.tickCount++; min(link.silentTickCount, connection.tickCount) >= lostTickCount {
		link.connection = nil // The releases of the lost attempts must wait for the next connection.
		link.directory.hasSilentConnection.Store(true)
		abortConnection(connection.Conn)
	}
	if isHeartbeatDue {
		link.heartbeatTickCount, connection.needsHeartbeat = 0, true
	}
	if needsFlush {
		link.flushLocked()
	}
	return streamCount, link.silentTickCount
}

// isUnused reports whether the link has had no stream for a detach timeout, or only releases that the runner's own
// timeout has made unnecessary. The delay lets the last release arrive before the connection is reset.
func (link *link) isUnused() bool {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	for _, stream := range link.streams {
		if !stream.isReleased {
			return false
		}
	}
	link.unusedTickCount++
	return link.unusedTickCount > getDetachTickCount(link.isSidecar)
}
