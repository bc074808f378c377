package translation

// Ending classifies a finish_reason.
type Ending uint8

// The endings of a successful generation.
const (
	// Truncated also covers reasons that the gateway does not know, such as vLLM's "repetition".
	Truncated Ending = iota
	Complete
	Filtered
)

// ClassifyEnding tells whether the model ended its reply itself.
func ClassifyEnding(finishReason string) Ending {
	switch finishReason {
	case "stop", "tool_calls", "function_call", "eos", "eos_token", "end_turn", "stop_sequence":
		return Complete
	case "content_filter":
		return Filtered
	default:
		return Truncated
	}
}
