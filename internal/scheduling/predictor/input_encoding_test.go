package predictor

import (
	"reflect"
	"strings"
	"testing"
)

func TestEncodingKeepsTheTruncatedInput(t *testing.T) {
	input := Input{
		Prompt: "x" + strings.Repeat("é", 5000), SystemPrompt: "x" + strings.Repeat("é", 500), PromptTokenCount: 3000,
		MaxTokenCount: 64, PreviousReplyTokenCounts: []int{1, 2, 3, 4, 5}, UserKey: 7,
	}
	if expected, actual := input.Truncate(), DecodeInput(input.Encode()); !reflect.DeepEqual(expected, actual) {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}
