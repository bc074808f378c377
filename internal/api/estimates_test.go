package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func completeWithUsage(usage *request.Usage) func(*fakeRequest) {
	return func(stored *fakeRequest) {
		stored.appendTokens("Hello")
		stored.setResult(request.Status_COMPLETED, &request.Result{FinishReason: "stop", Usage: usage})
	}
}

func TestEveryAPIMarksEstimatedCounts(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		for _, testCase := range []struct{ path, body, expected string }{
			{chatPath, chatBody, `["prompt_tokens","completion_tokens"]`},
			{messagesPath, messagesBody, `["input_tokens","output_tokens"]`},
			{responsesPath, `{"model":"sim","input":"a"}`, `["input_tokens","output_tokens"]`},
		} {
			for expected, isEstimated := range map[string]bool{testCase.expected: true, "": false} {
				f.backend.onSubmit = completeWithUsage(&request.Usage{
					CompletionTokenCount: 2, IsInputEstimated: isEstimated, IsOutputEstimated: isEstimated,
				})
				body := f.sendPost(testCase.path, testCase.body).readBody(http.StatusOK)
				testutil.ExpectEqual(f, testCase.path, expected, gjson.Get(body, "usage.estimated").Raw)
				status := gjson.Parse(f.sendGet(f.getRequestPath()).readBody(http.StatusOK))
				testutil.ExpectEqual(f, "output_tokens of the status", 2, status.Get("output_tokens").Int())
				testutil.ExpectEqual(f, "marks of the status", [2]bool{isEstimated, isEstimated},
					[2]bool{status.Get("estimated").Exists(), status.Get("usage.estimated").Exists()})
			}
		}
	})
}

func TestMessageStartMarksItsEstimate(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		stream := f.sendPost(messagesPath, `{"stream":true,`+messagesBody[1:]).readBody(http.StatusOK)
		_, start, _ := strings.Cut(stream, "data: ")
		marks := gjson.Get(start, "[estimated,message.usage.estimated]").Raw
		testutil.ExpectEqual(f, "marks", `[["input_tokens"]]`, marks)
	})
}

func TestMessageWithZeroMaxTokensOnlyWarmsCache(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeWithUsage(&request.Usage{PromptTokenCount: 7, CompletionTokenCount: 1})
		body := f.sendPost(messagesPath, strings.Replace(messagesBody, ":9", ":0", 1)).readBody(http.StatusOK)
		assertFields(f, body, map[string]string{
			"content": "[]", "stop_reason": `"max_tokens"`, "usage.[input_tokens,output_tokens]": "[7,0]",
		})
		assertFields(f, string(f.backend.getLatest().spec.Body), map[string]string{"max_tokens": "1"})
	})
}
