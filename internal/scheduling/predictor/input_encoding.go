package predictor

import "lengthwise/internal/request"

// Encode returns the truncated input, for a prediction in another process.
func (input Input) Encode() *request.PredictorInput {
	input = input.Truncate()
	encoded := &request.PredictorInput{
		Prompt: []byte(input.Prompt), SystemPrompt: []byte(input.SystemPrompt), UserKey: input.UserKey,
		PromptTokenCount: uint32(input.PromptTokenCount), MaxTokenCount: uint32(input.MaxTokenCount),
		OmittedByteCount: uint32(input.omittedByteCount),
	}
	for _, tokenCount := range input.PreviousReplyTokenCounts {
		encoded.PreviousReplyTokenCounts = append(encoded.PreviousReplyTokenCounts, uint32(tokenCount))
	}
	return encoded
}

// DecodeInput reverses Input.Encode. It returns the zero Input for nil.
func DecodeInput(encoded *request.PredictorInput) Input {
	input := Input{
		Prompt: string(encoded.GetPrompt()), SystemPrompt: string(encoded.GetSystemPrompt()), UserKey: encoded.GetUserKey(),
		PromptTokenCount: int(encoded.GetPromptTokenCount()), MaxTokenCount: int(encoded.GetMaxTokenCount()),
		omittedByteCount: int(encoded.GetOmittedByteCount()),
	}
	for _, tokenCount := range encoded.GetPreviousReplyTokenCounts() {
		input.PreviousReplyTokenCounts = append(input.PreviousReplyTokenCounts, int(tokenCount))
	}
	return input
}
