// This example streams a chat completion with the official Go SDK and survives the loss of a replica.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"lengthwise/examples/go/resuming"
)

const defaultURLs = "http://127.0.0.1:8081/v1,http://127.0.0.1:8082/v1,http://127.0.0.1:8083/v1"

func main() {
	if len(os.Args) != 2 {
		log.Fatal("expected one argument: the prompt")
	}
	urls := strings.Split(cmp.Or(os.Getenv("LENGTHWISE_URLS"), defaultURLs), ",")
	client := openai.NewClient(option.WithBaseURL(urls[0]), option.WithAPIKey(cmp.Or(os.Getenv("LENGTHWISE_API_KEY"), "unused")),
		option.WithHTTPClient(resuming.NewClient(urls...)))
	stream := client.Chat.Completions.NewStreaming(context.Background(), openai.ChatCompletionNewParams{
		Model: "sim", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(os.Args[1])},
	})
	for stream.Next() {
		fmt.Print(stream.Current().Choices[0].Delta.Content)
	}
	if err := stream.Err(); err != nil {
		log.Fatal(err)
	}
	fmt.Println()
}
