package engine

import (
	"context"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// attemptPlan holds the decisions that precede a request to the server.
type attemptPlan struct {
	adapter *adapter.Adapter
	rules   interruption.Rules
	prefix  adapter.Prefix
	// defersCalls and defersAll are those of cutTracker.
	defersCalls, defersAll bool
	ignoresTokenLimit      bool
	// omitsTemplateArguments is set once the server has rejected openai.ThinkingDisabledArguments.
	omitsTemplateArguments bool
	// omitsStream, sampleTokenCount, seed and stopsAtMarker are those of adapter.Request.
	omitsStream            bool
	sampleTokenCount, seed int
	stopsAtMarker          bool
	// requiresStream is set once the server has rejected a request without a stream.
	requiresStream bool
	startChecks
}

func (pool *Pool) newPlan(attempt *Attempt) attemptPlan {
	plan := attemptPlan{
		adapter: adapter.FindForProfile(attempt.Profile), rules: interruption.NewRules(attempt.Profile, attempt.Spec),
		prefix:      adapter.Prefix{Markers: pool.options.ReasoningMarkers, TokenCount: attempt.TokenCount},
		defersCalls: !pool.options.StreamsToolCalls && !openai.HasTrait(attempt.Spec, openai.TraitStreamedCalls),
	}
	plan.prefix.Text, plan.prefix.Reasoning = openai.ExtractChannels(attempt.Output)
	plan.prefix.Encoding = adapter.Encoding(attempt.Profile.ReasoningEncoding)
	plan.omitsStream = needsWholeResponse(attempt, plan.rules)
	return plan
}

// needsWholeResponse reports whether the server gets an unstreamed request without a stream, because a merged stream is
// not known to equal that response.
func needsWholeResponse(attempt *Attempt, rules interruption.Rules) bool {
	server, spec := &attempt.Profile, attempt.Spec
	// Only in a stream can the gateway end a generation at the stop strings that it alone matches.
	isUnknown := !server.Engine.IsRecognized() && !openai.HasTrait(spec, openai.TraitAnswerStops) ||
		openai.HasTrait(spec, openai.TraitUnknownField)
	needsStream := openai.HasTrait(spec, openai.TraitNeedsStream) && !adapter.FindForProfile(*server).HasLossyStream
	return rules.IsUnstreamed() && !needsStream &&
		(server.HasUnstreamedOnlyData || openai.HasTrait(spec, openai.TraitWholeResponse) ||
			isUnknown && !server.IsOptedIn)
}

// omitStream repeats an attempt without output as one request for the whole response.
func (plan *attemptPlan) omitStream(spec *request.Spec) {
	plan.omitsStream, plan.rules = true, interruption.NewRules(profile.Profile{}, spec)
}

func (pool *Pool) buildBody(ctx context.Context, attempt *Attempt, plan *attemptPlan) (adapter.Body, error) {
	input := adapter.Request{
		Spec: pool.encodeClientPrefill(attempt.Spec, attempt.Profile), Prefix: plan.prefix,
		MayBeCut: plan.rules.MayCut(), IsRepeated: attempt.Number > 1,
		IgnoresTokenLimit: plan.ignoresTokenLimit, OmitsTemplateArguments: plan.omitsTemplateArguments,
		OmitsStream: plan.omitsStream, SampleTokenCount: plan.sampleTokenCount,
		NeedsLogprobs: plan.omitsStream && plan.sampleTokenCount > 0,
		StopsAtMarker: plan.stopsAtMarker, Seed: plan.seed,
		RestoresFrequencyPenalty: interruption.RestoresFrequencyPenalty(attempt.Profile, attempt.Spec),
	}
	if attempt.Profile.CacheIsolation != profile.IsolationNone && attempt.Spec.Caller != request.AnonymousCaller {
		input.CacheOwner = attempt.Spec.Caller
	}
	if pool.options.StreamInterval > 1 && attempt.isLong() {
		input.StreamInterval = pool.options.StreamInterval
	}
	if pool.options.UsesNativePriority {
		if input.Priority = adapter.PriorityHigh; attempt.isLong() && !plan.rules.Continues(interruption.Answer) {
			input.Priority = adapter.PriorityLow
		}
	}
	return plan.adapter.BuildBody(input, func(path string, body []byte) ([]byte, error) {
		if path == adapter.ChatPath {
			return pool.fetchShortReply(ctx, attempt, *plan, body)
		}
		return pool.newPostFunc(ctx, attempt.Server)(path, body)
	})
}
