package executor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// A planned transfer interrupts no reply within its first quantum, and none that cannot be continued. The old leader keeps
// those attempts running, and its successor fetches and proposes their output (adoption.go). Only the leader of a term
// proposes, so a lost handover costs what a crash does: a new attempt from the committed output. See journal/handover.md.
const (
	// maxFetchDelay is the longest time that a fetch waits for an update. The next fetch may carry a request to stop.
	maxFetchDelay = 50 * time.Millisecond
	fetchTimeout  = time.Second
	// handoverTimeout ends a handover that no successor has fetched from.
	handoverTimeout = 2 * fetchTimeout
	// handoverClusterVersion is the first cluster version whose leaders all fetch.
	handoverClusterVersion = 2
)

type shardTerm struct {
	shard int
	term  uint64
}

// handover is the old leader's side. It records every attempt's updates from just before the transfer,
// because those that the leader has proposed from then on may or may not reach the log.
type handover struct {
	leader *leader
	timer  *time.Timer
	// offered is closed once the term has ended and kept is set, or the handover is closed.
	offered    chan struct{}
	hasUpdates chan struct{}

	mutex sync.Mutex
	reply HandoverReply
	// kept holds the attempts that have not ended. It is nil during the term.
	kept          map[request.ID]*attemptSink
	successorTerm uint64
	isClosed      bool
}

// prepareHandover must precede the transfer, which then includes every update that is not recorded.
func (leader *leader) prepareHandover() {
	service := leader.service
	if service.GetClusterVersion() < handoverClusterVersion || service.options.Cells.IsIsolated() {
		return
	}
	if previous := leader.handover.Load(); previous != nil {
		previous.close()
	}
	created := &handover{leader: leader, offered: make(chan struct{}), hasUpdates: make(chan struct{}, 1)}
	created.mutex.Lock()
	created.timer = time.AfterFunc(handoverTimeout, created.close)
	service.handovers.Store(shardTerm{leader.shard, leader.term}, created)
	leader.handover.Store(created)
	created.mutex.Unlock()
	leader.proposer.flush()
	notice := transport.MustMarshal(&HandoverFetch{Shard: uint32(leader.shard), Term: leader.term})
	for _, member := range service.options.Node.GetMembers() { // Another than the chosen successor may win.
		service.options.Transport.Send(member.Name, kindHandoverNotice, notice)
	}
}

// keepAttempts runs at the end of the term. The caller holds the leader's mutex.
func (handover *handover) keepAttempts() {
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	if handover.isClosed || handover.kept != nil {
		return
	}
	defer close(handover.offered)
	handover.kept = map[request.ID]*attemptSink{}
	for id, job := range handover.leader.jobs {
		// Without a serial the acceptance may be lost, and a successor may run another attempt of the same number.
		if sink := job.sink.Load(); sink != nil && job.acceptance.serial.Load() != 0 && (job.isInFirstQuantum() || !job.canRecover()) {
			handover.kept[id] = sink
			handover.reply.Attempts = append(handover.reply.Attempts, &KeptAttempt{Id: id[:], Number: sink.attempt, Reader: job.reader})
		}
	}
	handover.reply.Updates = slices.DeleteFunc(handover.reply.Updates, func(update *AttemptUpdate) bool {
		return handover.kept[request.ID(update.Id)] == nil
	})
	for _, sink := range handover.kept {
		if sink.isKept.Store(true); sink.hasEnded.Load() {
			handover.recordEndLocked(sink)
		}
	}
}

func (job *job) isInFirstQuantum() bool {
	return int(job.tokenCount.Load()) < job.pool.QuantumTokenCount
}

// recordUpdate must follow the update's proposal, and precede the change of the sink's offsets.
func (handover *handover) recordUpdate(sink *attemptSink, update *AttemptUpdate) {
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	if handover.kept == nil || handover.kept[sink.job.id] == sink {
		handover.appendUpdateLocked(sink, update)
	}
}

func (handover *handover) appendUpdateLocked(sink *attemptSink, update *AttemptUpdate) {
	update.Id, update.Number, update.ByteOffset, update.TokenOffset = sink.job.id[:], sink.attempt, sink.byteOffset, sink.tokenOffset
	handover.reply.Updates = append(handover.reply.Updates, update)
	wakeup.Send(handover.hasUpdates)
}

// recordEnd does nothing during the term: the sink keeps the outcome for keepAttempts.
func (handover *handover) recordEnd(sink *attemptSink) {
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	handover.recordEndLocked(sink)
}

func (handover *handover) recordEndLocked(sink *attemptSink) {
	if handover.kept[sink.job.id] != sink {
		return
	}
	delete(handover.kept, sink.job.id)
	sink.job.cancel(errLeadershipLost)
	outcome := &sink.outcome
	handover.appendUpdateLocked(sink, &AttemptUpdate{
		Ended: true, Result: outcome.Result, Events: outcome.FinalOutput, TokenCount: uint32(outcome.FinalTokenCount),
		Interrupted: outcome.Interrupted, PromptTokenCount: outcome.PromptTokenCount,
	})
}

// close stops the recording and the kept attempts.
func (handover *handover) close() {
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	handover.closeLocked()
}

func (handover *handover) closeLocked() {
	leader := handover.leader
	if !handover.isClosed && handover.kept == nil {
		close(handover.offered)
	}
	handover.isClosed = true
	handover.timer.Stop()
	leader.handover.CompareAndSwap(handover, nil)
	leader.service.handovers.CompareAndDelete(shardTerm{leader.shard, leader.term}, handover)
	for _, sink := range handover.kept {
		sink.job.cancel(errLeadershipLost)
	}
}

func (service *Service) handleHandoverFetch(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var fetch HandoverFetch
	if err := fetch.UnmarshalVTUnsafe(payload); err != nil {
		return nil, fmt.Errorf("decode handover fetch from %s: %w", from, err)
	}
	value, exists := service.handovers.Load(shardTerm{int(fetch.Shard), fetch.Term})
	if !exists {
		return nil, fmt.Errorf("no handover of shard=%d from term=%d", fetch.Shard, fetch.Term)
	}
	if service.options.Cells.IsIsolated() { // Its attempts may be cut off, and without a cell they get no evidence of that.
		value.(*handover).close()
	}
	return value.(*handover).answerFetch(ctx, &fetch)
}

// answerFetch sends each update once. The successor ends the adoption if a reply is lost.
func (handover *handover) answerFetch(ctx context.Context, fetch *HandoverFetch) ([]byte, error) {
	select {
	case <-handover.offered:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	isFirst := handover.successorTerm == 0
	if handover.isClosed || !isFirst && handover.successorTerm != fetch.SuccessorTerm {
		return nil, fmt.Errorf("handover of shard=%d is closed to term=%d", fetch.Shard, fetch.SuccessorTerm)
	}
	handover.successorTerm = fetch.SuccessorTerm
	handover.timer.Reset(handoverTimeout)
	for _, id := range fetch.StoppedIds {
		if sink := handover.kept[request.ID(id)]; sink != nil {
			sink.job.cancel(errLeadershipLost)
		}
	}
	if !isFirst {
		handover.mutex.Unlock()
		select {
		case <-handover.hasUpdates:
		case <-time.After(maxFetchDelay):
		}
		handover.mutex.Lock()
	}
	reply, err := handover.reply.MarshalVT()
	handover.reply.Attempts, handover.reply.Updates = nil, nil
	if len(handover.kept) == 0 {
		handover.closeLocked()
	}
	return reply, err
}

func (service *Service) listHandovers(yield func(*handover) bool) {
	service.handovers.Range(func(_, value any) bool { return yield(value.(*handover)) })
}

// CountHandovers returns the number of transferred shards for which this replica still runs attempts.
func (service *Service) CountHandovers() (count int) {
	for handover := range service.listHandovers {
		if _, term := service.options.Node.GetLeader(handover.leader.shard); term != handover.leader.term {
			count++
		}
	}
	return count
}
