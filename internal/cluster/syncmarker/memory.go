package syncmarker

import (
	"sync"

	"lengthwise/internal/cluster/recovery"
)

// Memory is a marker for a replica without a process of its own, as in a simulation. The zero value holds none.
// It is safe for concurrent use.
type Memory struct {
	mutex  sync.Mutex
	marker recovery.Marker
}

// Load returns the stored marker.
func (memory *Memory) Load() (recovery.Marker, error) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return memory.marker, nil
}

// Store replaces the marker.
func (memory *Memory) Store(marker recovery.Marker) error {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.marker = marker
	return nil
}

// Clone returns the marker as a crash at this moment would leave it.
func (memory *Memory) Clone() *Memory {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return &Memory{marker: memory.marker}
}
