package openai

import (
	"testing"

	"lengthwise/internal/request"
)

func TestExtractTextReadsOnlyChoiceZero(t *testing.T) {
	output := request.Output{}.Append(request.TextEvent, []byte("a"))
	for _, chunk := range []string{
		`{"choices":[{"index":1,"delta":{"content":"other"}},{"index":0,"delta":{"content":"\nb"}}]}`,
		`{"choices":[{"index":0,"delta":{"reasoning_content":"hidden"}}]}`,
		`{"choices":[{"index":0,"text":"c"}]}`,
		`{"choices":[],"vendor":1}`,
	} {
		output = output.Append(request.ChunkEvent, []byte(chunk))
	}
	if expected, actual := "a\nbc", ExtractText(output); actual != expected {
		t.Errorf("expected %q, actual %q", expected, actual)
	}
}
