package sdk

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/openai/openai-go/v3/packages/ssestream"
	"github.com/openai/openai-go/v3/responses"
	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

var (
	shortReply     = simtext.Reply{Nonce: 1, TokenCount: 12}
	longReply      = simtext.Reply{Nonce: 2, TokenCount: 400}
	withShortReply = option.WithJSONSet(simtext.FieldName, shortReply)
	withLongReply  = option.WithJSONSet(simtext.FieldName, longReply)

	chatParams     = openai.ChatCompletionNewParams{Model: "sim", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hi")}}
	responseParams = responses.ResponseNewParams{Model: "sim", Input: responses.ResponseNewParamsInputUnion{OfString: openai.String("Hi")}}
)

// suite holds clients of two replicas.
type suite struct {
	ctx           context.Context
	cluster       *devcluster.Cluster
	first, second openai.Client
}

func TestGoSDK(t *testing.T) {
	ctx, cluster := startCluster(t)
	newClient := func(index int) openai.Client {
		return openai.NewClient(option.WithBaseURL(cluster.Gateways[index].URL+"/v1"), option.WithAPIKey(apiKey), option.WithMaxRetries(10))
	}
	s := suite{ctx, cluster, newClient(0), newClient(1)}
	t.Run("models and legacy completions", s.testLegacyEndpoints)
	t.Run("idempotency", s.testIdempotency)
	t.Run("choices and logprobs", s.testChoices)
	t.Run("tool calls", s.testToolCalls)
	t.Run("background response", s.testBackgroundResponse)
	t.Run("batch", s.testBatch)
	t.Run("gateway crash", s.testGatewayCrash)
}

func TestGoExample(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "example")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../examples/go").CombinedOutput(); err != nil {
		t.Fatalf("build example: %v: %s", err, output)
	}
	verifyExample(t, binaryPath)
}

func assertStatus(t *testing.T, expected int, err error) {
	t.Helper()
	if apiError, ok := errors.AsType[*openai.Error](err); !ok || apiError.StatusCode != expected || apiError.Message == "" {
		t.Errorf("expected an API error with status %d, actual %v", expected, err)
	}
}

func (s suite) testLegacyEndpoints(t *testing.T) {
	models, err := s.first.Models.List(s.ctx)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "model", "sim", models.Data[0].ID)
	params := openai.CompletionNewParams{Model: "sim", Prompt: openai.CompletionNewParamsPromptUnion{OfString: openai.String("Hi")}}
	completion, err := s.first.Completions.New(s.ctx, params, withShortReply)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, simtext.VerifyText(shortReply, completion.Choices[0].Text))
}

func (s suite) testIdempotency(t *testing.T) {
	result, err := s.first.Chat.Completions.New(s.ctx, chatParams, withShortReply, option.WithHeader("Idempotency-Key", "k"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, simtext.VerifyText(shortReply, result.Choices[0].Message.Content))
	for _, key := range []string{"k", result.ID} {
		retried, err := s.second.Chat.Completions.New(s.ctx, chatParams, withShortReply, option.WithHeader("Idempotency-Key", key))
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "result of retry with key "+key, result.RawJSON(), retried.RawJSON())
		_, err = s.second.Chat.Completions.New(s.ctx, chatParams, withLongReply, option.WithHeader("Idempotency-Key", key))
		assertStatus(t, 422, err)
	}
}

type chatReader struct {
	openai.ChatCompletionAccumulator
	chunkCount int
}

// readChunks reads until the stream ends or chunkCount equals limit.
func (reader *chatReader) readChunks(stream *ssestream.Stream[openai.ChatCompletionChunk], limit int) error {
	for ; reader.chunkCount != limit && stream.Next(); reader.chunkCount++ {
		if !reader.AddChunk(stream.Current()) {
			return errors.New("accumulator rejected chunk " + stream.Current().RawJSON())
		}
	}
	return stream.Err()
}

func (s suite) testChoices(t *testing.T) {
	params := chatParams
	params.N, params.Logprobs, params.StreamOptions.IncludeUsage = openai.Int(2), openai.Bool(true), openai.Bool(true)
	var reader chatReader
	testutil.RequireNoError(t, reader.readChunks(s.first.Chat.Completions.NewStreaming(s.ctx, params, withShortReply), -1))
	var status struct{ Result openai.ChatCompletion }
	testutil.RequireNoError(t, s.second.Get(s.ctx, "requests/"+reader.ID, nil, &status))
	for _, completion := range []openai.ChatCompletion{reader.ChatCompletion, status.Result} {
		testutil.ExpectEqual(t, "choice count", 2, len(completion.Choices))
		testutil.ExpectEqual(t, "completion tokens", int64(2*shortReply.TokenCount), completion.Usage.CompletionTokens)
		for _, choice := range completion.Choices {
			testutil.RequireNoError(t, simtext.VerifyText(shortReply, choice.Message.Content))
			testutil.ExpectEqual(t, "logprob count", shortReply.TokenCount, len(choice.Logprobs.Content))
			testutil.ExpectEqual(t, "finish reason", "stop", choice.FinishReason)
		}
	}
}

func (s suite) testToolCalls(t *testing.T) {
	params, withRequiredTool := chatParams, option.WithJSONSet("tool_choice", "required")
	params.Tools = []openai.ChatCompletionToolUnionParam{openai.ChatCompletionFunctionTool(openai.FunctionDefinitionParam{Name: "save"})}
	var reader chatReader
	testutil.RequireNoError(t, reader.readChunks(s.first.Chat.Completions.NewStreaming(s.ctx, params, withShortReply, withRequiredTool), -1))
	function := reader.Choices[0].Message.ToolCalls[0].Function
	testutil.ExpectEqual(t, "chat function name", "save", function.Name)
	testutil.RequireNoError(t, simtext.VerifyText(shortReply, gjson.Get(function.Arguments, "text").Str))

	toolParams := responseParams
	toolParams.Tools = []responses.ToolUnionParam{{OfFunction: &responses.FunctionToolParam{Name: "save"}}}
	response, err := s.first.Responses.New(s.ctx, toolParams, withShortReply, withRequiredTool)
	testutil.RequireNoError(t, err)
	call := response.Output[0].AsFunctionCall()
	testutil.ExpectEqual(t, "Responses function name", "save", call.Name)
	testutil.RequireNoError(t, simtext.VerifyText(shortReply, gjson.Get(call.Arguments, "text").Str))
}

func (s suite) testBackgroundResponse(t *testing.T) {
	withReport := option.WithJSONSet(simtext.FieldName, simtext.Reply{TokenCount: 8000})
	response, err := s.first.Responses.New(s.ctx, responseParams, withReport, option.WithJSONSet("background", true))
	testutil.RequireNoError(t, err)
	cancelled, err := s.second.Responses.Cancel(s.ctx, response.ID)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "status", responses.ResponseStatusCancelled, cancelled.Status)
	testutil.RequireNoError(t, s.second.Responses.Delete(s.ctx, response.ID))
	_, err = s.first.Responses.Get(s.ctx, response.ID, responses.ResponseGetParams{})
	assertStatus(t, 410, err)
}

type responseReader struct {
	events []responses.ResponseStreamEventUnion
	text   strings.Builder
}

// readEvents reads until the stream ends or the event count equals limit.
func (reader *responseReader) readEvents(stream *ssestream.Stream[responses.ResponseStreamEventUnion], limit int) error {
	for len(reader.events) != limit && stream.Next() {
		reader.events = append(reader.events, stream.Current())
		reader.text.WriteString(stream.Current().Delta)
	}
	return stream.Err()
}

func (s suite) testGatewayCrash(t *testing.T) {
	withKey := option.WithHeader("Idempotency-Key", "crash")
	var chat chatReader
	var response responseReader
	setServerFaults(s.ctx, t, s.cluster, throttled)
	chatStream := s.first.Chat.Completions.NewStreaming(s.ctx, chatParams, withLongReply, withKey)
	responseStream := s.first.Responses.NewStreaming(s.ctx, responseParams, withLongReply, option.WithJSONSet("background", true))
	testutil.RequireNoError(t, errors.Join(chat.readChunks(chatStream, 10), response.readEvents(responseStream, 10)))
	s.cluster.Gateways[0].Kill()
	setServerFaults(s.ctx, t, s.cluster, simserver.Faults{})
	if chat.readChunks(chatStream, -1) == nil || response.readEvents(responseStream, -1) == nil {
		t.Fatal("expected both streams to report the crash")
	}

	chatStream = s.second.Chat.Completions.NewStreaming(s.ctx, chatParams, withLongReply, withKey, option.WithHeader("Last-Event-ID", strconv.Itoa(chat.chunkCount)))
	testutil.RequireNoError(t, chat.readChunks(chatStream, -1))
	testutil.RequireNoError(t, simtext.VerifyText(longReply, chat.Choices[0].Message.Content))

	resume := responses.ResponseGetParams{StartingAfter: openai.Int(response.events[len(response.events)-1].SequenceNumber)}
	testutil.RequireNoError(t, response.readEvents(s.second.Responses.GetStreaming(s.ctx, response.events[0].Response.ID, resume), -1))
	testutil.RequireNoError(t, simtext.VerifyText(longReply, response.text.String()))
	testutil.ExpectEqual(t, "final output", response.text.String(), response.events[len(response.events)-1].Response.OutputText())
}
