package adapter

import (
	"cmp"
	"math"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// TokenLimits are the limits on a reply's tokens that are configured on a server. 0 means that there is none.
type TokenLimits struct {
	// Default applies to a request without a limit, and Maximum to every request.
	Default, Maximum int
}

// ApplyTokenLimits returns spec with the server's limit as its own, so that a continuation reduces that by its prefix
// of tokenCount tokens. A longer prefix has come from a server without that limit, and leaves spec unchanged.
func (adapter *Adapter) ApplyTokenLimits(spec *request.Spec, limits TokenLimits, tokenCount int) *request.Spec {
	requested := adapter.GetTokenLimit(spec)
	limit := min(cmp.Or(requested, limits.Default, limits.Maximum), cmp.Or(limits.Maximum, math.MaxInt32))
	if limit == requested || limit < tokenCount {
		return spec
	}
	data := []byte{'{'}
	for key, value := range openai.ParseBody(spec.Body).ForEach {
		if !isTokenLimit(key.Str) {
			data = jsonwrite.AppendField(data, key.Raw, value.Raw)
		}
	}
	limited := spec.CloneVT()
	limited.Body, limited.MaxTokenCount = append(appendInteger(data, `"max_tokens"`, limit), '}'), uint32(limit)
	return limited
}
