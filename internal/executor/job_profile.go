package executor

import (
	"cmp"
	"slices"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/scheduling/cellservice"
	"lengthwise/internal/scheduling/fit"
)

// FindProfile implements lifecycle.Pool.
func (job *job) FindProfile(id profile.ID) (profile.Profile, bool) {
	if found := job.leader.service.options.Cells.FindPool(job.spec.Model).FindProfile(id); found != nil {
		return found.Profile, true
	}
	return profile.Profile{}, false
}

// findServer returns nil if the catalog lacks url.
func (job *job) findServer(url string) *catalog.Server {
	return job.leader.service.options.Cells.FindPool(job.spec.Model).FindServer(url)
}

// replaceLostProfile finds another profile for a waiting request whose own has no server: one that continues the same
// text, or else any if the request can start again. Otherwise it waits for a server that drains or leaves, or until its
// resume_timeout.
func (job *job) replaceLostProfile() {
	reservation := job.reservation.Load()
	alternatives := reservation.ListAlternatives()
	if substitute := job.selectSubstitute(alternatives); substitute != 0 {
		reservation.Bind(substitute)
	} else if slices.ContainsFunc(alternatives, func(other cellservice.Alternative) bool { return other.Fits }) {
		job.step(lifecycle.ProfileLost{})
	}
	reservation.MoveToLastResort()
}

// selectSubstitute returns a profile that continues the request's output, or 0. For output of release 0.4, which has
// no profile, it prefers that of the last server, and otherwise needs the longest context that the reply has had.
func (job *job) selectSubstitute(alternatives []cellservice.Alternative) (id profile.ID) {
	if len(alternatives) == 0 {
		return 0
	}
	view, minLength := job.machine.GetView(), 0
	lastServer := cmp.Or(job.findServer(view.GetLastAttempt().GetServer()), &catalog.Server{})
	if view.ProfileId == 0 {
		maxLength, neededLength := job.GetLimits().MaxContextLength, int(view.MaxContextLength)
		if neededLength == 0 {
			lastProfile, _ := job.FindProfile(lastServer.Profile)
			neededLength = cmp.Or(lastProfile.ContextLength, maxLength)
		}
		minLength = min(max(neededLength, job.machine.GetMinContextLength()), maxLength)
	}
	for _, other := range alternatives {
		if other.ContextLength >= minLength && (id == 0 || other.ID == lastServer.Profile) &&
			job.machine.CanContinueOn(other.ID) {
			id = other.ID
		}
	}
	return id
}

// Evict implements cellservice.Claimant.
func (job *job) Evict() { job.queue.post(job.leaveServer) }

// leaveServer moves the request off a server that has announced its end. One with nowhere to go may still finish there.
func (job *job) leaveServer() {
	reservation := job.reservation.Load()
	if reservation == nil {
		return
	}
	canStartAgain := fit.CanRestart(job.spec) || job.tokenCount.Load() == 0
	canMove := reservation.HasOtherServer() && !reservation.WouldCrowdProfile() ||
		canStartAgain && slices.ContainsFunc(reservation.ListAlternatives(), func(other cellservice.Alternative) bool {
			return other.Fits
		})
	job.step(lifecycle.ServerLeaving{CanMove: canMove})
}

// leaveRunner moves the attempt's connection from another replica to this one.
func (job *job) leaveRunner() {
	if !job.isOnLastServer() {
		job.step(lifecycle.Preempted{})
	}
}

// isOnLastServer reports whether the attempt runs on a draining or removed server, and could continue on no other.
func (job *job) isOnLastServer() bool {
	attempt := job.attempt.Load()
	return attempt != nil && !job.findServer(attempt.server).IsActive() && !attempt.reservation.HasOtherServer()
}
