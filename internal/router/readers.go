package router

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// clientSubscription is a client's subscription. It fails once the replica no
// longer follows the shard, and counts as the request's reader while open.
type clientSubscription struct {
	*store.Subscription
	router    *Router
	id        request.ID
	isCounted bool
	// isLoad is set if the executor counts the subscription as a stream of this replica.
	isLoad bool
	// isDelivery is set for the keyless SDK call that holds the request.
	isDelivery bool
	// claim is the Summary.DeliveryClaimant under which that call holds it.
	claim string
}

func (subscription *clientSubscription) Read() (request.View, error) {
	view, err := subscription.Subscription.Read()
	if err == nil && !view.IsFinished() && !subscription.router.options.Node.IsCurrent(subscription.id.Shard()) {
		return request.View{}, executor.ErrNotCurrent
	}
	if subscription.isDelivery && IsClaimRevoked(subscription.claim, view) {
		return request.View{}, ErrDeliveryClaimed
	}
	return view, err
}

func (subscription *clientSubscription) Close() {
	subscription.Subscription.Close()
	if subscription.isCounted {
		subscription.isCounted = false
		subscription.router.readers.adjustCount(subscription.id, -1)
	}
	if subscription.isLoad {
		subscription.isLoad = false
		subscription.router.options.Executor.AddReaders(-1)
	}
}

// readerSet holds the local readers of live requests.
type readerSet struct {
	mutex sync.Mutex
	// counts keeps a zero count until it has been reported, so that a short read is not missed.
	counts map[request.ID]int
	polled map[request.ID]struct{}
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
func (readers *readerSet) collectReports() map[int]*executor.ReaderReport {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	defer maps.DeleteFunc(readers.counts, func(_ request.ID, count int) bool { return count == 0 })
	return buildReaderReports(maps.Keys(readers.counts))
}

// collectPollReports returns, by shard, the requests whose last client since the previous call only polled.
func (readers *readerSet) collectPollReports() map[int]*executor.ReaderReport {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	defer clear(readers.polled)
	return buildReaderReports(maps.Keys(readers.polled))
}

func buildReaderReports(ids iter.Seq[request.ID]) map[int]*executor.ReaderReport {
	reports := map[int]*executor.ReaderReport{}
	for id := range ids {
		shard := id.Shard()
		if reports[shard] == nil {
			reports[shard] = &executor.ReaderReport{Shard: uint32(shard)}
		}
		reports[shard].Ids = append(reports[shard].Ids, id[:])
	}
	return reports
}

// reportReaders tells the leaders which requests had a client since the previous call.
func (router *Router) reportReaders() {
	polled := router.readers.collectPollReports() // The leader must receive them last.
	router.sendReaderReports(transport.KindReaderReport, router.readers.collectReports())
	router.sendReaderReports(transport.KindPollReport, polled)
}

// countReader also tells the leader at once about a request that may be suspended.
func (router *Router) countReader(id request.ID, status request.Status) {
	if router.readers.adjustCount(id, 1); status == request.Status_PAUSED {
		router.sendReaderReports(transport.KindReaderReport, buildReaderReports(slices.Values([]request.ID{id})))
	}
}

func (router *Router) sendReaderReports(kind transport.Kind, reports map[int]*executor.ReaderReport) {
	for shard, report := range reports {
		if name, _ := router.options.Node.GetLeader(shard); name != "" {
			router.options.Transport.SendDeferred(name, kind, transport.MustMarshal(report))
		}
	}
}
