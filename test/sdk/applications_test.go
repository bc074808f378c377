package sdk

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

// applicationCluster has two partitions, a front end and a proxy. Beside "sim" it has the provider's pools "hosted",
// "embed" and "rank", and "offline", which lacks its server's key. The alias "chat" falls back from that to "hosted".
type applicationCluster struct {
	*devcluster.Cluster
	// urls holds a replica of each partition, the front end and the proxy.
	urls []string
}

func startApplicationCluster(t *testing.T, retention config.Retention) *applicationCluster {
	providerURL := startProvider(t)
	hosted := config.Pool{
		Model: "hosted", UpstreamModel: "vendor/chat-1", HealthPath: "/v1/models", APIKeyEnv: "PROVIDER_KEY", Slots: 64,
		Servers: []config.Server{{URL: providerURL}},
	}
	offline := config.Pool{Model: "offline", Slots: 1, Servers: []config.Server{{URL: startProvider(t)}}}
	embed, rank := hosted, hosted
	embed.Model, embed.Type, embed.UpstreamModel = "embed", "embedding", "vendor/vectors-1"
	rank.Model, rank.Type, rank.UpstreamModel = "rank", "rerank", "vendor/vectors-1"
	cluster := devclustertest.StartCluster(t, devcluster.Options{
		GatewayCount: 2, PartitionCount: 2, FrontendCount: 1, ServerCount: 2, TimeScale: 4,
		APIKeys: "tester:" + apiKey, ClusterSecret: "sdk-cluster-secret", Environment: []string{"PROVIDER_KEY=" + providerKey},
		EditConfig: func(file *config.Config) {
			file.ShardCount, file.Pools, file.Retention = 2, append(file.Pools, hosted, offline, embed, rank), retention
			file.Aliases = []config.Alias{{Name: "chat", Model: "offline", Fallbacks: []string{"hosted"}}}
		},
	})
	started := &applicationCluster{cluster, append(cluster.GetURLs(), cluster.Frontends[0].URL, startProxy(t, cluster.GetURLs()))}
	for _, url := range started.urls {
		client := newClient(url)
		for _, model := range []string{"sim", "hosted"} {
			testutil.WaitUntil(t, model+" answers through "+url, func() bool {
				_, err := client.Chat.Completions.New(t.Context(), buildChat(model))
				return err == nil
			})
		}
	}
	return started
}

// newClient retries, because a busy machine can make a replica answer 429 or 503.
func newClient(url string) openai.Client {
	return openai.NewClient(option.WithBaseURL(url+"/v1"), option.WithAPIKey(apiKey), option.WithMaxRetries(8),
		option.WithRequestTimeout(testTimeout))
}

func buildChat(model string) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{
		Model: model, MaxTokens: openai.Int(3), Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hi")},
	}
}

func expectAPIError(t *testing.T, err error, expectedStatus int, expectedText string) {
	t.Helper()
	apiError, isAPIError := errors.AsType[*openai.Error](err)
	if !isAPIError || apiError.StatusCode != expectedStatus || !strings.Contains(apiError.RawJSON(), expectedText) {
		t.Errorf("expected status %d with %q, actual error %v", expectedStatus, expectedText, err)
	}
}

func TestGoSDKApplicationFeatures(t *testing.T) {
	t.Parallel()
	cluster := startApplicationCluster(t, config.Retention{})
	for name, verify := range map[string]func(*testing.T, context.Context, openai.Client){
		"fallback": verifyFallback, "tier and deadline": verifyTierAndDeadline, "tool arguments": verifyStreamedArguments,
		"embeddings": verifyEmbeddings,
	} {
		for index, url := range cluster.urls {
			t.Run(fmt.Sprint(name, " ", index), func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
				defer cancel()
				verify(t, ctx, newClient(url))
			})
		}
	}
}

// verifyFallback uses one key through every entry.
func verifyFallback(t *testing.T, ctx context.Context, client openai.Client) {
	key := option.WithHeader("Idempotency-Key", "fallback")
	completion, err := client.Chat.Completions.New(ctx, buildChat("chat"), key)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "model and text", "hosted hosted", completion.Model+" "+completion.Choices[0].Message.Content)
	repeated, err := client.Chat.Completions.New(ctx, buildChat("chat"), key)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "ID of the retry", completion.ID, repeated.ID)

	stream, text := client.Chat.Completions.NewStreaming(ctx, buildChat("chat")), ""
	for stream.Next() {
		text += stream.Current().Choices[0].Delta.Content
	}
	testutil.RequireNoError(t, stream.Err())
	testutil.ExpectEqual(t, "streamed text", "hosted", text)
}

func verifyTierAndDeadline(t *testing.T, ctx context.Context, client openai.Client) {
	chat := buildChat("sim")
	chat.ServiceTier = openai.ChatCompletionNewParamsServiceTierPriority
	completion, err := client.Chat.Completions.New(ctx, chat, option.WithHeader("x-llm-d-slo-ttft-ms", "5000"))
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "tier", openai.ChatCompletionServiceTierPriority, completion.ServiceTier)
	_, err = client.Chat.Completions.New(ctx, chat, option.WithHeader("x-llm-d-slo-ttft-ms", "soon"))
	expectAPIError(t, err, http.StatusBadRequest, "x-llm-d-slo-ttft-ms")
	chat.ServiceTier = "bogus"
	_, err = client.Chat.Completions.New(ctx, chat)
	expectAPIError(t, err, http.StatusBadRequest, "service_tier")
}

// verifyStreamedArguments reads the start of a call that the provider never ends.
func verifyStreamedArguments(t *testing.T, ctx context.Context, client openai.Client) {
	chat := buildChat("hosted")
	chat.Tools = []openai.ChatCompletionToolUnionParam{openai.ChatCompletionFunctionTool(openai.FunctionDefinitionParam{Name: "write"})}
	stream, arguments := client.Chat.Completions.NewStreaming(ctx, chat, option.WithHeader("Lengthwise-Stream-Tool-Calls", "True")), ""
	defer stream.Close()
	for arguments == "" && stream.Next() {
		for _, call := range stream.Current().Choices[0].Delta.ToolCalls {
			arguments = call.Function.Arguments
		}
	}
	testutil.RequireNoError(t, stream.Err())
	testutil.ExpectEqual(t, "first arguments", `{"text":"`, arguments)
	testutil.RequireNoError(t, client.Post(ctx, "requests/"+stream.Current().ID+"/cancel", nil, nil))
}

func verifyEmbeddings(t *testing.T, ctx context.Context, client openai.Client) {
	for _, inputCount := range []int{1, 300} {
		inputs := make([]string, inputCount)
		for index := range inputs {
			inputs[index] = strings.Repeat("a", index+1)
		}
		result, err := client.Embeddings.New(ctx, openai.EmbeddingNewParams{
			Model: "embed", Input: openai.EmbeddingNewParamsInputUnion{OfArrayOfStrings: inputs},
		})
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "vector count", inputCount, len(result.Data))
		for index, item := range result.Data {
			testutil.ExpectEqual(t, "first element", float64(index+1), item.Embedding[0])
		}
	}
	var ranking struct{ Results []struct{ Index int } }
	query := map[string]any{"model": "rank", "query": "b", "documents": []string{"a", "b"}}
	testutil.RequireNoError(t, client.Post(ctx, "rerank", query, &ranking))
	testutil.ExpectEqual(t, "ranking", "[{1}]", fmt.Sprint(ranking.Results))
}
