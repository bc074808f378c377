package replication

import (
	"sync"
	"time"
)

// Delivery says who waits for an entry.
type Delivery struct {
	IsUrgent bool
	// MaxDelay applies to an urgent entry.
	MaxDelay time.Duration
	Readers  []string
}

// testSource is a ProposalSource that keeps each entry separate.
type testSource struct {
	mutex   sync.Mutex
	entries [][]byte
	readers []string
	// isRequested and maxDelay describe the requests since the last TakeEntries.
	isRequested bool
	maxDelay    time.Duration
}

func (s *testSource) TakeEntries() (entries [][]byte, readers []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, readers = s.entries, s.readers
	s.entries, s.readers, s.isRequested = nil, nil, false
	return entries, readers
}

// testSources holds one testSource for each shard and term.
type testSources struct{ sources sync.Map }

func (sources *testSources) proposeEntry(node *Node, shard int, term uint64, data []byte, delivery Delivery) {
	stored, _ := sources.sources.LoadOrStore([2]uint64{uint64(shard), term}, &testSource{})
	s := stored.(*testSource)
	s.mutex.Lock()
	s.entries = append(s.entries, data)
	if delivery.IsUrgent {
		s.readers = append(s.readers, delivery.Readers...)
	}
	maxDelay := UntilFlush
	if delivery.IsUrgent {
		maxDelay = delivery.MaxDelay
	}
	needsRequest := !s.isRequested || maxDelay < s.maxDelay
	if needsRequest {
		s.isRequested, s.maxDelay = true, maxDelay
	}
	if s.mutex.Unlock(); needsRequest {
		node.RequestReplication(shard, term, s, maxDelay)
	}
}

func (r *testReplica) proposeEntry(shard int, term uint64, data []byte, delivery Delivery) {
	r.sources.proposeEntry(r.node, shard, term, data, delivery)
}
