package request

// CountNames holds the names that one API has for the counts of a Usage. It is empty for a count that the API lacks.
type CountNames struct{ Input, Cached, Output, Reasoning string }

// ListEstimates returns the names of the counts that are estimates.
func (usage *Usage) ListEstimates(names CountNames) (estimates []string) {
	addName := func(name string, isEstimated bool) {
		if isEstimated && name != "" {
			estimates = append(estimates, name)
		}
	}
	addName(names.Input, usage.GetIsInputEstimated())
	addName(names.Cached, usage.GetIsCachedEstimated())
	addName(names.Output, usage.GetIsOutputEstimated())
	addName(names.Reasoning, usage.GetIsReasoningEstimated())
	return estimates
}
