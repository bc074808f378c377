package engine

import (
	"context"
	"time"
)

// MaxVerdictAge is the age from which a verdict is not adopted, so that a rolling restart detects a replaced engine.
const MaxVerdictAge = time.Hour

// Verdict is the result of the initial probe, which replicas share.
type Verdict struct {
	// Continuation is ContinuationAuto if the engine does not answer the probe.
	Continuation string        `json:"continuation"`
	Age          time.Duration `json:"age"`
	// Prefill is the time to the first token of a small prompt, or 0. It replaces the sample that a probe would give.
	Prefill time.Duration `json:"prefill"`
}

// IsProbing reports whether the pool has no verdict yet. It should then get no new requests: the initial
// probe uses a slot that no scheduler has granted, and a preempted request might not be continued.
func (pool *Pool) IsProbing() bool { return pool.prober.pending.Err() == nil }

// WaitForVerdict returns false if the pool has no verdict after timeout or when ctx ends.
func (pool *Pool) WaitForVerdict(ctx context.Context, timeout time.Duration) bool {
	if pool.IsProbing() {
		select {
		case <-pool.prober.pending.Done():
		case <-ctx.Done():
		case <-time.After(timeout):
		}
	}
	return !pool.IsProbing()
}

// StartProbe starts the initial probe of a pool with Options.DefersProbe, unless it has a verdict.
func (pool *Pool) StartProbe() { pool.prober.start() }

// GetVerdict returns false while IsProbing is true. A configured mode has MaxVerdictAge, because it says nothing about the engine.
func (pool *Pool) GetVerdict() (Verdict, bool) {
	hasVerdict := !pool.IsProbing()
	verdict := Verdict{Continuation: pool.prober.getMode(), Age: MaxVerdictAge, Prefill: pool.stalls.EstimatePrefill(smallPromptTokenCount)}
	if verdictTime := pool.prober.verdictTime.Load(); verdictTime != nil {
		verdict.Age = time.Since(*verdictTime)
	}
	return verdict, hasVerdict
}

// AdoptVerdict takes another replica's verdict, or starts the probe if that is too old.
func (pool *Pool) AdoptVerdict(verdict Verdict, replica string) {
	switch prober := pool.prober; {
	case !pool.IsProbing():
	case verdict.Age >= MaxVerdictAge:
		prober.start()
	default:
		prober.stop()
		pool.stalls.AddPrefillSample(smallPromptTokenCount, verdict.Prefill)
		prober.verdictTime.CompareAndSwap(nil, new(time.Now().Add(-verdict.Age)))
		if verdict.Continuation != ContinuationAuto {
			prober.setMode(verdict.Continuation, "", "verdict of replica "+replica)
		}
		prober.endPending()
	}
}
