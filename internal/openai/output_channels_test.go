package openai

import (
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestExtractChannelsReadsEveryEventKind(t *testing.T) {
	output := request.Output{}.Append(request.ReasoningContentEvent, []byte("a")).Append(request.ReasoningEvent, []byte("b"))
	output = output.Append(request.ChunkEvent, AppendReasoningChunk(nil, request.Event{Kind: request.ReasoningEvent, Data: []byte(`"`)}))
	output = output.Append(request.ChunkEvent, []byte(`{"choices":[{"index":1,"delta":{"reasoning":"x","content":"x"}},`+
		`{"index":0,"delta":{"reasoning":"c","reasoning_content":"c","content":"1"}}]}`))
	text, reasoning := ExtractChannels(output.Append(request.TextEvent, []byte("2")))
	testutil.ExpectEqual(t, "reasoning and text", `ab"c/12`, reasoning+"/"+text)
}
