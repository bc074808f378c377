package usage

import (
	"bytes"
	"regexp"
	"testing"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestFailedRequestIsBilledOnlyWithOutput(t *testing.T) {
	for tokenCount, expected := range map[int]TokenCounts{0: {}, 3: {InputTokenCount: 900, OutputTokenCount: 3}} {
		summary := &request.Summary{Spec: &request.Spec{PromptTokenCount: 1000}, Result: &request.Result{
			Failure: &request.Failure{HttpStatus: 400},
			Usage:   &request.Usage{PromptTokenCount: 900, CompletionTokenCount: uint32(tokenCount)},
		}}
		summary.Id = make([]byte, len(request.ID{}))
		actual := NewLine(summary, tokenCount, 1)
		testutil.ExpectEqual(t, "counts", expected, actual.TokenCounts)
		testutil.ExpectEqual(t, "input is estimated", tokenCount > 0, actual.IsInputEstimated)
		testutil.ExpectEqual(t, "output is estimated", tokenCount > 0, actual.IsOutputEstimated)
	}
}

func TestLineMarksEachEstimate(t *testing.T) {
	for expected, usage := range map[string]*request.Usage{
		"":                 {},
		"input_estimated":  {IsInputEstimated: true},
		"cached_estimated": {IsCachedEstimated: true},
		"output_estimated": {IsOutputEstimated: true},
	} {
		summary := &request.Summary{
			Id: make([]byte, len(request.ID{})), Spec: &request.Spec{}, Result: &request.Result{Usage: usage},
		}
		actual := regexp.MustCompile(`\w+_estimated`).FindAll(jsonwrite.Encode(NewLine(summary, 0, 1)), -1)
		testutil.ExpectEqual(t, "marks", expected, string(bytes.Join(actual, nil)))
	}
}

func TestRequestForNoOutputIsBilledNone(t *testing.T) {
	summary := &request.Summary{
		Id: make([]byte, len(request.ID{})), Spec: &request.Spec{Traits: uint32(openai.TraitNoOutput)},
		Result: &request.Result{Usage: &request.Usage{PromptTokenCount: 9, CompletionTokenCount: 1}},
	}
	testutil.ExpectEqual(t, "counts", TokenCounts{InputTokenCount: 9}, NewLine(summary, 1, 1).TokenCounts)
}
