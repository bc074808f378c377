package engine

import (
	"context"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
)

const (
	// maxConcurrentCounts bounds the work that reaches the servers without a slot.
	maxConcurrentCounts = 8
	// countTimeout includes the wait for one of them. The caller has an estimate, so it need not wait long.
	countTimeout = 5 * time.Second
)

// CountPromptTokens asks a server for the size of a chat request's prompt. It returns false without an answer.
func (pool *Pool) CountPromptTokens(
	ctx context.Context, server string, described profile.Profile, chatBody []byte,
) (tokenCount int, isKnown bool) {
	ctx, cancel := context.WithTimeout(httpstream.RequireFingerprint(ctx, described.Fingerprint), countTimeout)
	defer cancel()
	select {
	case pool.countPermits <- struct{}{}:
		defer func() { <-pool.countPermits }()
	case <-ctx.Done():
		return 0, false
	}
	if encoded := pool.closeReasoningBeforePrefill(chatBody, described); encoded != nil {
		chatBody = encoded
	}
	tokenCount, err := adapter.FindForProfile(described).CountPromptTokens(chatBody, pool.newPostFunc(ctx, server))
	return tokenCount, err == nil
}
