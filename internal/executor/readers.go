package executor

import (
	"sync"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// reportsPerGracePeriod is the number of reader reports that a request must miss to be abandoned.
// Counting reports instead of time keeps a pause of the leader from cancelling anything.
const reportsPerGracePeriod = 30

// clientSubscription is a client's subscription. It fails once the replica no
// longer follows the shard, and keeps an abandonable request alive while open.
type clientSubscription struct {
	*store.Subscription
	service       *Service
	id            request.ID
	isAbandonable bool
}

func (subscription *clientSubscription) Read() (request.View, error) {
	view, err := subscription.Subscription.Read()
	if err == nil && !view.IsFinished() && !subscription.service.options.Node.IsCurrent(subscription.id.Shard()) {
		return request.View{}, errNotCurrent
	}
	return view, err
}

func (subscription *clientSubscription) Close() {
	subscription.Subscription.Close()
	if subscription.isAbandonable {
		subscription.isAbandonable = false
		subscription.service.readers.adjustCount(subscription.id, -1)
	}
}

// readerSet counts the local readers of abandonable requests.
type readerSet struct {
	mutex sync.Mutex
	// counts keeps a zero count until it has been reported, so that a short poll is not missed.
	counts map[request.ID]int
}

func (readers *readerSet) adjustCount(id request.ID, delta int) {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	readers.counts[id] += delta
}

// collectReports returns, by shard, the requests that had a reader since the previous call.
func (readers *readerSet) collectReports() map[int]*ReaderReport {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	reports := map[int]*ReaderReport{}
	for id, count := range readers.counts {
		shard := id.Shard()
		if reports[shard] == nil {
			reports[shard] = &ReaderReport{Shard: uint32(shard)}
		}
		reports[shard].Ids = append(reports[shard].Ids, id[:])
		if count == 0 {
			delete(readers.counts, id)
		}
	}
	return reports
}

// exchangeReaderReports reports the local readers and cancels the led requests that nobody reads.
func (service *Service) exchangeReaderReports() {
	for shard, report := range service.readers.collectReports() {
		if name, _ := service.options.Node.GetLeader(shard); name != "" {
			service.options.Transport.Send(name, kindReaderReport, transport.MustMarshal(report))
		}
	}
	for leader := range service.listLeaders {
		leader.visitJobs(func(job *job) {
			if job.isAbandonable && job.missedReportCount.Add(1) > reportsPerGracePeriod {
				job.abort(newAbandonedFailure(service.options.AbandonAfter))
			}
		})
	}
}

func (service *Service) handleReaderReport(from string, payload []byte) {
	var report ReaderReport
	if err := report.UnmarshalVTUnsafe(payload); err != nil {
		service.options.Logger.Warn("invalid reader report", "peer", from, "error", err)
		return
	}
	leader := service.getLeader(int(report.Shard))
	if leader == nil {
		return
	}
	for _, id := range report.Ids {
		if job := leader.findJob(request.ID(id)); job != nil {
			job.missedReportCount.Store(0)
		}
	}
}
