package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"lengthwise/internal/alias"
	"lengthwise/internal/base/deferral"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/prefix"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/telemetry"
)

const (
	// minFallbackWait lets a fallback preempt a reply even if an earlier pool has used up the request's wait.
	minFallbackWait = 250 * time.Millisecond
	// fitCountTimeout bounds the delay that a silent server adds before the estimate decides.
	fitCountTimeout = time.Second
)

// poolSequence lists the pools that may still take a request: an alias's target, and then its fallbacks. Each
// submission has the fingerprint of the client's body, so a key finds its request whichever pool has taken it.
// See journal/fallbacks.md.
type poolSequence struct {
	call      *call
	submitted Submission
	targets   []alias.Target
}

// buildFirstSpec returns the request for the first pool whose context holds it. The longest context takes any request,
// because only a server can reject a prompt.
func (sequence *poolSequence) buildFirstSpec(ctx context.Context) (*request.Spec, error) {
	longest := slices.MaxFunc(sequence.targets, func(left, right alias.Target) int {
		return cmp.Compare(sequence.getContextLength(left), sequence.getContextLength(right))
	})
	target, _ := sequence.takeFittingTarget(ctx, sequence.getContextLength(longest))
	return sequence.call.buildSpec(sequence.submitted, target)
}

// takeFittingTarget removes targets up to the first that holds the request. A context of trustedLength needs no count.
func (sequence *poolSequence) takeFittingTarget(ctx context.Context, trustedLength int) (alias.Target, bool) {
	for len(sequence.targets) > 0 {
		target := sequence.targets[0]
		sequence.targets = sequence.targets[1:]
		if length := sequence.getContextLength(target); length >= trustedLength || sequence.fitsContext(ctx, target, length) {
			return target, true
		}
		sequence.call.recordOverflow(target.Pool, telemetry.CauseContextLength, nil)
	}
	return alias.Target{}, false
}

// getContextLength takes an unknown length, such as a hosted provider's, for unlimited.
func (sequence *poolSequence) getContextLength(target alias.Target) int {
	if getLength := sequence.call.server.options.GetContextLength; getLength != nil {
		return cmp.Or(getLength(target.Pool), math.MaxInt)
	}
	return math.MaxInt
}

// fitsContext asks a server for the prompt's size only if the estimate leaves a doubt. A token has at least one byte.
func (sequence *poolSequence) fitsContext(ctx context.Context, target alias.Target, contextLength int) bool {
	chat := *sequence.submitted.Chat
	tokenCount, room := chat.EstimatePromptTokens(), contextLength-chat.CountRequiredOutputTokens()
	count := sequence.call.server.options.CountPromptTokens
	if room > 0 && prefix.BytesPerToken*tokenCount > room && count != nil && chat.Endpoint == request.Endpoint_CHAT {
		deferral.Report(ctx, fitCountTimeout)
		ctx, cancel := context.WithTimeout(ctx, fitCountTimeout)
		defer cancel()
		chat.SetModel(target.Pool, target.GetServerName())
		if exactCount, isKnown := count(ctx, target.Pool, chat.Body); isKnown {
			tokenCount = exactCount
		}
	}
	return tokenCount <= room
}

// submit offers spec to its pool, and after a pool's refusal to the next one. It returns the last spec that it has
// submitted, or the first with its refusal if no pool has taken the request. sequence may be nil.
func (sequence *poolSequence) submit(
	ctx context.Context, spec *request.Spec, submitSpec func(*request.Spec) (request.ID, error),
) (*request.Spec, request.ID, error) {
	if sequence == nil {
		id, err := submitSpec(spec)
		return spec, id, err
	}
	call, startTime := sequence.call, time.Now()
	var reportedSpec *request.Spec
	var reported *request.RefusedError
	for first := spec; ; {
		id, err := submitSpec(spec)
		refusal, isRefused := errors.AsType[*request.RefusedError](err)
		if !isRefused || !mayOverflow(spec, refusal) {
			return spec, id, err
		}
		// A 429 invites a retry, which too many choices for one pool do not rule out.
		if reported == nil || reported.Cause == request.CauseChoiceCount {
			reportedSpec, reported = spec, refusal
		}
		// The fallback would answer 400 to a prompt that only a longer context holds.
		target, exists := sequence.takeFittingTarget(ctx, sequence.getContextLength(alias.Target{Pool: first.Model}))
		if !exists {
			call.observation.Model, call.observation.Overflows = reportedSpec.Model, nil
			return reportedSpec, id, reported
		}
		call.recordOverflow(spec.Model, cmp.Or(refusal.Cause, request.CausePool), spec)
		if spec, err = call.buildSpec(sequence.submitted, target); err != nil {
			return first, id, err
		}
		spec.Retriable, spec.CallTimeout = first.Retriable, first.CallTimeout
		spec.MaxWait = computeRemainingWait(first, time.Since(startTime)).Microseconds()
	}
}

// mayOverflow is false for a refusal that concerns the replicas, which every pool shares. Low-priority work only fills
// idle slots, and a hosted provider, whose slots are always idle, would take all of it.
func mayOverflow(spec *request.Spec, refusal *request.RefusedError) bool {
	return refusal.Cause == request.CauseChoiceCount || !spec.LowPriority && refusal.Cause != request.CausePanic &&
		!slices.Contains(telemetry.ReplicaCauses, refusal.Cause)
}

// computeRemainingWait makes all pools share the client's deadline, or else the silence that clients must allow for one.
func computeRemainingWait(first *request.Spec, elapsed time.Duration) time.Duration {
	if first.MaxWait > 0 {
		return max(time.Duration(first.MaxWait)*time.Microsecond-elapsed, time.Millisecond)
	}
	return max(scheduler.DefaultMaxWait-elapsed, minFallbackWait)
}

// recordOverflow notes that a request has passed over a pool. refused is nil unless the pool has refused it.
func (call *call) recordOverflow(pool, cause string, refused *request.Spec) {
	overflow := telemetry.Overflow{Model: pool, Cause: cause}
	if refused != nil {
		overflow.Spec = refused.WithBody(nil)
	}
	call.observation.Overflows = append(call.observation.Overflows, overflow)
}
