package executor

import (
	"slices"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
)

// Pool is what the executor needs to run one model's requests.
type Pool struct {
	// MaxWait bounds the time from acceptance to the start.
	MaxWait time.Duration
	// MaxAttempts bounds lifecycle.CountBlamedFailures.
	MaxAttempts int
	// MaxCrashCount is lifecycle.Limits.MaxCrashCount.
	MaxCrashCount int
	// ResumeTimeout bounds the wait of a reply that has begun for another slot, and GenerationTimeout a request's duration.
	ResumeTimeout, GenerationTimeout time.Duration
	// QuantumTokenCount is the length up to which a reply counts as short.
	QuantumTokenCount int
	// TokenLimit is the servers' token limit as the operator declares it, or the zero value.
	TokenLimit profile.TokenLimitBound
}

// getPool returns nil for an inherited request whose model this replica does not know. Such a job starts nothing.
func (job *job) getPool() *Pool { return job.leader.service.options.GetPool(job.spec.Model) }

// GetLimits implements lifecycle.Pool.
func (job *job) GetLimits() lifecycle.Limits {
	pool := job.getPool()
	if pool == nil {
		return lifecycle.Limits{}
	}
	cells := job.leader.service.options.Cells
	return lifecycle.Limits{
		MaxWait: pool.MaxWait, MaxAttemptCount: pool.MaxAttempts, MaxCrashCount: pool.MaxCrashCount,
		ServerCount: cells.FindPool(job.spec.Model).CountServers(), MaxContextLength: cells.GetMaxContextLength(job.spec.Model),
	}
}

// mayFailOnLoss reports whether the loss of an attempt ends the request on any active server of its pool.
func (service *Service) mayFailOnLoss(spec *request.Spec) bool {
	return slices.ContainsFunc(service.options.Cells.FindPool(spec.Model).ListProfiles(), func(server *catalog.Profile) bool {
		return server.SlotCount > 0 && interruption.DecideForRequest(server.Profile, spec) == interruption.Fail
	})
}

// failsOnLoss reports whether a running request would not survive the loss of its attempt. Without a profile, or
// without a server to continue on, that must be assumed.
func (service *Service) failsOnLoss(view request.View) bool {
	server := service.options.Cells.FindPool(view.Spec.Model).FindProfile(profile.ID(view.GetLastAttempt().ProfileId))
	return view.Pinned || server == nil || server.SlotCount == 0 ||
		interruption.DecideForRequest(server.Profile, view.Spec) == interruption.Fail
}
