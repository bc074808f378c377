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

const (
	// PolicyGittins starts every job speculatively and pauses those with the worst Gittins rank. It is the default.
	PolicyGittins Policy = "gittins"
	// PolicyFCFS starts jobs in arrival order and never preempts.
	PolicyFCFS Policy = "fcfs"
)

// ListPolicies returns every policy, the default first.
func ListPolicies() []Policy { return []Policy{PolicyGittins, PolicyFCFS} }

// ParsePolicy parses a policy name in either letter case. The empty name selects the default.
func ParsePolicy(name string) (Policy, error) {
	policy := cmp.Or(Policy(strings.ToLower(name)), PolicyGittins)
	if !slices.Contains(ListPolicies(), policy) {
		return "", fmt.Errorf("unknown policy %q, expected one of %q", name, ListPolicies())
	}
	return policy, nil
}

func (policy Policy) isPreemptive() bool { return policy != PolicyFCFS }

// Defaults of the corresponding Options fields.
const (
	DefaultMaxWait           = 10 * time.Second
	DefaultMaxPause          = time.Minute
	DefaultMaxSlowdown       = 3.0
	DefaultQuantumTokenCount = 256
)

// Options configures a Scheduler. The zero value of each field selects its default.
type Options struct {
	Policy Policy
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
	// ReleaseDelay is the minimum time for which a slot stays unused after a disconnect. Set it for
	// engines that free slots late and queue silently; the delay of engines that answer 429 is learned.
	ReleaseDelay time.Duration
	// DisableAffinity always selects the least-loaded server. It evens out batch sizes, but loses prefix
	// cache hits, so it is off. Turn it on for engines without a prefix cache (journal/placement.md).
	DisableAffinity bool
	// DisableCalibration uses predictions as given. It keeps the resolution of exact predictions, but trusts
	// wrong ones, so it is off. The simulator's oracle turns it on (journal/scheduling-model.md).
	DisableCalibration bool
	// Seed seeds the jitter of Refusal.RetryAfter.
	Seed uint64
}

func (options Options) applyDefaults() Options {
	options.Policy = cmp.Or(options.Policy, PolicyGittins)
	options.MaxWait = cmp.Or(options.MaxWait, DefaultMaxWait)
	options.MaxPause = cmp.Or(options.MaxPause, DefaultMaxPause)
	options.MaxSlowdown = cmp.Or(options.MaxSlowdown, DefaultMaxSlowdown)
	options.QuantumTokenCount = cmp.Or(options.QuantumTokenCount, DefaultQuantumTokenCount)
	return options
}
