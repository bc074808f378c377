// This example streams a chat completion with the official Go SDK and survives the loss of a replica.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/openai/openai-go/v3/packages/ssestream"
)

const maxAttemptCount = 20

func main() {
	if len(os.Args) != 2 {
		log.Fatal("expected one argument: the prompt")
	}
	baseURLs := cmp.Or(os.Getenv("LENGTHWISE_URLS"), "http://127.0.0.1:8081/v1,http://127.0.0.1:8082/v1,http://127.0.0.1:8083/v1")
	if err := printReply(context.Background(), strings.Split(baseURLs, ","), os.Args[1]); err != nil {
		log.Fatal(err)
	}
	fmt.Println()
}

func printReply(ctx context.Context, baseURLs []string, prompt string) error {
	client := openai.NewClient(option.WithAPIKey(cmp.Or(os.Getenv("LENGTHWISE_API_KEY"), "unused")), option.WithMaxRetries(0))
	params := openai.ChatCompletionNewParams{Model: "sim", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(prompt)}}
	idempotencyKey := rand.Text() // One key for all attempts, so there is only one generation.
	chunkCount := 0               // Chunks are numbered from 1, so this is also the last event ID.
	for attempt := 0; ; attempt++ {
		stream := client.Chat.Completions.NewStreaming(ctx, params,
			option.WithBaseURL(baseURLs[attempt%len(baseURLs)]),
			option.WithHeader("Idempotency-Key", idempotencyKey),
			option.WithHeader("Last-Event-ID", strconv.Itoa(chunkCount)))
		for ; stream.Next(); chunkCount++ {
			for _, choice := range stream.Current().Choices {
				fmt.Print(choice.Delta.Content)
			}
		}
		_ = stream.Close()
		delay, isRetryable := getRetryDelay(stream.Err())
		if !isRetryable || attempt == maxAttemptCount-1 {
			return stream.Err()
		}
		time.Sleep(delay)
	}
}

func getRetryDelay(err error) (delay time.Duration, isRetryable bool) {
	if _, isErrorEvent := errors.AsType[*ssestream.StreamError](err); err == nil || isErrorEvent {
		return 0, false // The request has its terminal result.
	}
	if apiError, ok := errors.AsType[*openai.Error](err); ok {
		seconds, _ := strconv.Atoi(apiError.Response.Header.Get("Retry-After"))
		return time.Duration(seconds) * time.Second,
			apiError.StatusCode == http.StatusTooManyRequests || apiError.StatusCode == http.StatusServiceUnavailable
	}
	return 100 * time.Millisecond, true // The connection failed.
}
