package controller

import (
	"sync"
	"time"

	"lengthwise/internal/catalog/profile"
)

// loadInterval is the age up to which a Load is reused.
const loadInterval = 100 * time.Millisecond

// ServerKey names an entry.
type ServerKey struct{ Model, URL string }

// ProfileKey names a profile of a pool.
type ProfileKey struct {
	Model string
	ID    profile.ID
}

// Load describes the unfinished requests as the log has them.
type Load struct {
	// SlotCounts holds the slots of the open attempts.
	SlotCounts map[ServerKey]int
	LiveModels map[string]bool
	// LiveProfiles holds the profiles to which requests are bound, or on which they run.
	LiveProfiles map[ProfileKey]bool
	// DemandSlotCounts holds partition.LocalPool.DemandSlotCount by model.
	DemandSlotCounts map[string]int
}

// LoadCache bounds the rate of the calls of Measure. It is safe for concurrent use.
type LoadCache struct {
	Measure func() Load

	mutex       sync.Mutex
	load        Load
	measureTime time.Time
}

// GetLoad returns a Load that the caller must not change.
func (cache *LoadCache) GetLoad() Load {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.measureTime) >= loadInterval {
		cache.load, cache.measureTime = cache.Measure(), time.Now()
	}
	return cache.load
}

// hasFreeSlot reports whether a description would not overfill a server. No cell grants its slots meanwhile.
func (controller *Controller) hasFreeSlot(server ServerKey) bool {
	entry := controller.options.GetCatalog().FindPool(server.Model).FindServer(server.URL)
	return entry != nil && controller.load.GetLoad().SlotCounts[server] < entry.Slots
}
