package checker

import (
	"cmp"
	"fmt"
	"slices"
)

// maxDiscardedTokenCount bounds the tokens outside a tool call that the checks of one prefix generate and discard.
// They sample 8 tokens, and close at most three streams within their first 4 events.
const maxDiscardedTokenCount = 32

// checkSteps judges the requests that share an attempt's number and generated tokens. Only a continuation has several,
// all on one server. Each continues the one before it, except for a discarded start, which can be a buffered tool call.
func (request *observedRequest) checkSteps() error {
	if len(request.attempts) < 2 {
		return nil
	}
	steps := slices.DeleteFunc(slices.Clone(request.attempts), func(step attempt) bool { return step.outputTokenCount == 0 })
	slices.SortStableFunc(steps, func(left, right attempt) int {
		return cmp.Or(cmp.Compare(left.number, right.number), cmp.Compare(left.step, right.step))
	})
	var repeatedCount int32
	for index := 1; index < len(steps); index++ {
		previous, current := &steps[index-1], &steps[index]
		if previous.number == current.number {
			repeatedCount += max(0, previous.prefixTokenCount+previous.outputTokenCount-current.prefixTokenCount)
			if err := request.checkStepPair(previous, current, repeatedCount); err != nil {
				return err
			}
		}
		if previous.number != current.number || previous.prefixTokenCount != current.prefixTokenCount {
			repeatedCount = 0
		}
	}
	return nil
}

// checkStepPair takes in repeatedCount the discarded tokens of all steps with the prefix of previous.
func (request *observedRequest) checkStepPair(previous, current *attempt, repeatedCount int32) error {
	switch limit := maxDiscardedTokenCount + request.CallTokenCount; {
	case previous.step == current.step, previous.server != current.server, previous.prefixTokenCount == 0:
		return fmt.Errorf("attempt %d generated tokens twice, on %s and %s",
			current.number, previous.server.Value().name, current.server.Value().name)
	case current.prefixTokenCount < previous.prefixTokenCount:
		return fmt.Errorf("step %d of attempt %d has a shorter prefix (%d tokens) than step %d (%d tokens)",
			current.step, current.number, current.prefixTokenCount, previous.step, previous.prefixTokenCount)
	case repeatedCount > limit:
		return fmt.Errorf("attempt %d discarded %d tokens before step %d, expected at most %d",
			current.number, repeatedCount, current.step, limit)
	default:
		return nil
	}
}
