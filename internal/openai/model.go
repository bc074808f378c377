package openai

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"lengthwise/internal/base/jsonwrite"
)

// maxEndUserBytes bounds the identifier that is stored with a request.
const maxEndUserBytes = 256

// ComputeConversationKey returns a hash of what the turns of one conversation have in common. It omits the
// system prompt, which clients vary between turns.
func (parsed *Request) ComputeConversationKey(caller string) uint64 {
	return hashStrings(caller, parsed.user, parsed.cacheKey, parsed.prompt.firstUserText)
}

// EstimatePromptTokens returns the estimated size of one of the request's prompts.
func (parsed *Request) EstimatePromptTokens() int {
	return parsed.prompt.tokenCount / max(1, parsed.prompt.promptCount)
}

// CountRequiredOutputTokens returns the room after the prompt without which an engine rejects the request.
func (parsed *Request) CountRequiredOutputTokens() int {
	if parsed.traits&TraitLenientLimit != 0 {
		return 1
	}
	return max(1, parsed.MaxTokenCount)
}

// SetModel makes the request run in pool, whose servers receive the name model. It replaces Body with a copy.
func (parsed *Request) SetModel(pool, model string) {
	if model != parsed.Model {
		body := append(make([]byte, 0, len(parsed.Body)+len(model)), '{')
		for key, value := range ParseBody(parsed.Body).ForEach {
			if key.Str == "model" {
				value.Raw = jsonwrite.Quote(model)
			}
			body = jsonwrite.AppendField(body, key.Raw, value.Raw)
		}
		parsed.Body = jsonwrite.AppendRaw(body, "}")
	}
	if parsed.Model = pool; model != pool {
		parsed.cacheSalt += "\xff" + model // An engine shares no cached prefix between adapters.
	}
}

// GetEndUser returns a copy of user or safety_identifier. It replaces a long one with its SHA-256 digest.
func (parsed *Request) GetEndUser() string {
	if len(parsed.user) > maxEndUserBytes {
		return fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(parsed.user)))
	}
	return strings.Clone(strings.ToValidUTF8(parsed.user, "\uFFFD"))
}
