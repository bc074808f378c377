// Package interruption decides what the end of an attempt does to an unfinished reply. A reply is cut only where its
// continuation is known to be exact. The package performs no I/O, so leaders and runners reach the same decision.
package interruption

import (
	"math"
	"strings"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// Policy is the effect of an interruption at one position of a reply. A higher value permits more.
type Policy uint8

const (
	// Fail means that the reply is never preempted, and that the loss of its attempt ends it in an error.
	Fail Policy = iota
	// Regenerate means that the reply is never preempted. Its output is withheld from the log, so that after a loss the
	// next attempt generates that output again.
	Regenerate
	// Continue means that the next attempt continues from the reply's output. See MayPreempt.
	Continue
)

// String returns the lower-case name of the value.
func (policy Policy) String() string { return [...]string{"fail", "regenerate", "continue"}[policy] }

// Content is a set of kinds of output.
type Content uint8

const (
	// Reasoning precedes the answer.
	Reasoning Content = 1 << iota
	// Answer is text with more than whitespace.
	Answer
	// Deferrable is output that no attempt can continue, and for which even a stream can wait, such as a tool call.
	Deferrable
	// Opaque is any other output that no attempt can continue.
	Opaque
)

// ContextMargin covers the last tokens of a context, in which SGLang generates tokens but accepts no prompt.
const ContextMargin = 32

// Position describes a reply's output so far. The zero value is the start of a reply.
type Position struct {
	// Committed is the output that the log holds, and Uncommitted the output after it.
	Committed, Uncommitted Content
	// TokenCount covers both. PromptTokenCount is the size of the client's prompt, or 0 if that is unknown.
	TokenCount, PromptTokenCount int
}

// LocateOutput returns the position after a request's committed output. isPinned is request.View.Pinned.
func LocateOutput(output request.Output, tokenCount int, isPinned bool) Position {
	position := Position{TokenCount: tokenCount}
	text, reasoning := openai.ExtractChannels(output)
	if reasoning != "" {
		position.Committed = Reasoning
	}
	if strings.TrimSpace(text) != "" || reasoning == "" && len(output) > 0 {
		position.Committed |= Answer
	}
	if isPinned && len(output) > 0 {
		position.Committed |= Opaque
	}
	return position
}

// Decide returns the policy for a reply to spec from a server with the given profile. It does not read spec.Body.
func Decide(server profile.Profile, spec *request.Spec, position Position) Policy {
	return NewRules(server, spec).Decide(position)
}

// DecideForRequest returns the policy at the first token of the answer, on which a request's placement is based.
func DecideForRequest(server profile.Profile, spec *request.Spec) Policy {
	return Decide(server, spec, Position{Uncommitted: Answer, TokenCount: 1})
}

// MayPreempt reports whether the gateway may itself end an attempt of the reply, wherever its policy is Continue.
func MayPreempt(server profile.Profile, spec *request.Spec) bool {
	return NewRules(server, spec).GetObstacle() == ""
}

// Rules holds the part of Decide that is the same at every position of a reply.
type Rules struct {
	// continuable is the output from which an attempt can continue.
	continuable Content
	// maxTokenCount bounds the output after which the engine's sampler can be restored, and maxInputTokenCount the
	// prompt and output that the engine accepts as a new prompt.
	maxTokenCount, maxInputTokenCount int
	isUnstreamed                      bool
	// withholdsAnswer is set if no client waits for output that cannot be continued. A low-priority stream does not,
	// so that it can give up its slot.
	withholdsAnswer bool
	obstacle        string
}

// NewRules returns the rules for a reply to spec from a server with the given profile.
func NewRules(server profile.Profile, spec *request.Spec) Rules {
	engine := adapter.FindForProfile(server)
	rules := Rules{
		maxTokenCount: math.MaxInt, maxInputTokenCount: math.MaxInt,
		isUnstreamed: openai.HasTrait(spec, openai.TraitUnstreamed|openai.TraitUnstreamedBackground),
		obstacle:     findObstacle(server, spec, engine.ExactTraits),
	}
	rules.withholdsAnswer = rules.isUnstreamed || spec.LowPriority
	// A continuation restarts a seed's random sequence. In a pool that has opted in, a stream accepts that after a
	// failure, because its only alternative is an error.
	recoveryObstacle := rules.obstacle
	if rules.obstacle == request.PinCauseSampling && server.IsOptedIn && !rules.withholdsAnswer {
		recoveryObstacle = findObstacle(server, spec, engine.ExactTraits|openai.TraitSeed)
	}
	if recoveryObstacle == "" {
		rules.continuable = Answer
	}
	// Engines apply a grammar only after the reasoning.
	if (recoveryObstacle == "" || recoveryObstacle == request.PinCauseGrammar) && server.ContinuesReasoning() &&
		spec.Endpoint == request.Endpoint_CHAT {
		rules.continuable |= Reasoning
	}
	if RestoresFrequencyPenalty(server, spec) {
		rules.maxTokenCount = engine.MaxBiasCount
	}
	if engine.ReservesContextEnd && server.ContextLength > 0 {
		rules.maxInputTokenCount = server.ContextLength - ContextMargin
	}
	return rules
}

// Decide returns the policy at position.
func (rules Rules) Decide(position Position) Policy {
	content := position.Committed | position.Uncommitted
	if content == 0 {
		if rules.Continues(Answer) {
			return Continue
		}
		return Regenerate
	}
	isRestorable := rules.Continues(content) && position.TokenCount <= rules.maxTokenCount
	switch {
	case isRestorable && position.TokenCount <= rules.maxInputTokenCount-position.PromptTokenCount:
		return Continue
	case !rules.Continues(position.Committed), position.Uncommitted == 0:
		return Fail
	case rules.withholdsAnswer, position.Uncommitted&Deferrable != 0,
		isRestorable: // A stream waits for the few tokens that fill the context.
		return Regenerate
	default:
		return Fail
	}
}

// Continues reports whether an attempt can continue from output that has only the given content.
func (rules Rules) Continues(content Content) bool { return content&^rules.continuable == 0 }

// MayCut reports whether an attempt can continue from any output at all.
func (rules Rules) MayCut() bool { return rules.continuable != 0 }

// IsUnstreamed reports whether the client waits for the whole reply.
func (rules Rules) IsUnstreamed() bool { return rules.isUnstreamed }

// GetObstacle returns the request.PinCause value that rules out a preemption of the answer, or "".
func (rules Rules) GetObstacle() string { return rules.obstacle }
