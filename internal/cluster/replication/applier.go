package replication

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/recovery"
)

var errStateDiverged = errors.New("state contradicts the committed log; empty this replica's data directory")

// applyTask is a function to run in order with Apply or, if run is nil,
// committed entries.
type applyTask struct {
	run      func()
	entries  []*raftpb.Entry
	reads    []entryRead
	response *raftpb.Message
}

// applier makes all ordered calls to one shard's state machine and observer.
// Its own goroutine runs the urgent tasks, and the node's shared goroutines the deferred ones.
type applier struct {
	shard        *shard
	stateMachine StateMachine
	tasks        *queue[applyTask]
	appliedIndex atomic.Uint64
	// initialPosition is the last entry in the state machine at the start. Its term is 0 if that is unknown.
	initialPosition recovery.Position
	// isDeferred is true while the applier is in deferredAppliers.queue.
	isDeferred atomic.Bool

	mutex      sync.Mutex // Held while tasks run. Guards leaderTerm.
	leaderTerm uint64     // the term announced to the observer, or 0
}

func newApplier(s *shard, stateMachine StateMachine) *applier {
	a := &applier{shard: s, stateMachine: stateMachine, tasks: newQueue[applyTask]()}
	a.initialPosition.Index, a.initialPosition.Term = stateMachine.GetDurablePosition()
	a.appliedIndex.Store(a.initialPosition.Index)
	return a
}

// dispatchEntries passes committed entries from the event loop to the applier.
func (s *shard) dispatchEntries(entries []*raftpb.Entry, response *raftpb.Message) {
	last := entries[len(entries)-1]
	task := applyTask{entries: entries, reads: s.log.locatePlaceholders(entries), response: response}
	if s.dispatchedIndex < s.awaitedIndex || len(task.reads) > 0 || last.GetIndex() < s.log.commit {
		s.applier.tasks.push(task)
	} else {
		s.node.deferTask(s.applier, task)
	}
	s.dispatchedIndex = last.GetIndex()
	if l := s.leadership; l != nil && !l.announced && last.GetTerm() == l.term {
		l.announced = true
		s.applier.queueFunction(func() { s.applier.beginLeadership(l.term) })
		s.requestReadIndex()
	}
	s.applyMembership(s.log.getCommittedMembership())
}

func (a *applier) queueFunction(run func()) { a.tasks.push(applyTask{run: run}) }

func (a *applier) runUrgentTasks() {
	for {
		select {
		case <-a.tasks.signal:
			a.runQueuedTasks()
		case <-a.shard.node.ctx.Done():
			return
		}
	}
}

// runQueuedTasks leaves the tasks to another goroutine that is running some.
func (a *applier) runQueuedTasks() {
	for !a.tasks.isEmpty() && a.mutex.TryLock() {
		a.tasks.drain(a.runTasks)
		a.mutex.Unlock()
	}
}

func (a *applier) runTasks(tasks []applyTask) {
	n := a.shard.node
	for _, task := range tasks {
		if n.ctx.Err() != nil {
			return
		}
		if task.run != nil {
			task.run()
		} else if err := a.applyEntries(task); err != nil {
			n.reportFailure(fmt.Errorf("apply shard=%d index=%d: %w", a.shard.number, a.appliedIndex.Load()+1, err))
		}
	}
}

func (a *applier) applyEntries(task applyTask) error {
	s := a.shard
	if err := s.node.loadEntries(task.reads); err != nil {
		return err
	}
	byteCount := 0
	for _, entry := range task.entries {
		byteCount += len(entry.Data)
		state := a.initialPosition
		if entry.GetIndex() == state.Index && state.Term != 0 && entry.GetTerm() != state.Term {
			return fmt.Errorf("%w: the entry at index=%d has term=%d in the log and term=%d in the state",
				errStateDiverged, state.Index, entry.GetTerm(), state.Term)
		}
		if entry.GetIndex() <= a.appliedIndex.Load() {
			continue
		}
		var data []byte
		if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			data = entry.Data
		}
		if err := a.stateMachine.Apply(entry.GetIndex(), entry.GetTerm(), data); err != nil {
			return err
		}
		a.appliedIndex.Store(entry.GetIndex())
	}
	lastIndex, response := task.entries[len(task.entries)-1].GetIndex(), task.response
	confirmation := event{run: func() {
		s.appliedIndex = max(s.appliedIndex, lastIndex)
		s.stepMessage(response)
	}}
	// The confirmation only frees flow control quota, so a small one can wait.
	if byteCount < maxAppendBytes/2 {
		s.node.events.pushWithoutSignal(confirmation)
	} else {
		s.node.events.push(confirmation)
	}
	return nil
}

func (a *applier) beginLeadership(term uint64) {
	a.leaderTerm = term
	a.shard.node.observer.OnLeadershipAcquired(a.shard.number, term)
}

func (a *applier) endLeadership() {
	if a.leaderTerm != 0 {
		a.shard.node.observer.OnLeadershipLost(a.shard.number, a.leaderTerm)
		a.leaderTerm = 0
	}
}
