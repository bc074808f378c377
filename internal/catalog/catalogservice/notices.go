package catalogservice

import (
	"maps"
	"slices"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/controller"
)

// ReceiveNotice passes on that the sidecar at url is shutting down, and does not block. isNeeded tells that unfinished
// replies can run only on leaving servers such as this one. Without either result, the catalog lacks the notice, or
// the absence of such replies has yet to be confirmed.
func (service *Service) ReceiveNotice(url string) (isNeeded, mayLeave bool) {
	mayLeave = true
	for pool := range service.GetCatalog().ListPools() {
		server := pool.FindServer(url)
		if server == nil || server.Profile == 0 {
			continue
		}
		if server.State == catalog.InService {
			key := controller.ServerKey{Model: pool.Model, URL: url}
			service.outages.addNotice(controller.Notice{ServerKey: key, Epoch: server.Epoch})
		}
		profileKey := controller.ProfileKey{Model: pool.Model, ID: server.Profile}
		isReplaceable := pool.FindProfile(server.Profile).ServerCount > 0
		hasDependentReplies := !isReplaceable && service.load.GetLoad().LiveProfiles[profileKey]
		isNeeded = isNeeded || hasDependentReplies && server.IsLastResort()
		mayLeave = mayLeave && !hasDependentReplies && !server.IsActive() &&
			(isReplaceable || service.isProfileUnused(profileKey))
	}
	return isNeeded, mayLeave
}

// EndNotice has a server examined again whose sidecar has restarted after its notice. It does not block.
func (service *Service) EndNotice(url string) {
	for pool := range service.GetCatalog().ListPools() {
		if server := pool.FindServer(url); server != nil && server.Process.IsShuttingDown {
			service.ReportOutage(pool.Model, url, server.Epoch)
		}
	}
}

func (queue *outageQueue) addNotice(notice controller.Notice) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.notices[notice] = true
	wakeup.Send(queue.added)
}

func (queue *outageQueue) takeNotices() []controller.Notice {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	defer clear(queue.notices)
	return slices.Collect(maps.Keys(queue.notices))
}
