package runner

import (
	"context"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
)

// A sidecar cannot know whether paused replies depend on its server. So it gives the replicas notice of its shutdown,
// and refuses attempts only once one of them has answered that no reply does.

const (
	// noticeAnswerTickCount is the time without an answer after which a sidecar leaves. It covers several
	// elections, and leaves most of a spot notice of 30 s for moving the replies.
	noticeAnswerTickCount = 100
	// noticePollInterval is the delay with which a sidecar acts on an answer.
	noticePollInterval = 10 * time.Millisecond
)

// notice is a runner's state of that exchange.
type notice struct {
	isGiven, mayLeave   atomic.Bool
	unansweredTickCount atomic.Int64
}

// GiveNotice announces the end of the server until the runner is closed. It returns once no reply needs another
// attempt there, no replica answers, or ctx ends.
func (runner *Runner) GiveNotice(ctx context.Context) {
	runner.notice.isGiven.Store(true)
	for runner.repeatNotice(); !runner.notice.mayLeave.Load() && timing.Sleep(ctx, noticePollInterval); {
	}
}

// repeatNotice runs once per tick.
func (runner *Runner) repeatNotice() {
	if !runner.notice.isGiven.Load() {
		return
	}
	hasSession := false
	for session := range runner.listSessions {
		hasSession = true
		session.sendReport(&Report{IsNotice: true})
	}
	if runner.notice.unansweredTickCount.Add(1) > noticeAnswerTickCount || !hasSession {
		runner.notice.mayLeave.Store(true)
	}
}

// recordAnswer prefers LEAVE, because a replica that is cut off from its peers would never stop answering STAY.
func (notice *notice) recordAnswer(answer NoticeAnswer) {
	if notice.unansweredTickCount.Store(0); answer == NoticeAnswer_LEAVE {
		notice.mayLeave.Store(true)
	}
}

// answerNotice answers Report.is_notice.
func (link *link) answerNotice(connection *linkConnection) {
	link.noticeIncarnation.Store(connection.incarnation)
	answer := NoticeAnswer_LEAVE
	if receiveNotice := link.directory.options.ReceiveNotice; receiveNotice != nil {
		answer = receiveNotice(link.name)
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	connection.noticeAnswer.Store(int32(answer))
	connection.needsHeartbeat = true
	link.flushLocked()
}

// endNoticeAfterRestart takes the incarnation of a new connection's runner.
func (link *link) endNoticeAfterRestart(incarnation uint64) {
	previous, endNotice := link.noticeIncarnation.Swap(0), link.directory.options.EndNotice
	if previous != 0 && previous != incarnation && endNotice != nil {
		endNotice(link.name)
	}
}
