package replication

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

const checkpointInterval = 16

var errDiverged = errors.New("replicas applied different entries at one index")

// testEntry is an applied entry. Counter numbers a term's proposals from 1, and
// is 0 for an entry without data.
type testEntry struct{ Term, Counter uint64 }

// history is the sequence of entries that any replica has applied to one shard.
// It detects divergence and gaps in a term's proposals.
type history struct {
	mutex        sync.Mutex
	entries      []testEntry
	lastProposal testEntry
	leaders      map[uint64]string
}

func (h *history) recordEntry(index uint64, entry testEntry) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index <= uint64(len(h.entries)) {
		if expected := h.entries[index-1]; entry != expected {
			return fmt.Errorf("%w: expected %+v, actual %+v", errDiverged, expected, entry)
		}
		return nil
	}
	h.entries = append(h.entries, entry)
	if entry.Counter == 0 {
		return nil
	}
	previous := h.lastProposal
	h.lastProposal = entry
	if entry.Counter != 1 && previous != (testEntry{entry.Term, entry.Counter - 1}) {
		return fmt.Errorf("proposal %+v follows %+v, expected a prefix of the term's proposals", entry, previous)
	}
	return nil
}

func (h *history) recordLeader(term uint64, name string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous, exists := h.leaders[term]; exists {
		return fmt.Errorf("term=%d was acquired by %s and by %s", term, previous, name)
	}
	h.leaders[term] = name
	return nil
}

func (h *history) getLength() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.entries)
}

type testStateMachine struct {
	history      *history
	mutex        sync.Mutex
	entries      []testEntry
	durableIndex uint64
	lastProposal testEntry // Term is 0 unless the replica leads
	// proposalMutex orders the proposals. They can run the event loop, which needs mutex.
	proposalMutex sync.Mutex
}

func (m *testStateMachine) Apply(index, term uint64, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if expected := uint64(len(m.entries)) + 1; index != expected {
		return fmt.Errorf("index=%d, expected %d", index, expected)
	}
	if term < m.lastProposal.Term {
		return fmt.Errorf("entry of term=%d applied after acquiring term=%d", term, m.lastProposal.Term)
	}
	entry := testEntry{Term: term}
	if data != nil {
		entry.Counter = binary.BigEndian.Uint64(data)
		if !bytes.Equal(bytes.TrimRight(data, "\x00"), encodeProposal(entry)) { // Zeros make an entry larger.
			return fmt.Errorf("data of entry %+v differs from its proposal", entry)
		}
	}
	m.entries = append(m.entries, entry)
	if index%checkpointInterval == 0 {
		m.durableIndex = index
	}
	return m.history.recordEntry(index, entry)
}

func encodeProposal(entry testEntry) []byte {
	unit := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, entry.Counter), entry.Term)
	return bytes.Repeat(unit, 1+int(entry.Counter%16))
}

func (m *testStateMachine) GetDurableIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.durableIndex
}

func (m *testStateMachine) GetDurablePosition() (index, term uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.durableIndex == 0 {
		return 0, 0
	}
	return m.durableIndex, m.entries[m.durableIndex-1].Term
}

func (m *testStateMachine) getLength() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.entries)
}

// cloneDurableState returns the state machine as a restart would find it.
func (m *testStateMachine) cloneDurableState() *testStateMachine {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &testStateMachine{history: m.history, entries: slices.Clone(m.entries[:m.durableIndex]), durableIndex: m.durableIndex}
}

type testSnapshot struct {
	bytes.Buffer
	index uint64
}

func (s *testSnapshot) Index() uint64 { return s.index }
func (s *testSnapshot) Close() error  { return nil }

func (m *testStateMachine) OpenSnapshot() (Snapshot, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	snapshot := &testSnapshot{index: uint64(len(m.entries))}
	return snapshot, binary.Write(snapshot, binary.BigEndian, m.entries)
}

func (m *testStateMachine) Restore(index uint64, reader io.Reader) error {
	entries := make([]testEntry, index)
	if err := binary.Read(reader, binary.BigEndian, entries); err != nil {
		return err
	}
	for offset, entry := range entries {
		if err := m.history.recordEntry(uint64(offset+1), entry); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.entries, m.durableIndex = entries, index
	return nil
}

func (m *testStateMachine) saveCheckpoint() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.durableIndex = uint64(len(m.entries))
}
