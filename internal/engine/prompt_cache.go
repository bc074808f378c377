package engine

import (
	"github.com/tidwall/gjson"
)

// PromptCache carries cached_tokens across a request's attempts. Only the first generation's count is the client's,
// because every later one can hit what the request itself has put into the cache.
type PromptCache struct {
	// WasPromptRead is set once a server may have processed the prompt.
	WasPromptRead bool
	// TokenCount is cached_tokens of that generation, or nil if it has reported none.
	TokenCount *uint32
}

// getPromptCache returns the state before the attempt's next request to the server.
func (attempt *Attempt) getPromptCache() (cache PromptCache) {
	if attempt.PromptCache != nil {
		cache = *attempt.PromptCache
	}
	cache.WasPromptRead = cache.WasPromptRead || len(attempt.Output) > 0
	return cache
}

// recordPromptRead follows a request that the server has not refused.
func (stream *stream) recordPromptRead() {
	cache := stream.attempt.PromptCache
	if cache == nil || stream.earlierCache.WasPromptRead {
		return
	}
	cache.WasPromptRead = true
	if count := gjson.Get(stream.parser.promptDetails, "cached_tokens"); count.Type == gjson.Number {
		cache.TokenCount = new(uint32(min(max(0, count.Int()), maxTokenCount)))
	}
}

// resolveCachedTokens replaces the server's reportedCount. Without the first generation's count, it estimates 0.
func (stream *stream) resolveCachedTokens(reportedCount int64) (count int64, isEstimated bool) {
	switch cache := &stream.earlierCache; {
	case !cache.WasPromptRead:
		return reportedCount, false
	case cache.TokenCount != nil:
		return int64(*cache.TokenCount), false
	default:
		return 0, reportedCount > 0
	}
}
