package executor

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/engine"
	"lengthwise/internal/request"
)

// maxAdoptedSilence ends a silent adopted attempt. The cell's evidence about its server no longer reaches
// the replica that holds the connection, so only a new attempt can tell a hung server from a slow one.
const maxAdoptedSilence = 2 * time.Second

var errHandoverFailed = fmt.Errorf("%w, and the attempt was not handed over", errLeadershipLost)

// handoverNotice names the last leader that announced a transfer of a shard.
type handoverNotice struct {
	replica string
	term    uint64
	time    time.Time
}

// adoption is the successor's side of a handover. It outlives the term if the successor hands the attempts over in turn.
type adoption struct {
	service     *Service
	predecessor string

	mutex sync.Mutex
	fetch HandoverFetch
	// attempts holds those whose end has not been fetched.
	attempts map[request.ID]*adoptedAttempt
}

// adoptedAttempt is an attempt whose connection to the server belongs to an earlier leader.
type adoptedAttempt struct {
	*KeptAttempt
	adoption   *adoption
	hasUpdates chan struct{}
	updates    []*AttemptUpdate // guarded by adoption.mutex
	// isLost is set if the server may not have seen the connection close.
	isLost atomic.Bool
}

func (service *Service) handleHandoverNotice(from string, payload []byte) {
	var notice HandoverFetch
	if notice.UnmarshalVT(payload) == nil && int(notice.Shard) < len(service.shards) {
		service.handoverNotices[notice.Shard].Store(&handoverNotice{from, notice.Term, time.Now()})
	}
}

// adoptAttempts returns the attempts that the previous leader has kept. The caller relays or stops each.
func (leader *leader) adoptAttempts() map[request.ID]*adoptedAttempt {
	service := leader.service
	notice := service.handoverNotices[leader.shard].Load()
	if notice == nil || notice.term >= leader.term || time.Since(notice.time) > handoverTimeout ||
		service.options.Transport.GetPeerState(notice.replica) != transport.Connected {
		return nil
	}
	created := &adoption{
		service: service, predecessor: notice.replica, attempts: map[request.ID]*adoptedAttempt{},
		fetch: HandoverFetch{Shard: uint32(leader.shard), Term: notice.term, SuccessorTerm: leader.term},
	}
	reply, adopted := created.fetchReply(), map[request.ID]*adoptedAttempt{}
	for _, kept := range reply.GetAttempts() {
		attempt := &adoptedAttempt{KeptAttempt: kept, adoption: created, hasUpdates: make(chan struct{}, 1)}
		adopted[request.ID(kept.Id)], created.attempts[request.ID(kept.Id)] = attempt, attempt
	}
	service.workers.Go(func() {
		for created.distributeUpdates(reply) {
			reply = created.fetchReply()
		}
	})
	return adopted
}

// fetchReply returns nil after a failure.
func (adoption *adoption) fetchReply() *HandoverReply {
	adoption.mutex.Lock()
	call := transport.MustMarshal(&adoption.fetch)
	adoption.fetch.StoppedIds = nil
	adoption.mutex.Unlock()
	ctx, cancel := context.WithTimeout(adoption.service.ctx, fetchTimeout)
	defer cancel()
	var reply HandoverReply
	payload, err := adoption.service.options.Transport.Call(ctx, adoption.predecessor, kindHandoverFetch, call)
	if err == nil {
		err = reply.UnmarshalVT(payload)
	}
	if err != nil {
		adoption.service.options.Logger.Warn("handover failed, so its replies continue in new attempts", "shard", adoption.fetch.Shard, "error", err)
		return nil
	}
	return &reply
}

// distributeUpdates reports whether any attempt remains. A nil reply ends all.
func (adoption *adoption) distributeUpdates(reply *HandoverReply) bool {
	adoption.mutex.Lock()
	defer adoption.mutex.Unlock()
	updates := reply.GetUpdates()
	if reply == nil {
		for _, attempt := range adoption.attempts {
			attempt.isLost.Store(true)
			updates = append(updates, &AttemptUpdate{Id: attempt.Id, Number: attempt.Number, Ended: true})
		}
	}
	for _, update := range updates {
		if attempt := adoption.attempts[request.ID(update.Id)]; attempt != nil && attempt.Number == update.Number {
			attempt.updates = append(attempt.updates, update)
			if wakeup.Send(attempt.hasUpdates); update.Ended {
				delete(adoption.attempts, request.ID(update.Id))
			}
		}
	}
	return len(adoption.attempts) > 0
}

// stop asks the predecessor to close the attempt's connection, unless the attempt has ended.
func (attempt *adoptedAttempt) stop() {
	adoption := attempt.adoption
	adoption.mutex.Lock()
	defer adoption.mutex.Unlock()
	if adoption.attempts[request.ID(attempt.Id)] != nil {
		adoption.fetch.StoppedIds = append(adoption.fetch.StoppedIds, attempt.Id)
	}
}

func (attempt *adoptedAttempt) takeUpdates() []*AttemptUpdate {
	attempt.adoption.mutex.Lock()
	defer attempt.adoption.mutex.Unlock()
	updates := attempt.updates
	attempt.updates = nil
	return updates
}

// relay is engine.Pool.Generate for an adopted attempt. It returns once the predecessor has ended it, or is lost.
func (attempt *adoptedAttempt) relay(ctx context.Context, sink *attemptSink) engine.Outcome {
	defer context.AfterFunc(ctx, attempt.stop)()
	silence := time.NewTimer(maxAdoptedSilence)
	defer silence.Stop()
	for isRelaying := true; ; {
		select {
		case <-attempt.hasUpdates:
			silence.Reset(maxAdoptedSilence)
		case <-silence.C:
			if sink.job.canRecover() {
				isRelaying = false // Output that crosses the stop could pin the request, which would then fail.
				attempt.isLost.Store(true)
				attempt.stop()
			}
		}
		for _, update := range attempt.takeUpdates() {
			switch {
			case update.Ended && update.Result != nil && isRelaying && sink.isAtOffsetOf(update):
				return engine.Outcome{
					Reason: request.StopReason_FINISHED, Result: update.Result, FinalOutput: update.Events,
					FinalTokenCount: int(update.TokenCount), Interrupted: update.Interrupted, PromptTokenCount: update.PromptTokenCount,
				}
			case update.Ended && ctx.Err() != nil:
				return engine.Outcome{Reason: request.StopReason_PREEMPTED, PromptTokenCount: update.PromptTokenCount}
			case update.Ended && attempt.isLost.Load():
				return engine.Outcome{Reason: request.StopReason_LEADER_CHANGED, Err: errHandoverFailed}
			case update.Ended:
				return engine.Outcome{Reason: request.StopReason_LEADER_CHANGED, Err: errLeadershipLost, PromptTokenCount: update.PromptTokenCount}
			case isRelaying && !sink.applyUpdate(update):
				isRelaying = false
				attempt.stop()
			}
		}
	}
}

func (sink *attemptSink) isAtOffsetOf(update *AttemptUpdate) bool {
	return update.ByteOffset == sink.byteOffset && update.TokenOffset == sink.tokenOffset
}

// applyUpdate skips an update that the predecessor has committed. It returns false after a gap, or if the sink refuses the output.
func (sink *attemptSink) applyUpdate(update *AttemptUpdate) bool {
	switch {
	case !sink.isAtOffsetOf(update):
		return update.ByteOffset+uint64(len(update.Events)) <= sink.byteOffset && update.TokenOffset+uint64(update.TokenCount) <= sink.tokenOffset
	case update.WithheldTokenCount != nil:
		sink.SetWithheldTokenCount(int(*update.WithheldTokenCount))
		return true
	default:
		return sink.Append(update.Events, int(update.TokenCount), update.Pinned)
	}
}
