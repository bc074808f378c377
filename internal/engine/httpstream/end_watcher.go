package httpstream

import (
	"context"
	"time"

	"lengthwise/internal/base/nonblocking"
)

// endWatchDuration is the age up to which a poll's delay exceeds 1% of a response's duration.
const endWatchDuration = 100 * PollInterval

// endWatcher reads the end of a polled response at once if it comes within endWatchDuration. Engines send the last
// token, the usage and the terminator together, so the socket wakes the response's goroutine if it holds much more
// than a poll usually finds.
// Polling continues regardless, so a wrong threshold costs a wake-up or a poll's delay. See journal/upstream-token-path.md.
type endWatcher struct {
	response *Response
	poller   *poller
	// needsThreshold is guarded by poller.mutex.
	needsThreshold bool
}

// calibrate follows each poll. The first that finds data sets the threshold, between one and two such reads.
// With a readPeriod of several cycles, a read finds more than the end has, so every wake-up would be in vain.
func (watcher *endWatcher) calibrate(readPeriod int) {
	switch socket := watcher.response.connection.socket; {
	case readPeriod > 1 && socket.wakeupThreshold < maxWakeupThreshold:
		socket.setWakeupThreshold(maxWakeupThreshold)
	case readPeriod == 1 && watcher.needsThreshold && socket.lastReadSize > 0:
		watcher.needsThreshold = false
		socket.setWakeupThreshold(socket.lastReadSize * 3 / 2)
	}
}

// watchUntil returns at deadline, or earlier if the polling or ctx ends or the socket has no threshold.
func (watcher *endWatcher) watchUntil(ctx context.Context, deadline time.Time) {
	connection, poller := watcher.response.connection, watcher.poller
	socket := connection.socket
	if !time.Now().Before(deadline) {
		return
	}
	poller.mutex.Lock()
	isPolled := poller.poll != nil
	watcher.needsThreshold, poller.onEnd = true, func() { _ = socket.SetReadDeadline(time.Unix(1, 0)) }
	_ = socket.SetReadDeadline(deadline)
	poller.mutex.Unlock()
	for isPolled && ctx.Err() == nil && nonblocking.WaitForWakeup(socket.nonblockingConn) {
		_, isPolled = poller.run(watcher.response.client.pollers.getCycle(time.Now()))
		poller.mutex.Lock()
		socket.setWakeupThreshold(socket.wakeupThreshold * 3 / 2) // It was too low, unless the polling has ended.
		poller.mutex.Unlock()
	}
	poller.mutex.Lock()
	watcher.needsThreshold, poller.onEnd = false, nil
	socket.setWakeupThreshold(maxWakeupThreshold)
	poller.mutex.Unlock()
	if _ = socket.SetReadDeadline(time.Time{}); ctx.Err() != nil {
		// ctx ends before its AfterFunc begins. Until then, Close would keep the interrupted connection for reuse.
		<-watcher.response.interrupted
		connection.interrupt() // The deadlines above may have replaced that of the interruption.
	}
}
