package executor

import (
	"context"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
)

// The leader counts missed reports instead of time, so that its own pause affects no request.
const (
	minReportInterval = time.Millisecond
	maxReportInterval = 500 * time.Millisecond
	// minReportsPerGracePeriod shortens the interval for a short AbandonAfter.
	minReportsPerGracePeriod = 30
	// readerlessReportCount is the number of missed reports after which a request has no reader.
	readerlessReportCount = 4
)

// subscriberState is what a job's leader knows about its clients. The leader's mutex guards it.
type subscriberState struct {
	isAbandonable     bool
	missedReportCount int64
	// reportCountSincePoll counts the report intervals since the last status call, if hasReceivedPoll is set.
	reportCountSincePoll int64
	hasReceivedPoll      bool
	// isPolled reports that the last client only polled. It may do so as rarely as AbandonAfter allows.
	isPolled bool
	// inheritedPollClock is Summary.PollClock until this leader receives a report.
	inheritedPollClock int64
	// isLost is set while the job has been told that it has no reader.
	isLost bool
	// unreachableReplica is the cause of the last loss. A replica that resumes reports its streams once more before it
	// aborts them, so the cause holds until reportCountSinceLoss reaches readerlessReportCount.
	unreachableReplica   string
	reportCountSinceLoss int64
	unread               unreadState
}

func (subscribers *subscriberState) initialize(summary *request.Summary) {
	subscribers.isAbandonable, subscribers.isPolled = summary.IsAbandonable(), summary.WasPolled
	subscribers.inheritedPollClock = summary.PollClock
	inherited := time.Duration(summary.UnreadDuration) * time.Microsecond
	subscribers.unread = unreadState{inherited: inherited, isProposed: inherited > 0}
}

func (service *Service) startReaderTracking(ctx context.Context) {
	for _, kind := range []transport.Kind{transport.KindReaderReport, transport.KindPollReport} {
		service.options.Transport.HandleMessage(kind, func(from string, payload []byte) {
			service.handleReaderReport(from, payload, kind == transport.KindPollReport)
		})
	}
	gracePeriod, interval := service.getGracePeriod(), service.GetReportInterval()
	service.workers.Go(func() {
		timing.RunPeriodically(ctx, interval, func() { service.checkReaders(int64(gracePeriod / interval)) })
	})
}

func (service *Service) getGracePeriod() time.Duration {
	return max(service.options.AbandonAfter, minReportsPerGracePeriod*minReportInterval)
}

// GetReportInterval returns the interval at which the leaders expect a ReaderReport for each request that is read.
func (service *Service) GetReportInterval() time.Duration {
	return min(service.getGracePeriod()/minReportsPerGracePeriod, maxReportInterval)
}

// checkReaders makes the abandonable requests that nobody reads yield, then suspends them, and later cancels them.
func (service *Service) checkReaders(graceReportCount int64) {
	for leader := range service.listLeaders {
		leader.visitJobs(func(job *job) {
			if job.acknowledgeOutput(); job.subscribers.isAbandonable {
				job.checkReaders(graceReportCount)
			}
		})
	}
}

func (job *job) checkReaders(graceReportCount int64) {
	subscribers := &job.subscribers
	subscribers.missedReportCount++
	subscribers.reportCountSincePoll++
	job.expireInheritedPoll()
	isAbandoned := subscribers.missedReportCount > graceReportCount
	isPolled := subscribers.isPolled || subscribers.hasReceivedPoll && subscribers.reportCountSincePoll <= graceReportCount
	isReaderless := isAbandoned || subscribers.missedReportCount >= readerlessReportCount && !isPolled
	if isAbandoned || isReaderless && job.countUnreadTime(graceReportCount) {
		job.post(lifecycle.Aborted{Failure: lifecycle.NewAbandonedFailure(job.leader.service.options.AbandonAfter)})
	}
	if reservation := job.reservation.Load(); reservation != nil {
		reservation.SetLowPriority(isReaderless || job.spec.LowPriority)
	}
	// A request without a token keeps its claim, so that it starts within max_wait. One on the last server of
	// its profile keeps its slot, because it could not return there.
	if isReaderless && job.GetTokenCount() > 0 && !job.isOnLastServer() {
		if !subscribers.isLost && (subscribers.unreachableReplica == "" || subscribers.reportCountSinceLoss >= readerlessReportCount) {
			subscribers.unreachableReplica = job.findUnreachableReader()
		}
		subscribers.isLost, subscribers.reportCountSinceLoss = true, 0
		job.post(lifecycle.ReaderLost{UnreachableReplica: subscribers.unreachableReplica})
	}
}

// findUnreachableReader returns the client's replica if it is not connected. A leader that has had no report does not
// know that replica, and names a silent one.
func (job *job) findUnreachableReader() string {
	peers, reader := job.leader.service.options.Transport, job.getReader()
	if reader == "" {
		for _, peer := range peers.GetStatus() {
			if peer.State == transport.Silent {
				return peer.Name
			}
		}
	} else if peers.GetPeerState(reader) != transport.Connected {
		return reader
	}
	return ""
}

func (service *Service) handleReaderReport(from string, payload []byte, isPoll bool) {
	var report ReaderReport
	if err := report.UnmarshalVTUnsafe(payload); err != nil {
		service.options.Logger.Warn("invalid reader report", "peer", from, "error", err)
		return
	}
	leader := service.getLeader(int(report.Shard))
	if leader == nil {
		return
	}
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	for _, id := range report.Ids {
		if job := leader.jobs[request.ID(id)]; job != nil {
			job.recordReader(from, isPoll)
		}
	}
}

func (job *job) recordReader(replica string, isPoll bool) {
	subscribers := &job.subscribers
	if subscribers.isLost {
		job.post(lifecycle.ReaderReturned{})
	}
	subscribers.missedReportCount, subscribers.isPolled, subscribers.isLost = 0, isPoll, false
	subscribers.inheritedPollClock = 0
	subscribers.reportCountSinceLoss++
	job.resetUnreadTime()
	if !isPoll && job.getReader() != replica {
		job.reader.Store(&replica)
	}
}
