package engine

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/openai"
)

// generationRetryInterval separates the further requests of a CheckGeneration, and is the timeout of each.
const generationRetryInterval = 2 * time.Second

// ErrGenerationUnanswered means that a server was silent, or refused for lack of a slot.
var ErrGenerationUnanswered = errors.New("the server passes its health check, but stays silent or busy for a small prompt")

// CheckGeneration returns an error if server does not complete a reply of up to tokenCount tokens before ctx ends.
// One request may take all of timeout, for a slow server. Further ones find a server that has lost it.
func (pool *Pool) CheckGeneration(ctx context.Context, server string, tokenCount int, timeout time.Duration) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, 2)
	isAnswered := func(requestTimeout time.Duration) bool {
		err := pool.generateOnAnyEndpoint(ctx, server, tokenCount, requestTimeout)
		if errors.Is(err, ErrGenerationUnanswered) {
			return false
		}
		answers <- err
		return true
	}
	requests.Go(func() {
		// The shorter interval finds a server's only slot free between two of the other requests.
		for !isAnswered(timeout) {
			if !timing.Sleep(ctx, generationRetryInterval/2) {
				return
			}
		}
	})
	requests.Go(func() {
		for timing.Sleep(ctx, generationRetryInterval) {
			if isAnswered(generationRetryInterval) {
				return
			}
		}
	})
	select {
	case err := <-answers:
		return err
	case <-ctx.Done():
		return ErrGenerationUnanswered
	}
}

// generateOnAnyEndpoint takes a rejection of the request's content for a success.
func (pool *Pool) generateOnAnyEndpoint(ctx context.Context, server string, tokenCount int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var err error
	for _, isChat := range [...]bool{false, true} {
		if err = pool.generateTokens(ctx, server, isChat, tokenCount, timeout); err == nil {
			return nil
		} else if ctx.Err() != nil {
			return ErrGenerationUnanswered
		}
		if rejection, ok := errors.AsType[*openai.Error](err); ok {
			switch rejection.Status {
			case http.StatusBadRequest, http.StatusUnprocessableEntity:
				return nil
			case http.StatusTooManyRequests, http.StatusServiceUnavailable:
				return ErrGenerationUnanswered
			}
		}
	}
	return fmt.Errorf("generate a reply to a small prompt: %w", err)
}
