package sidecar

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/engine"
	"lengthwise/internal/engine/httpstream"
)

// maxPoolCount bounds the pools of one sidecar. It has several only if the replicas list it under several
// models, if its profile has changed, or while they restart one by one with other options.
const maxPoolCount = 8

// getPolling starts earlier than in a replica, because a sidecar is otherwise idle, so that each token would wake the
// process. From three streams on, one poll of all per 20 ms wakes it less often. With so few streams, it can watch
// for the end of every reply. See journal/runner.md.
func (sidecar *Sidecar) getPolling() httpstream.Polling {
	return httpstream.Polling{MinStreamCount: 3, EndWatchDuration: time.Hour, GatherBatches: sidecar.runner.GatherBatches}
}

type pool struct {
	*engine.Pool
	options engine.RemoteOptions
	// apiKey is that of the latest attempt.
	apiKey atomic.Pointer[string]
}

// poolSet holds one engine.Pool for each set of options with which the replicas have started attempts.
type poolSet struct {
	mutex sync.Mutex
	// pools ends with the one that was used last.
	pools []*pool
	// closedStallCount counts the stalls of the pools that were evicted.
	closedStallCount uint64
}

// openPool implements runner.Options.OpenPool.
func (sidecar *Sidecar) openPool(settings *engine.RemoteSettings) *engine.Pool {
	set := &sidecar.pools
	set.mutex.Lock()
	defer set.mutex.Unlock()
	apiKey := settings.State.APIKey
	index := slices.IndexFunc(set.pools, func(other *pool) bool { return other.options == settings.Options })
	if index >= 0 {
		found := set.pools[index]
		set.pools = append(slices.Delete(set.pools, index, index+1), found)
		found.apiKey.Store(&apiKey)
		return found.Pool
	}
	if len(set.pools) == maxPoolCount { // Its attempts run on, without stall detection.
		set.pools[0].Close()
		set.closedStallCount += set.pools[0].GetStatus().StallCount
		set.pools = slices.Delete(set.pools, 0, 1)
	}
	opened := &pool{options: settings.Options}
	opened.apiKey.Store(&apiKey)
	opened.Pool = engine.NewRemotePool(settings.Options, engine.Options{
		Dial: sidecar.dialEngine, Logger: sidecar.options.Logger, Polling: sidecar.getPolling(),
		GetAPIKey: func() string { return *opened.apiKey.Load() },
	})
	set.pools = append(set.pools, opened)
	return opened.Pool
}

func (set *poolSet) listPools() []*pool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return slices.Clone(set.pools)
}

func (set *poolSet) countStalls() uint64 {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	count := set.closedStallCount
	for _, listed := range set.pools {
		count += listed.GetStatus().StallCount
	}
	return count
}

func (set *poolSet) close() {
	for _, listed := range set.listPools() {
		listed.Close()
	}
}
