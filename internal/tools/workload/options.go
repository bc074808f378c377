// Package workload generates seeded arrival sequences, open-loop or closed-loop, for
// the load generator and the simulator. A Generator performs no I/O, starts no goroutines
// and allocates only per conversation; equal Options give equal sequences.
//
// A prompt is drawn from the length class that its request appears to have,
// independently of the reply's exact length. The history and the user are
// independent of the reply, so nothing that a predictor reads encodes the true length.
package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The reference set-up, at scale 1.
const (
	ReferenceArrivalRate = 833.0
	ReferenceServerCount = 800
	ReferenceSlotCount   = 16
)

// Workload names.
const (
	Steady      = "steady"
	Burst       = "burst"
	Mixed       = "mixed" // Burst with the reply kinds of GetMixedKindShares
	Mispredict  = "mispredict"
	Overload    = "overload"
	OverloadAll = "overload-all" // three times the arrival rate of the usual mix
	Trace       = "trace"        // Options.Trace, looped at 95% load, with reports and a burst mixed in
	Replay      = "replay"       // Options.Trace once, as recorded
	Herd        = "herd"         // the arrivals of Burst; the caller delays load views and adds servers
	Faults      = "faults"       // the arrivals of Burst; the caller injects faults
	Production  = "production"   // chat, reasoning replies and agent turns, with a burst of reports

	// The closed-loop workloads have LoadFactor sessions per slot, and are meant for caching servers.
	Agents       = "agents"        // long conversations with short replies
	SharedPrefix = "shared-prefix" // new questions on Zipf-distributed system prompts
	AgentsBurst  = "agents-burst"  // Agents with the reports of Burst
)

// Names lists every workload.
var Names = []string{
	Steady, Burst, Mixed, Mispredict, Overload, OverloadAll, Trace, Replay, Herd, Faults, Production,
	Agents, SharedPrefix, AgentsBurst,
}

// IsClosedLoop reports whether the named workload's requests come from Generator.NewSessions, not Generator.Next.
func IsClosedLoop(name string) bool {
	return slices.Contains([]string{Agents, SharedPrefix, AgentsBurst}, strings.ToLower(name))
}

// Options selects a workload. Zero values mean the defaults.
type Options struct {
	// Name is one of Names. The default is Burst.
	Name string
	Seed uint64
	// Scale multiplies the arrival rate and the server count. The default is 1. Replay's arrivals ignore it.
	Scale float64
	// LoadFactor multiplies only the arrival rate, or the number of sessions. The default is 1.
	LoadFactor float64
	// TimeScale divides every arrival offset. The servers' costs must be divided by the same factor. The default is 1.
	TimeScale float64
	// WarmUp, Peak and Recovery are the phase lengths before division by TimeScale. A negative length omits the phase.
	WarmUp, Peak, Recovery time.Duration
	// Kinds divides the replies of any workload among the kinds. The default is plain text, except in Mixed.
	Kinds KindShares
	// MediumShare is the share of arrivals that have 201 to 1,000 tokens. They replace short replies, so they add load.
	MediumShare float64
	// MeanPromptByteCount, if positive, makes each arrival the next request of a multi-turn
	// conversation, which repeats all earlier messages. The messages have about this mean total size.
	MeanPromptByteCount int
	// Corpus supplies the prompts. The default is GenerateCorpus(Seed).
	Corpus *Corpus
	// Trace supplies the arrival times and lengths of Trace and Replay.
	Trace []TraceRow
	// MinReplayDuration repeats the trace of Replay, a whole number of times, until it lasts at least that long.
	MinReplayDuration time.Duration
	// ReplicaCount bounds Arrival.ReplicaIndex. The default is 1.
	ReplicaCount int
	// UserCount bounds Arrival.UserIndex. The default is 100,000.
	UserCount int
}

// GetServerCount returns the number of reference servers that belongs to Scale.
func (options Options) GetServerCount() int {
	return max(1, int(math.Round(ReferenceServerCount*cmp.Or(options.Scale, 1))))
}

func (options Options) applyDefaults() (Options, error) {
	options.Name = cmp.Or(strings.ToLower(options.Name), Burst)
	if !slices.Contains(Names, options.Name) {
		return options, fmt.Errorf("workload=%q, expected one of %s", options.Name, strings.Join(Names, ", "))
	}
	for _, factor := range []struct {
		name  string
		value *float64
	}{{"scale", &options.Scale}, {"load factor", &options.LoadFactor}, {"time scale", &options.TimeScale}} {
		*factor.value = cmp.Or(*factor.value, 1)
		if !(*factor.value > 0) || math.IsInf(*factor.value, 0) {
			return options, fmt.Errorf("%s=%g, expected a finite number above 0", factor.name, *factor.value)
		}
	}
	if options.Name == Mixed {
		options.Kinds = cmp.Or(options.Kinds, GetMixedKindShares())
	}
	if err := options.validateMix(); err != nil {
		return options, err
	}
	if options.usesTrace() && (len(options.Trace) < 2 || options.Trace[len(options.Trace)-1].Offset <= 0) {
		return options, fmt.Errorf("workload %q needs a trace with at least 2 distinct arrival times, actual row count %d", options.Name, len(options.Trace))
	}
	if options.Corpus == nil {
		options.Corpus = GenerateCorpus(options.Seed)
	}
	options.ReplicaCount = max(options.ReplicaCount, 1)
	options.UserCount = max(cmp.Or(options.UserCount, 100_000), 1)
	return options, nil
}

func (options Options) validateMix() error {
	if inRange := options.MediumShare >= 0 && options.MediumShare <= 1; !inRange {
		return fmt.Errorf("medium share=%g, expected 0 to 1", options.MediumShare)
	}
	if options.MeanPromptByteCount < 0 || options.MeanPromptByteCount > MaxMeanPromptByteCount {
		return fmt.Errorf("mean prompt size=%d bytes, expected 0 to %d", options.MeanPromptByteCount, MaxMeanPromptByteCount)
	}
	if options.MeanPromptByteCount > 0 && IsClosedLoop(options.Name) {
		return fmt.Errorf("mean prompt size=%d bytes, expected 0, because workload %q has its own conversations",
			options.MeanPromptByteCount, options.Name)
	}
	if hasOwnMix := options.Name == Production; hasOwnMix &&
		(options.MeanPromptByteCount > 0 || options.MediumShare > 0 || options.Kinds != KindShares{}) {
		return fmt.Errorf("mean prompt size=%d bytes, medium share=%g and kind shares=%+v, expected 0 for each, because "+
			"workload %q has its own mix", options.MeanPromptByteCount, options.MediumShare, options.Kinds, options.Name)
	}
	return options.Kinds.validate()
}

func (options Options) usesTrace() bool { return options.Name == Trace || options.Name == Replay }
