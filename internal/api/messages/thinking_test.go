package messages

import (
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestThinkingIsRenderedByVersionAndReturnsToPrompt(t *testing.T) {
	const ending = " message_delta message_stop"
	view := request.View{Summary: &request.Summary{Result: &request.Result{FinishReason: "stop"}}}
	view.Output = view.Output.Append(request.ReasoningEvent, []byte(`r"`)).
		Append(request.TextEvent, []byte("\n")).Append(request.TextEvent, []byte("\n a\n"))
	for _, testCase := range []struct {
		presentation   Presentation
		expectedEvents string
		// expectedContent has the thinking and the text, and expectedReasoning is the next request's.
		expectedContent, expectedReasoning string
	}{
		{Presentation{2, ThinkingHidden}, "start0 delta0 delta0 stop0", `[[],["\n\n a\n"]]`, ""},
		{Presentation{2, ThinkingShown}, "start0 delta0 stop0 start1 delta1 delta1 stop1",
			`[["r\""],["\n\n a\n"]]`, `r"`},
		{Presentation{3, ThinkingHidden}, "start0 delta0 stop0", `[[],[" a\n"]]`, ""},
		{Presentation{3, ThinkingShown}, "start0 delta0 delta0 stop0 start1 delta1 stop1", `[["r\""],[" a\n"]]`, `r"`},
		{Presentation{3, ThinkingOmitted}, "start0 delta0 stop0 start1 delta1 stop1", `[[""],[" a\n"]]`, `r"`},
	} {
		renderer := NewRenderer(request.ID{}, nil, testCase.presentation)
		stream, _ := eventstream.NewCursor(renderer, eventstream.FromStart).Advance(nil, view)
		testutil.ExpectEqual(t, "events", "message_start "+testCase.expectedEvents+ending, summarizeEvents(t, stream))
		content := gjson.GetBytes(BuildMessage(request.ID{}, view, testCase.presentation), "content")
		testutil.ExpectEqual(t, "content", testCase.expectedContent, content.Get("[#.thinking,#.text]").Raw)

		next, err := ParseRequest(wrapFields(`"messages":[{"role":"assistant","content":` + content.Raw + `}]`))
		testutil.RequireNoError(t, err)
		reasoning := gjson.GetBytes(next.Chat.Body, "messages.0.reasoning_content").Str
		testutil.ExpectEqual(t, "reasoning in the next request", testCase.expectedReasoning, reasoning)
	}
}

func TestForeignSignatureCarriesNoReasoning(t *testing.T) {
	for _, signature := range []string{"ImEi", signaturePrefix, signaturePrefix + "Ig==", "lengthwise.e30="} {
		testutil.ExpectEqual(t, signature, "", decodeSignature(signature))
	}
}
