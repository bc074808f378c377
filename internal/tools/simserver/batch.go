package simserver

import (
	"slices"
	"time"
)

// Batch is the model of a caching server, which resembles a GPU engine with chunked prefill. It works in steps.
// A step generates one token for every sequence whose prefill is complete, and prefills one chunk of the other
// sequences in their order of arrival, so a prefill delays every stream of the server.
//
// A Batch has no clock and is not safe for concurrent use. The caller lets the duration that BeginStep
// returns pass, in real or in virtual time, and then calls EndStep.
type Batch struct {
	cost      CostModel
	cache     *PrefixCache
	sequences []*Sequence
}

// Sequence is one generation in a Batch. The caller sets Input and InputTokenCount, and removes the sequence
// when it has enough output.
type Sequence struct {
	// Input describes the cacheable part of the InputTokenCount tokens of the prompt.
	Input           []Segment
	InputTokenCount int
	// CachedTokenCount is set when the prefill begins.
	CachedTokenCount int
	OutputTokenCount int

	// computedTokenCount counts the input tokens that are cached or prefilled, and chunkTokenCount those
	// that the current step prefills.
	computedTokenCount, chunkTokenCount int
	isInStep                            bool
}

// CountPrefilledTokens returns the number of input tokens that the server has computed for the sequence.
func (sequence *Sequence) CountPrefilledTokens() int {
	return sequence.computedTokenCount - sequence.CachedTokenCount
}

// NewBatch returns an empty batch. cost.PrefillChunkTokenCount must be positive.
func NewBatch(cost CostModel, cache *PrefixCache) *Batch { return &Batch{cost: cost, cache: cache} }

// IsEmpty reports whether the server is idle.
func (batch *Batch) IsEmpty() bool { return len(batch.sequences) == 0 }

// Add makes sequence part of the steps that begin from now on.
func (batch *Batch) Add(sequence *Sequence) {
	sequence.InputTokenCount = max(1, sequence.InputTokenCount)
	batch.sequences = append(batch.sequences, sequence)
}

// Remove ends sequence and leaves what it computed in the cache. text is its input followed by its output.
func (batch *Batch) Remove(sequence *Sequence, text []Segment) {
	batch.sequences = slices.DeleteFunc(batch.sequences, func(other *Sequence) bool { return other == sequence })
	if sequence.OutputTokenCount == 0 {
		batch.cache.Insert(truncateSegments(sequence.Input, sequence.computedTokenCount))
		return
	}
	batch.cache.updateEntries(sequence.Input, -1)
	batch.cache.Insert(text)
}

// BeginStep selects the work of the next step and returns its duration.
func (batch *Batch) BeginStep() time.Duration {
	var streamCount, prefillTokenCount int
	for _, sequence := range batch.sequences {
		if sequence.OutputTokenCount == 0 {
			budget := batch.cost.PrefillChunkTokenCount - prefillTokenCount
			if budget == 0 {
				continue
			}
			batch.selectChunk(sequence, budget)
			prefillTokenCount += sequence.chunkTokenCount
		}
		sequence.isInStep = true
		streamCount++
	}
	return batch.cost.computeStepTime(streamCount, prefillTokenCount)
}

func (batch *Batch) selectChunk(sequence *Sequence, budget int) {
	if sequence.computedTokenCount == 0 {
		// The first output token needs the logits of the last input token, so that token is always computed.
		sequence.CachedTokenCount = min(batch.cache.CountCachedTokens(sequence.Input), sequence.InputTokenCount-1)
		sequence.computedTokenCount = sequence.CachedTokenCount
	}
	sequence.chunkTokenCount = min(budget, sequence.InputTokenCount-sequence.computedTokenCount)
	if sequence.computedTokenCount+sequence.chunkTokenCount == sequence.InputTokenCount {
		// A later sequence of the same step can already use this prefix.
		batch.cache.Insert(sequence.Input)
	}
}

// EndStep completes the step. The step that completes a prefill also generates the first token.
func (batch *Batch) EndStep() {
	for _, sequence := range batch.sequences {
		if !sequence.isInStep {
			continue
		}
		sequence.isInStep = false
		if sequence.OutputTokenCount == 0 {
			sequence.computedTokenCount += sequence.chunkTokenCount
			if sequence.computedTokenCount < sequence.InputTokenCount {
				continue
			}
			batch.cache.updateEntries(sequence.Input, +1)
		}
		sequence.OutputTokenCount++
	}
}
