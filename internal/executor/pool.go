package executor

import (
	"time"

	"lengthwise/internal/engine"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
)

// Pool is what the executor needs to run one model's requests.
type Pool struct {
	EnginePool *engine.Pool
	// MaxWait bounds the time from acceptance to the start.
	MaxWait time.Duration
	// MaxAttempts bounds Summary.CountSuspectFailures.
	MaxAttempts int
	// MaxCrashCount is lifecycle.Limits.MaxCrashCount.
	MaxCrashCount int
	// ResumeTimeout bounds the wait of a reply that has begun for another slot, and GenerationTimeout a request's duration.
	ResumeTimeout, GenerationTimeout time.Duration
	// QuantumTokenCount is the length up to which a reply counts as short.
	QuantumTokenCount int
}

// getPool returns nil for an inherited request whose model this replica does not know. Such a job starts nothing.
func (job *job) getPool() *Pool { return job.leader.service.options.GetPool(job.spec.Model) }

// GetLimits implements lifecycle.Pool.
func (job *job) GetLimits() lifecycle.Limits {
	pool := job.getPool()
	if pool == nil {
		return lifecycle.Limits{}
	}
	return lifecycle.Limits{
		MaxWait: pool.MaxWait, MaxAttemptCount: pool.MaxAttempts, ServerCount: pool.EnginePool.CountServers(),
		MaxCrashCount: pool.MaxCrashCount,
	}
}

// CanPreempt implements lifecycle.Pool.
func (job *job) CanPreempt(spec *request.Spec) bool {
	pool := job.getPool()
	return pool != nil && pool.EnginePool.CanPreempt(spec)
}

// hasServerForOutput reports whether a server in service may continue the committed output of the running attempt.
func (job *job) hasServerForOutput() bool {
	view, _ := job.subscription.Read() // After an error, view has no output, and the job is about to end.
	pool := job.getPool()
	return pool == nil || pool.EnginePool.HasServerForOutput(view.Output)
}

// CanResume implements lifecycle.Pool.
func (job *job) CanResume(spec *request.Spec, output request.Output) bool {
	pool := job.getPool()
	return pool != nil && pool.EnginePool.CanResume(spec, output)
}

// canRecover reports whether the request would survive the loss of its attempt.
func (job *job) canRecover() bool {
	pool := job.getPool()
	return pool != nil && !job.isPinned.Load() && pool.EnginePool.CanRecover(job.spec)
}
