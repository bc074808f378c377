package simserver

import (
	"context"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
)

// stepper shares a server's prefix cache among its attempts, and runs the Batch of a caching server in real time.
type stepper struct {
	server *Server

	mutex sync.Mutex
	cache *PrefixCache
	// batch is nil on a plain server.
	batch     *Batch
	isRunning bool
	// stepEnded is closed and replaced at the end of each step. stepEndTime is when that step was due.
	stepEnded   chan struct{}
	stepEndTime time.Time
}

func newStepper(server *Server) *stepper {
	cache := NewPrefixCache(server.options.PrefixCacheTokenCount)
	result := &stepper{server: server, cache: cache, stepEnded: make(chan struct{})}
	if cost := server.options.Cost; cost.IsCaching() {
		result.batch = NewBatch(cost, cache)
	}
	return result
}

func (s *stepper) splitText(input, output string) []Segment {
	return splitIntoSegments(input, output, s.server.options.Cost.getCacheBlockBytes())
}

// insertText caches input followed by output on a plain server, and returns the bytes that were already cached.
func (s *stepper) insertText(input, output string) (cachedByteCount int) {
	segments := s.splitText(input, output)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cachedByteCount = s.cache.CountCachedTokens(segments) * bytesPerPromptToken
	s.cache.Insert(segments)
	return cachedByteCount
}

// addSequence starts the generation that follows input. The caller must be a registered attempt.
func (s *stepper) addSequence(input string) *Sequence {
	sequence := &Sequence{Input: s.splitText(input, ""), InputTokenCount: CountPromptTokens(len(input))}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch.Add(sequence)
	if !s.isRunning {
		s.isRunning = true
		s.server.attempts.Go(s.runSteps)
	}
	return sequence
}

// removeSequence ends sequence, which has generated output after input.
func (s *stepper) removeSequence(sequence *Sequence, input, output string) {
	segments := s.splitText(input, output)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch.Remove(sequence, segments)
}

// runSteps returns when the batch is empty or the server is closed. Each step is due after
// the previous one was due, so the timers' lateness does not accumulate.
func (s *stepper) runSteps() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for dueTime := time.Now(); !s.batch.IsEmpty() && s.server.ctx.Err() == nil; {
		slowdownFactor := max(1, s.server.faults.Load().SlowdownFactor)
		dueTime = dueTime.Add(time.Duration(float64(s.batch.BeginStep()) * slowdownFactor))
		s.mutex.Unlock()
		timing.SleepUntil(s.server.ctx, dueTime)
		s.mutex.Lock()
		s.batch.EndStep()
		close(s.stepEnded)
		s.stepEnded, s.stepEndTime = make(chan struct{}), dueTime
	}
	s.isRunning = false
}

// waitForToken blocks until sequence has more than tokenCount tokens, and returns when
// the last step was due. It returns false if ctx ends first.
func (s *stepper) waitForToken(ctx context.Context, sequence *Sequence, tokenCount int) (time.Time, bool) {
	for {
		s.mutex.Lock()
		isGenerated, stepEnded, dueTime := sequence.OutputTokenCount > tokenCount, s.stepEnded, s.stepEndTime
		s.mutex.Unlock()
		if isGenerated {
			return dueTime, true
		}
		select {
		case <-stepEnded:
		case <-ctx.Done():
			return dueTime, false
		}
	}
}
