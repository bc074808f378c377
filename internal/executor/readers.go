package executor

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
)

// kindPollReport carries a ReaderReport of the requests that were only polled.
const kindPollReport transport.Kind = 79

// The leader counts missed reports instead of time, so that its own pause affects no request.
const (
	minReportInterval = time.Millisecond
	maxReportInterval = 500 * time.Millisecond
	// minReportsPerGracePeriod shortens the interval for a short AbandonAfter.
	minReportsPerGracePeriod = 30
	// readerlessReportCount is the number of missed reports after which a request has no reader.
	readerlessReportCount = 4
)

// clientSubscription is a client's subscription. It fails once the replica no
// longer follows the shard, and counts as the request's reader while open.
type clientSubscription struct {
	*store.Subscription
	service   *Service
	id        request.ID
	isCounted bool
	// isDelivery is set for the keyless SDK call that holds the request.
	isDelivery bool
	// claim is the Summary.DeliveryClaimant under which that call holds it.
	claim string
}

func (subscription *clientSubscription) Read() (request.View, error) {
	view, err := subscription.Subscription.Read()
	if err == nil && !view.IsFinished() && !subscription.service.options.Node.IsCurrent(subscription.id.Shard()) {
		return request.View{}, errNotCurrent
	}
	if subscription.isDelivery && isClaimRevoked(subscription.claim, view) {
		return request.View{}, errDeliveryClaimed
	}
	return view, err
}

func (subscription *clientSubscription) Close() {
	subscription.Subscription.Close()
	if subscription.isCounted {
		subscription.isCounted = false
		subscription.service.readers.adjustCount(subscription.id, -1)
	}
}

// readerSet holds the local readers of live requests.
type readerSet struct {
	mutex sync.Mutex
	// counts keeps a zero count until it has been reported, so that a short read is not missed.
	counts map[request.ID]int
	polled map[request.ID]struct{}
}

// GetReaderCount returns the number of this replica's calls, streamed or not, that follow a live request.
func (service *Service) GetReaderCount() (total int) {
	service.readers.mutex.Lock()
	defer service.readers.mutex.Unlock()
	for _, count := range service.readers.counts {
		total += count
	}
	return total
}

func (readers *readerSet) adjustCount(id request.ID, delta int) {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	readers.counts[id] += delta
	delete(readers.polled, id)
}

func (readers *readerSet) recordPoll(id request.ID) {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	if readers.counts[id] == 0 {
		readers.counts[id], readers.polled[id] = 0, struct{}{}
	}
}

// collectReports returns, by shard, the requests that were read or polled since the previous call.
func (readers *readerSet) collectReports() map[int]*ReaderReport {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	defer maps.DeleteFunc(readers.counts, func(_ request.ID, count int) bool { return count == 0 })
	return buildReaderReports(maps.Keys(readers.counts))
}

// collectPollReports returns, by shard, the requests whose last client since the previous call only polled.
func (readers *readerSet) collectPollReports() map[int]*ReaderReport {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	defer clear(readers.polled)
	return buildReaderReports(maps.Keys(readers.polled))
}

func buildReaderReports(ids iter.Seq[request.ID]) map[int]*ReaderReport {
	reports := map[int]*ReaderReport{}
	for id := range ids {
		shard := id.Shard()
		if reports[shard] == nil {
			reports[shard] = &ReaderReport{Shard: uint32(shard)}
		}
		reports[shard].Ids = append(reports[shard].Ids, id[:])
	}
	return reports
}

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
}

func (subscribers *subscriberState) initialize(summary *request.Summary) {
	subscribers.isAbandonable, subscribers.isPolled = summary.IsAbandonable(), summary.WasPolled
	subscribers.inheritedPollClock = summary.PollClock
}

func (service *Service) startReaderTracking(ctx context.Context) {
	service.readers.counts, service.readers.polled = map[request.ID]int{}, map[request.ID]struct{}{}
	for _, kind := range []transport.Kind{kindReaderReport, kindPollReport} {
		service.options.Transport.HandleMessage(kind, func(from string, payload []byte) {
			service.handleReaderReport(from, payload, kind == kindPollReport)
		})
	}
	gracePeriod := max(service.options.AbandonAfter, minReportsPerGracePeriod*minReportInterval)
	interval := min(gracePeriod/minReportsPerGracePeriod, maxReportInterval)
	service.workers.Go(func() {
		timing.RunPeriodically(ctx, interval, func() {
			polled := service.readers.collectPollReports() // The leader must receive them last.
			service.sendReaderReports(kindReaderReport, service.readers.collectReports())
			service.sendReaderReports(kindPollReport, polled)
			service.checkReaders(int64(gracePeriod / interval))
		})
	})
}

// countReader also tells the leader at once about a request that may be suspended.
func (service *Service) countReader(id request.ID, status request.Status) {
	if service.readers.adjustCount(id, 1); status == request.Status_PAUSED {
		service.sendReaderReports(kindReaderReport, buildReaderReports(slices.Values([]request.ID{id})))
	}
}

func (service *Service) sendReaderReports(kind transport.Kind, reports map[int]*ReaderReport) {
	for shard, report := range reports {
		if name, _ := service.options.Node.GetLeader(shard); name != "" {
			service.options.Transport.SendDeferred(name, kind, transport.MustMarshal(report))
		}
	}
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
	if isAbandoned {
		job.post(lifecycle.Aborted{Failure: lifecycle.NewAbandonedFailure(job.leader.service.options.AbandonAfter)})
	}
	isPolled := subscribers.isPolled || subscribers.hasReceivedPoll && subscribers.reportCountSincePoll <= graceReportCount
	isReaderless := isAbandoned || subscribers.missedReportCount >= readerlessReportCount && !isPolled
	if reservation := job.reservation.Load(); reservation != nil {
		reservation.SetLowPriority(isReaderless || job.spec.LowPriority)
	}
	// A request without a token keeps its claim, so that it starts within max_wait. One on an inactive server
	// keeps its slot, because it could not return there and may exceed the context of all others.
	if isReaderless && job.GetTokenCount() > 0 && !job.isOnInactiveServer() {
		subscribers.isLost = true
		job.post(lifecycle.ReaderLost{})
	}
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
	if !isPoll && job.getReader() != replica {
		job.reader.Store(&replica)
	}
}
