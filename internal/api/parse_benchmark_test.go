package api

import (
	"fmt"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/prompttest"
	"lengthwise/internal/testing/testutil"
)

// BenchmarkParse times everything that a replica computes from a body before it submits it, except the prediction.
func BenchmarkParse(b *testing.B) {
	protocols := map[string]Protocol{
		"chat/completions": completionProtocol{}, "completions": completionProtocol{endpoint: request.Endpoint_COMPLETIONS},
		"responses": responsesProtocol{}, "messages": messagesProtocol{},
	}
	for _, endpoint := range prompttest.Endpoints {
		for _, style := range prompttest.Styles {
			for _, size := range []int{200, 3_000, 100_000, 1_000_000} {
				b.Run(fmt.Sprintf("%s/%s/%d", prompttest.GetShortName(endpoint), style, size), func(b *testing.B) {
					conversation := prompttest.NewConversation(endpoint, style, 1)
					conversation.Extend(size)
					body := conversation.AppendBody(nil)
					b.SetBytes(int64(len(body)))
					b.ReportAllocs()
					for b.Loop() {
						submitted, err := protocols[endpoint].ParseRequest(body, ParseOptions{})
						testutil.RequireNoError(b, err)
						submitted.Chat.BuildSpec("caller")
					}
				})
			}
		}
	}
}
