package catalogservice

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/controller"
)

const (
	// currentLoadLifetime covers several repetitions of a notice.
	currentLoadLifetime = time.Second
	// barrierTimeout ends a measurement while a shard has no leader that this replica reaches.
	barrierTimeout = 2 * time.Second
)

// currentLoad counts every request that any shard had committed when this replica had catalog. The local copy of a
// shard can lag behind the catalog, so the absence of a request from that copy alone proves nothing.
type currentLoad struct {
	controller.Load
	catalog     *catalog.Catalog
	measureTime time.Time
}

// isProfileUnused reports whether a profile has had no unfinished request since it lost its last active server. It does
// not block. Without such evidence it starts a measurement, whose result a later call gets.
func (service *Service) isProfileUnused(key controller.ProfileKey) bool {
	if load := service.currentLoad.Load(); load != nil && time.Since(load.measureTime) < currentLoadLifetime {
		known := load.catalog.FindPool(key.Model).FindProfile(key.ID)
		if known != nil && known.ServerCount == 0 && !load.LiveProfiles[key] {
			return true
		}
	}
	wakeup.Send(service.loadRequested)
	return false
}

func (service *Service) serveLoadRequests() {
	for {
		select {
		case <-service.loadRequested:
			service.measureCurrentLoad()
		case <-service.ctx.Done():
			return
		}
	}
}

func (service *Service) measureCurrentLoad() {
	ctx, cancel := context.WithTimeout(service.ctx, barrierTimeout)
	defer cancel()
	earlierCatalog := service.GetCatalog()
	var barriers errgroup.Group
	for shard := range service.options.Store.GetShards() {
		barriers.Go(func() error { return service.options.ReadBarrier(ctx, shard) })
	}
	if barriers.Wait() == nil {
		service.currentLoad.Store(&currentLoad{Load: service.measureLoad(), catalog: earlierCatalog, measureTime: time.Now()})
	}
}
