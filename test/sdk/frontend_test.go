package sdk

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simtext"
)

// The SDK sends no key and does not retry. Every replica is killed once while the replies run.
func TestGoSDKThroughFrontend(t *testing.T) {
	t.Parallel()
	const callCount = 4
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		ServerCount: 2, FrontendCount: 1, TimeScale: 4, APIKeys: "tester:" + apiKey, ClusterSecret: "sdk-cluster-secret",
	})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, cluster.Close()) }()
	client := openai.NewClient(option.WithBaseURL(cluster.Frontends[0].URL+"/v1"), option.WithAPIKey(apiKey),
		option.WithMaxRetries(0),
		option.WithJSONSet(simtext.FieldName, map[string]any{"nonce": "3", "tokens": proxiedReply.TokenCount}))
	parameters := openai.ChatCompletionNewParams{
		Model: "sim", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hi")},
	}
	readStream := func() (text string, err error) {
		stream := client.Chat.Completions.NewStreaming(ctx, parameters)
		for stream.Next() {
			text += stream.Current().Choices[0].Delta.Content
		}
		return text, stream.Err()
	}
	readResult := func() (string, error) {
		completion, err := client.Chat.Completions.New(ctx, parameters)
		if err != nil {
			return "", err
		}
		return completion.Choices[0].Message.Content, nil
	}
	failures := make([]error, callCount)
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Go(func() {
			text, err := []func() (string, error){readStream, readResult}[index%2]()
			failures[index] = errors.Join(err, simtext.VerifyText(proxiedReply, text))
		})
	}
	generated := &proxiedCluster{Cluster: cluster, t: t}
	testutil.WaitUntil(t, "all calls run", func() bool { return generated.countGeneratedRequests() == callCount })
	for _, gateway := range cluster.Gateways {
		gateway.Kill()
		testutil.RequireNoError(t, cluster.StartGateways(ctx))
	}
	calls.Wait()
	testutil.RequireNoError(t, errors.Join(failures...))
	testutil.ExpectEqual(t, "generated request count", callCount, generated.countGeneratedRequests())
}
