package replication

import "sync"

// Delivery says who waits for an entry.
type Delivery struct {
	IsUrgent bool
	Readers  []string
}

// testSource is a ProposalSource that keeps each entry separate.
type testSource struct {
	mutex   sync.Mutex
	entries [][]byte
	readers []string
	// isRequested and isUrgent describe the requests since the last TakeEntries.
	isRequested, isUrgent bool
}

func (s *testSource) TakeEntries() (entries [][]byte, readers []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, readers = s.entries, s.readers
	s.entries, s.readers, s.isRequested, s.isUrgent = nil, nil, false, false
	return entries, readers
}

// testSources holds one testSource for each shard and term.
type testSources struct{ sources sync.Map }

func (sources *testSources) proposeEntry(node *Node, shard int, term uint64, data []byte, delivery Delivery) {
	stored, _ := sources.sources.LoadOrStore([2]uint64{uint64(shard), term}, &testSource{})
	s := stored.(*testSource)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = append(s.entries, data)
	if delivery.IsUrgent {
		s.readers = append(s.readers, delivery.Readers...)
	}
	if !s.isRequested || delivery.IsUrgent && !s.isUrgent {
		s.isRequested, s.isUrgent = true, delivery.IsUrgent
		node.RequestReplication(shard, term, s, delivery.IsUrgent)
	}
}

func (r *testReplica) proposeEntry(shard int, term uint64, data []byte, delivery Delivery) {
	r.sources.proposeEntry(r.node, shard, term, data, delivery)
}
