package cellservice

import (
	"sync/atomic"
	"time"

	"lengthwise/internal/scheduling/cell"
)

// catalogLag notices that this replica has stopped applying the catalog. Its sessions then keep every cell from using
// the servers that have been added since, so it should lead no shard.
type catalogLag struct {
	// knownVersion is the highest version that a cell or a session has reported.
	knownVersion atomic.Uint64
	// tickCount counts the ticks for which the replica has lacked awaitedVersion, which only runTick uses.
	tickCount      atomic.Int64
	awaitedVersion uint64
}

func (lag *catalogLag) recordVersion(version uint64) {
	for known := lag.knownVersion.Load(); version > known; known = lag.knownVersion.Load() {
		lag.knownVersion.CompareAndSwap(known, version)
	}
}

func (lag *catalogLag) runTick(appliedVersion uint64) {
	if appliedVersion < lag.awaitedVersion {
		lag.tickCount.Add(1)
		return
	}
	lag.awaitedVersion = lag.knownVersion.Load()
	lag.tickCount.Store(0)
}

// isLasting allows for an election in the catalog's shard.
func (lag *catalogLag) isLasting() bool {
	return time.Duration(lag.tickCount.Load())*cell.TickInterval >= failoverTimeout
}
