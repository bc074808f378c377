package api

import (
	"os"
	"testing"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// renderStoredFormats covers everything that later formats render differently.
func renderStoredFormats(t *testing.T) (streams []byte) {
	output := request.Output{}.Append(request.ReasoningEvent, []byte("r")).Append(request.TextEvent, []byte("\n\n")).
		Append(request.TextEvent, []byte("\na<"))
	const settings = `{"tools":[]}`
	for _, presentation := range []string{"\x02" + settings, "\x03\x00" + settings, "\x04", "\x05"} {
		spec := &request.Spec{Model: "sim", Presentation: []byte(presentation), Background: true}
		for _, result := range []*request.Result{
			{FinishReason: "length", FinalChunk: []byte(`{"choices":[{"context_filled":true}]}`)},
			{Failure: &request.Failure{HttpStatus: 400, Code: "context_length_exceeded", Message: "Too long."}},
		} {
			renderer, err := newRenderer(request.ID{}, spec)
			testutil.RequireNoError(t, err)
			view := request.View{Summary: &request.Summary{Spec: spec, Result: result}, Output: output}
			streams, _ = eventstream.NewCursor(renderer, eventstream.FromStart).Advance(streams, view)
		}
	}
	return streams
}

// The file was rendered by the release with cluster version 2. Never regenerate it: clients resume by these numbers.
func TestStoredFormatsReplayIdentically(t *testing.T) {
	expected, err := os.ReadFile("testdata/version2_streams.txt")
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "streams", string(expected), string(renderStoredFormats(t)))
}
