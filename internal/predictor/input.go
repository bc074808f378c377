package predictor

// Input holds the parts of a request that predict its reply length.
type Input struct {
	// Prompt is the last user message, or the prompt of a legacy completion.
	Prompt string
	// SystemPrompt is the first system or developer message, if any.
	SystemPrompt string
	// PromptTokenCount estimates the size of the whole input, history included.
	PromptTokenCount int
	// MaxTokenCount is the request's output limit, or 0 if it has none.
	MaxTokenCount int
	// PreviousReplyTokenCounts estimates the lengths of the conversation's assistant messages, oldest first.
	PreviousReplyTokenCounts []int
	// UserKey is a hash of the caller and the request's user field, or 0 if the request names no user.
	UserKey uint64
}
