package engine

import (
	"context"
	"net/http"
	"time"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/openai"
)

const (
	// tokenizeTimeout allows for a very long prompt.
	tokenizeTimeout = 10 * time.Second
	// maxFetchedBytes holds the token IDs of the longest replies.
	maxFetchedBytes = 2 << 20
)

// fetchBody returns the start of a response body. Its error for a status other than 200 is an *openai.Error.
func (pool *Pool) fetchBody(
	ctx context.Context,
	server string,
	request httpstream.Request,
	timeout time.Duration,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := pool.client.Send(ctx, server, request)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	if response.Status != http.StatusOK {
		return nil, openai.ParseError(response.Status, response.ReadBody())
	}
	return response.ReadBodyUpTo(maxFetchedBytes), ctx.Err()
}

// newPostFunc returns the function that sends JSON to a path of server, or a GET if the body is nil.
func (pool *Pool) newPostFunc(ctx context.Context, server string) adapter.PostFunc {
	return func(path string, body []byte) ([]byte, error) {
		post := httpstream.Request{Method: http.MethodPost, Path: path, Headers: jsonHeader, Body: body}
		if body == nil {
			post = httpstream.Request{Method: http.MethodGet, Path: path}
		}
		return pool.fetchBody(ctx, server, post, tokenizeTimeout)
	}
}
