package engine

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// maxConcurrentCounts bounds the work that reaches the servers without a slot.
	maxConcurrentCounts = 8
	// countTimeout includes the wait for one of them. The caller has an estimate, so it need not wait long.
	countTimeout = 5 * time.Second
)

// CountPromptTokens asks one server for the size of a chat request's prompt. It returns false without an answer.
func (pool *Pool) CountPromptTokens(ctx context.Context, chatBody []byte) (tokenCount int, isKnown bool) {
	servers := pool.listActiveServers()
	if len(servers) == 0 {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	select {
	case pool.countPermits <- struct{}{}:
		defer func() { <-pool.countPermits }()
	case <-ctx.Done():
		return 0, false
	}
	server := servers[rand.N(len(servers))]
	engine := pool.records.getAdapter(server)
	if encoded := pool.closeReasoningBeforePrefill(chatBody, engine); encoded != nil {
		chatBody = encoded
	}
	tokenCount, err := engine.CountPromptTokens(chatBody, pool.newPostFunc(ctx, server))
	return tokenCount, err == nil
}
