package simserver

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

// listArrivalTimes returns, for each chunk of a stream, the time from the request to its arrival.
func (f *fixture) listArrivalTimes(body string) (arrivalTimes []time.Duration) {
	startTime := time.Now()
	request, _ := http.NewRequestWithContext(f.t.Context(), http.MethodPost, "http://server"+chatPath, strings.NewReader(body))
	response, err := f.client.Do(request)
	if err != nil {
		f.t.Fatal(err)
	}
	defer response.Body.Close()
	buffer := make([]byte, 1<<20)
	for err == nil {
		var byteCount int
		byteCount, err = response.Body.Read(buffer)
		for range strings.Count(string(buffer[:byteCount]), "data: {") {
			arrivalTimes = append(arrivalTimes, time.Since(startTime))
		}
	}
	return arrivalTimes
}

func TestTokensOfOneWriteArriveWhenTheLastIsDue(t *testing.T) {
	for _, tokensPerWrite := range []int{1, 4, 1000} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Options{TokensPerWrite: tokensPerWrite})
			actualTimes := f.listArrivalTimes(buildChatBody("", ""))[1:] // The first chunk has the role.
			testutil.ExpectEqual(t, "chunk count", testReply.TokenCount, len(actualTimes))
			for index, actual := range actualTimes {
				lastIndex := min((index+tokensPerWrite-1)/tokensPerWrite*tokensPerWrite, testReply.TokenCount-1)
				testutil.ExpectEqual(t, fmt.Sprintf("tokensPerWrite=%d: time of token %d", tokensPerWrite, index),
					GetDefaultCostModel().ComputeTotalTime(10, lastIndex+1), actual)
			}
		})
	}
}

func TestLateTokensShareLargerWrites(t *testing.T) {
	runWithServer(t, Options{TokensPerWrite: 2, LateTokensPerWrite: 6}, func(t *testing.T, f *fixture) {
		arrivalTimes := f.listArrivalTimes(`{"stream":true,"messages":[{"role":"user","content":"317 words"}]}`)[1:]
		testutil.ExpectEqual(t, "chunk count", 317, len(arrivalTimes))
		testutil.ExpectEqual(t, "write count", 1+256/2+60/6, len(slices.Compact(arrivalTimes)))
	})
}

func TestPlainCachedServerSkipsRepeatedPrompt(t *testing.T) {
	cost, err := ParseCostModel(ModelPlainCached)
	if err != nil {
		t.Fatal(err)
	}
	const promptTokenCount = 64_000
	body := fmt.Sprintf(`{"max_tokens":1,"messages":[{"role":"user","content":%q}]}`,
		strings.Repeat("a", promptTokenCount*bytesPerPromptToken))
	runWithServer(t, Options{Cost: cost}, func(t *testing.T, f *fixture) {
		for _, reusableTokenCount := range []int{0, promptTokenCount} {
			expected := cost.ComputeFirstTokenTime(cost.CountIdlePrefillTokens(promptTokenCount, reusableTokenCount))
			testutil.ExpectEqual(t, "duration", expected, f.postChat(body).duration)
		}
	})
}
