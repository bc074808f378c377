package bench

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"

	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simtext"
	"lengthwise/internal/tools/workload"
)

const (
	chatCompletionsPath = "/v1/chat/completions"
	requestsPath        = "/v1/requests/"

	toolName     = "record_note"
	objectSchema = `{"type":"object","properties":{"` + simtext.ObjectKey + `":{"type":"string"}},"required":["` + simtext.ObjectKey + `"]}`
	toolList     = `[{"type":"function","function":{"name":"` + toolName + `","parameters":` + objectSchema + `}}]`
	schemaFormat = `{"type":"json_schema","json_schema":{"name":"note","schema":` + objectSchema + `}}`
)

// plannedRequest is one arrival with its body and the behavior of its clients.
type plannedRequest struct {
	runner  *runner
	reply   simtext.Reply
	body    []byte
	clients []*client
	record  *history.Request
	// readsStatus selects a final status read.
	readsStatus bool
}

// planRequest draws the clients' behavior from the seed and the arrival index alone. The nonce,
// which is also the idempotency key, depends on the start time too, so a repeated run sends new requests.
func (runner *runner) planRequest(arrival workload.Arrival, earlier conversation) *plannedRequest {
	options := &runner.options
	random := rand.New(rand.NewPCG(options.Workload.Seed, uint64(arrival.Index)))
	nonce := rand.NewPCG(random.Uint64(), uint64(runner.startTime.UnixNano())).Uint64()
	prefillTokenCount := runner.cost.CountIdlePrefillTokens(arrival.InputTokenCount, arrival.ReusableTokenCount)
	request := &plannedRequest{
		runner: runner,
		reply: simtext.Reply{
			Nonce: nonce, TokenCount: arrival.OutputTokenCount,
			ReasoningTokenCount: arrival.ReasoningTokenCount, CallTokenCount: arrival.CallTokenCount,
		},
		readsStatus: random.Float64() < options.StatusReadShare,
		record: &history.Request{
			Index: int64(arrival.Index), Nonce: nonce, ScheduledTime: int64(arrival.Offset),
			OutputTokenCount: int32(arrival.OutputTokenCount), LooksLong: arrival.LooksLong,
			Kind: int32(arrival.Kind), CallTokenCount: int32(arrival.CallTokenCount),
			PromptTokenCount:         int32(arrival.InputTokenCount),
			ReusableTokenCount:       int32(arrival.ReusableTokenCount),
			Keyed:                    random.Float64() >= options.KeylessShare,
			IdleFirstTokenDuration:   int64(runner.cost.ComputeFirstTokenTime(prefillTokenCount)),
			IdleCompletionDuration:   int64(runner.cost.ComputeTotalTime(prefillTokenCount, arrival.OutputTokenCount)),
			IdleContinuationDuration: int64(runner.cost.ComputeFirstTokenTime(arrival.InputTokenCount + arrival.OutputTokenCount)),
		},
	}
	if request.record.IsCallOnly() { // A call is usable only when it is complete.
		request.record.IdleFirstTokenDuration = request.record.IdleCompletionDuration
	}
	request.body = request.encodeBody(arrival, earlier)
	request.planClients(arrival, random)
	return request
}

func (request *plannedRequest) planClients(arrival workload.Arrival, random *rand.Rand) {
	options, idleCompletion := &request.runner.options, time.Duration(request.record.IdleCompletionDuration)
	if options.SpreadsEvenly {
		arrival.ReplicaIndex = arrival.Index % len(options.URLs)
	}
	first := request.addClient(arrival.Offset, arrival.ReplicaIndex, random)
	if random.Float64() < options.DisconnectShare {
		first.stream.disconnectTokenCount = 1 + random.Int32N(request.record.OutputTokenCount)
	}
	if random.Float64() < options.StopReadingShare {
		first.record.StoppedReading, first.stopReadingDuration = true, idleCompletion
		if options.StopReadingDuration > 0 {
			first.stopReadingDuration = options.StopReadingDuration
		}
	}
	if !request.record.Keyed || random.Float64() >= options.DuplicateShare {
		return
	}
	for range 1 + rand.NewZipf(random, 1.5, 1, uint64(options.MaxDuplicateCount-1)).Uint64() {
		delay := time.Duration(float64(random.IntN(2)) * random.Float64() * 1.25 * float64(idleCompletion))
		request.addClient(arrival.Offset+delay, random.IntN(len(options.URLs)), random)
	}
}

func (request *plannedRequest) addClient(offset time.Duration, targetIndex int, random *rand.Rand) *client {
	record := &history.Client{}
	added := &client{
		runner: request.runner, request: request, record: record,
		random:      rand.New(rand.NewPCG(random.Uint64(), 0)),
		sendTime:    request.runner.startTime.Add(offset),
		targetIndex: targetIndex,
		stream:      newStreamVerifier(request, record),
	}
	request.clients = append(request.clients, added)
	request.record.Clients = append(request.record.Clients, record)
	return added
}

func (request *plannedRequest) encodeBody(arrival workload.Arrival, earlier conversation) []byte {
	type message struct {
		Role    string `json:"role"`
		Content string `json:"content"`
	}
	options := &request.runner.options
	body := struct {
		Model     string            `json:"model"`
		Stream    bool              `json:"stream"`
		User      string            `json:"user"`
		Messages  []message         `json:"messages"`
		MaxTokens int               `json:"max_tokens,omitempty"`
		IgnoreEOS bool              `json:"ignore_eos,omitempty"`
		Metadata  map[string]string `json:"metadata,omitempty"`

		StreamOptions   json.RawMessage `json:"stream_options,omitempty"`
		ReasoningEffort string          `json:"reasoning_effort,omitempty"`
		Tools           json.RawMessage `json:"tools,omitempty"`
		ResponseFormat  json.RawMessage `json:"response_format,omitempty"`
	}{Model: options.Model, Stream: true, User: arrival.GetUserName()}
	if options.Cost.HasPrefixCache() || workload.IsClosedLoop(options.Workload.Name) { // The usage has the cached tokens.
		body.StreamOptions = json.RawMessage(`{"include_usage":true}`)
	}
	if workload.IsClosedLoop(options.Workload.Name) {
		body.Messages = append(body.Messages, message{"system", earlier.systemPrompt})
	}
	for _, turn := range earlier.turns {
		body.Messages = append(body.Messages, message{"user", turn.User}, message{"assistant", turn.Assistant})
	}
	body.Messages = append(body.Messages, message{"user", arrival.Prompt})
	if arrival.ReasoningTokenCount > 0 {
		body.ReasoningEffort = "medium"
	}
	switch arrival.Kind {
	case workload.KindToolCall:
		body.Tools = json.RawMessage(toolList)
	case workload.KindSchema:
		body.ResponseFormat = json.RawMessage(schemaFormat)
	}
	if options.RealEngine {
		body.MaxTokens, body.IgnoreEOS = arrival.OutputTokenCount, true
		return encodeJSON(body)
	}
	if options.Plain {
		// Some routers drop unknown fields but forward metadata.
		body.Metadata = map[string]string{simtext.FieldName: string(encodeJSON(request.reply))}
	}
	encoded := encodeJSON(body)
	encoded[len(encoded)-1] = ','
	return append(request.reply.AppendField(encoded), '}')
}

// encodeJSON encodes a value that consists of strings, integers, booleans and valid JSON, which cannot fail.
func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value)
	return encoded
}

// execute runs every client to its end and returns their observations.
func (request *plannedRequest) execute(ctx context.Context) *history.Request {
	var duplicates sync.WaitGroup
	for _, duplicate := range request.clients[1:] {
		duplicates.Go(func() { duplicate.run(ctx) })
	}
	first := request.clients[0]
	first.run(ctx)
	duplicates.Wait()
	if acceptance := request.record.FindAcceptance(); acceptance != nil && (request.readsStatus || !first.record.IsTerminal()) {
		request.record.StatusRead = first.readStatus(ctx, acceptance.RequestId)
	}
	return request.record
}
