package catalogservice

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/controller"
	"lengthwise/internal/catalog/profile"
)

// outageRetryInterval is the period at which a report is repeated until the catalog shows its effect.
const outageRetryInterval = 250 * time.Millisecond

// outageQueue holds the outages that this replica has seen and the catalog does not show yet.
type outageQueue struct {
	mutex   sync.Mutex
	outages map[controller.ServerKey]controller.Outage
	// replies holds the reports of ReportReply that have not been sent.
	replies map[controller.ServerKey]controller.ReplyReport
	// notices holds those of ReceiveNotice that have not been sent.
	notices map[controller.Notice]bool
	added   chan struct{}
}

func (queue *outageQueue) initialize() {
	queue.outages, queue.added = map[controller.ServerKey]controller.Outage{}, make(chan struct{}, 1)
	queue.replies, queue.notices = map[controller.ServerKey]controller.ReplyReport{}, map[controller.Notice]bool{}
}

func (queue *outageQueue) addOutage(outage controller.Outage) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if earlier := queue.outages[outage.ServerKey]; earlier.Epoch < outage.Epoch || outage.IsProfileWrong {
		queue.outages[outage.ServerKey] = outage
		wakeup.Send(queue.added)
	}
}

// listPending forgets the outages of servers that have left service since.
func (queue *outageQueue) listPending(current *catalog.Catalog) (pending []controller.Outage) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for key, outage := range queue.outages {
		server := current.FindPool(key.Model).FindServer(key.URL)
		if server != nil && server.State == catalog.InService && server.Epoch == outage.Epoch {
			pending = append(pending, outage)
		} else {
			delete(queue.outages, key)
		}
	}
	return pending
}

// ReportOutage has a server that was in service in epoch identified and described again. It does not block.
func (service *Service) ReportOutage(model, url string, epoch uint64) {
	service.outages.addOutage(controller.Outage{ServerKey: controller.ServerKey{Model: model, URL: url}, Epoch: epoch})
}

// ReportMismatch has a server described again, because a reply has contradicted its profile. It does not block.
func (service *Service) ReportMismatch(model, url string) {
	if server := service.GetCatalog().FindPool(model).FindServer(url); server != nil {
		key := controller.ServerKey{Model: model, URL: url}
		service.outages.addOutage(controller.Outage{ServerKey: key, Epoch: server.Epoch, IsProfileWrong: true})
	}
}

// ReportReply passes on the model that a reply has named, or "", and what it has shown of a token limit. It does not
// block. If the report is lost, a later reply repeats it.
func (service *Service) ReportReply(model, url, name string, limit profile.TokenLimitBound) {
	if server := service.GetCatalog().FindPool(model).FindServer(url); server != nil {
		queue, key := &service.outages, controller.ServerKey{Model: model, URL: url}
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		if earlier := queue.replies[key]; earlier.Epoch == server.Epoch {
			name, limit = cmp.Or(name, earlier.Name), limit.Merge(earlier.TokenLimit)
		}
		queue.replies[key] = controller.ReplyReport{ServerKey: key, Epoch: server.Epoch, Name: name, TokenLimit: limit}
		wakeup.Send(queue.added)
	}
}

func (queue *outageQueue) takeReplyReports() []controller.ReplyReport {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	defer clear(queue.replies)
	return slices.Collect(maps.Values(queue.replies))
}

func (service *Service) sendOutages() {
	for service.ctx.Err() == nil {
		if reports := service.outages.takeReplyReports(); len(reports) > 0 {
			_, _ = service.callController(service.ctx, command{ReplyReports: reports})
		}
		if notices := service.outages.takeNotices(); len(notices) > 0 {
			_, _ = service.callController(service.ctx, command{Notices: notices}) // The sidecars repeat them.
		}
		var retry <-chan time.Time
		if pending := service.outages.listPending(service.GetCatalog()); len(pending) > 0 {
			_, _ = service.callController(service.ctx, command{Outages: pending}) // The catalog shows the success.
			retry = time.After(outageRetryInterval)
		}
		select {
		case <-service.outages.added:
		case <-retry:
		case <-service.ctx.Done():
		}
	}
}
