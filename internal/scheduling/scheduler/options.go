package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Policy selects how waiting jobs are ordered and whether running jobs are preempted.
type Policy string

// The policies are compared in journal/scheduling-policy.md.
const (
	// PolicyGittins starts every job speculatively and pauses those with the worst Gittins rank. It is the default.
	PolicyGittins Policy = "gittins"
	// PolicyFCFS starts jobs in arrival order and never preempts.
	PolicyFCFS Policy = "fcfs"
	// PolicyShortest starts the job with the shortest predicted length, with aging, and never preempts.
	PolicyShortest Policy = "shortest"
	// PolicyShortestPreemptive is PolicyShortest, and jobs that are predicted short preempt others.
	PolicyShortestPreemptive Policy = "shortest-preemptive"
	// PolicyFeedback ignores predictions: it starts every job speculatively and pauses those with the most tokens.
	PolicyFeedback Policy = "feedback"
)

// ListPolicies returns every policy, the default first.
func ListPolicies() []Policy {
	return []Policy{PolicyGittins, PolicyFCFS, PolicyShortest, PolicyShortestPreemptive, PolicyFeedback}
}

// ParsePolicy parses a policy name in either letter case. The empty name selects the default.
func ParsePolicy(name string) (Policy, error) { return parseChoice("policy", name, ListPolicies()) }

func (policy Policy) isSpeculative() bool { return policy == PolicyGittins || policy == PolicyFeedback }

func (policy Policy) isPreemptive() bool { return policy != PolicyFCFS && policy != PolicyShortest }

// Victim selects which running job is preempted first.
type Victim string

// The victim choices are compared in journal/preemption.md.
const (
	// VictimWorstRank preempts the job that the policy ranks last, net of its cost of resumption. It is the default.
	VictimWorstRank Victim = "worst-rank"
	// VictimMostRemaining preempts the job with the most expected remaining tokens.
	VictimMostRemaining Victim = "most-remaining"
	// VictimCheapest preempts the job with the shortest prefix to prefill again.
	VictimCheapest Victim = "cheapest"
	// VictimFurthestAhead preempts the job whose output is furthest ahead of a human reader.
	VictimFurthestAhead Victim = "furthest-ahead"
)

// ParseVictim parses a victim choice in either letter case. The empty name selects the default.
func ParseVictim(name string) (Victim, error) {
	return parseChoice("victim", name, []Victim{VictimWorstRank, VictimMostRemaining, VictimCheapest, VictimFurthestAhead})
}

func parseChoice[Choice ~string](parameter, name string, choices []Choice) (Choice, error) {
	choice := cmp.Or(Choice(strings.ToLower(name)), choices[0])
	if !slices.Contains(choices, choice) {
		return "", fmt.Errorf("unknown %s %q, expected one of %q", parameter, name, choices)
	}
	return choice, nil
}

// Defaults of the corresponding Options fields.
const (
	DefaultMaxWait           = 10 * time.Second
	DefaultMaxPause          = time.Minute
	DefaultMaxSlowdown       = 3.0
	DefaultQuantumTokenCount = 256
	DefaultAgingRate         = 0.25
)

// Options configures a Scheduler. The zero value of each field selects its default.
type Options struct {
	Policy Policy
	Victim Victim
	// MaxWait bounds the time from admission to the first grant.
	MaxWait time.Duration
	// MaxPause bounds one pause.
	MaxPause time.Duration
	// MaxSlowdown is the forecast slowdown of long jobs above which the likeliest-long jobs are refused.
	MaxSlowdown float64
	// QuantumTokenCount is the number of tokens for which a start or resumption is protected from preemption.
	QuantumTokenCount int
	// HeadroomFraction is the fraction of slots kept free for arrivals. Zero derives
	// it from the arrival rate and the preemption latency; a negative value keeps none.
	HeadroomFraction float64
	// AgingRate is the rank credit, in tokens, per token interval spent waiting. Under PolicyGittins it
	// scales the slowdown credit instead. A negative value disables aging.
	AgingRate float64
	// ReleaseDelay is the minimum time for which a slot stays unused after a disconnect. Set it for
	// engines that free slots late and queue silently; the delay of engines that answer 429 is learned.
	ReleaseDelay time.Duration
	// DisableAffinity always selects the least-loaded server. It evens out batch sizes, but loses prefix
	// cache hits, so it is off. Turn it on for engines without a prefix cache (journal/placement.md).
	DisableAffinity bool
	// DisableCalibration uses predictions as given. It keeps the resolution of exact predictions, but trusts
	// wrong ones, so it is off. The simulator's oracle turns it on (journal/scheduling-policy.md).
	DisableCalibration bool
	// Seed seeds the jitter of Refusal.RetryAfter.
	Seed uint64
}

func (options Options) applyDefaults() Options {
	options.Policy = cmp.Or(options.Policy, PolicyGittins)
	options.Victim = cmp.Or(options.Victim, VictimWorstRank)
	options.MaxWait = cmp.Or(options.MaxWait, DefaultMaxWait)
	options.MaxPause = cmp.Or(options.MaxPause, DefaultMaxPause)
	options.MaxSlowdown = cmp.Or(options.MaxSlowdown, DefaultMaxSlowdown)
	options.QuantumTokenCount = cmp.Or(options.QuantumTokenCount, DefaultQuantumTokenCount)
	options.AgingRate = max(0, cmp.Or(options.AgingRate, DefaultAgingRate))
	return options
}
