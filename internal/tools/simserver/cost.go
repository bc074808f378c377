package simserver

import "time"

// CostModel gives the service time of a generation on an idle server. Its methods are pure.
type CostModel struct {
	// Fixed is paid once per attempt.
	Fixed time.Duration `json:"fixed_ns"`
	// PerInputToken is paid for each token of the prompt and of a continuation's prefix.
	PerInputToken time.Duration `json:"per_input_token_ns"`
	// PerOutputToken is paid for each generated token, including the first.
	PerOutputToken time.Duration `json:"per_output_token_ns"`
}

// GetDefaultCostModel returns the costs of the reference server.
func GetDefaultCostModel() CostModel {
	return CostModel{Fixed: 100 * time.Millisecond, PerInputToken: 50 * time.Microsecond, PerOutputToken: 30 * time.Millisecond}
}

// ApplyTimeScale returns the model with every duration divided by timeScale, which must be positive.
func (model CostModel) ApplyTimeScale(timeScale float64) CostModel {
	return CostModel{
		Fixed:          divideDuration(model.Fixed, timeScale),
		PerInputToken:  divideDuration(model.PerInputToken, timeScale),
		PerOutputToken: divideDuration(model.PerOutputToken, timeScale),
	}
}

// ComputePrefillTime returns the time from slot acquisition to the start of decoding.
func (model CostModel) ComputePrefillTime(inputTokenCount int) time.Duration {
	return model.Fixed + time.Duration(inputTokenCount)*model.PerInputToken
}

// ComputeFirstTokenTime returns the time from slot acquisition to the first token.
func (model CostModel) ComputeFirstTokenTime(inputTokenCount int) time.Duration {
	return model.ComputeTotalTime(inputTokenCount, 1)
}

// ComputeTotalTime returns the time from slot acquisition to the last of outputTokenCount tokens.
func (model CostModel) ComputeTotalTime(inputTokenCount, outputTokenCount int) time.Duration {
	return model.ComputePrefillTime(inputTokenCount) + time.Duration(outputTokenCount)*model.PerOutputToken
}

const bytesPerPromptToken = 4

// CountPromptTokens returns the token count of a prompt whose message contents
// total byteCount bytes after JSON decoding.
func CountPromptTokens(byteCount int) int {
	return (byteCount + bytesPerPromptToken - 1) / bytesPerPromptToken
}

func divideDuration(duration time.Duration, divisor float64) time.Duration {
	return time.Duration(float64(duration) / divisor)
}
