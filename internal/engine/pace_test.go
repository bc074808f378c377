package engine

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func (state *testRequest) setBatchInterval(interval time.Duration) {
	state.GetBatchInterval = func() time.Duration { return interval }
}

// runBatchedReply returns the times of a reply's batches, counted from the server's first token.
func runBatchedReply(t *testing.T, serverPace pace) (batchTimes []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		_, runAtPace := startPacedPool(t, testOptions{}, false)
		state, firstTokenTime := newChatRequest(t, ""), time.Now().Add(serverPace.prefill)
		state.setBatchInterval(time.Second)
		requireSuccess(t, runAtPace(state, serverPace))
		testutil.ExpectEqual(t, "token count", serverPace.tokenCount, state.TokenCount)
		for _, appendTime := range state.appendTimes {
			batchTimes = append(batchTimes, appendTime.Sub(firstTokenTime))
		}
	})
	return batchTimes
}

func TestBatchesUseTheirIntervalWithoutExceedingIt(t *testing.T) {
	for _, milliseconds := range []time.Duration{5, 30, 70, 90, 110, 130, 200, 210, 300, 500} {
		t.Run(fmt.Sprintf("%d ms per token", int(milliseconds)), func(t *testing.T) {
			tokenInterval := milliseconds * time.Millisecond
			times := runBatchedReply(t, pace{tokenCount: 600, prefill: 133 * time.Millisecond, interval: tokenInterval})
			testutil.ExpectEqual(t, "delay of the first token", 0, times[0])
			earlyDuration := EarlyTokenCount * tokenInterval
			for index, batchTime := range times[1:] {
				limit := MaxBatchInterval
				if times[index] < earlyDuration-tokenInterval {
					limit = MaxEarlyBatchInterval
				}
				if tokenInterval > limit && index > 2 { // Such tokens are soon passed on as they arrive.
					testutil.ExpectInRange(t, "gap of slow tokens", 0, tokenInterval, batchTime-times[index])
				}
				testutil.ExpectInRange(t, "gap", 0, max(limit, tokenInterval+httpstream.PollInterval), batchTime-times[index])
			}
			if tokenInterval < MaxEarlyBatchInterval/2 {
				batchCount := earlyDuration/MaxEarlyBatchInterval + (times[len(times)-1]-earlyDuration)/MaxBatchInterval
				testutil.ExpectInRange(t, "batch count", int(batchCount), int(batchCount)+4, len(times))
			}
		})
	}
}

func TestBatchesDelayTheEndByAFractionOfTheReply(t *testing.T) {
	for tokenCount := 20; tokenCount < 300; tokenCount += 7 {
		serverPace := referencePace
		serverPace.tokenCount = tokenCount
		times, duration := runBatchedReply(t, serverPace), time.Duration(tokenCount-1)*serverPace.interval
		testutil.ExpectInRange(t, fmt.Sprintf("delay of token %d", tokenCount),
			0, max(httpstream.PollInterval, duration*2/100), times[len(times)-1]-duration)
	}
}

func TestPartOfAnEventDoesNotEndABatch(t *testing.T) {
	const tokenInterval, partDelay = 90 * time.Millisecond, 25 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		pool := startVirtualPool(t, testOptions{}, http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
			_, _ = io.Copy(io.Discard, call.Body)
			for range 50 {
				event := encodeTokens("a")
				writeAndFlush(writer, event[:10])
				time.Sleep(partDelay)
				writeAndFlush(writer, event[10:])
				time.Sleep(tokenInterval - partDelay)
			}
			writeAndFlush(writer, ending)
		}))
		state := newChatRequest(t, "")
		state.setBatchInterval(MaxBatchInterval)
		requireSuccess(t, state.runAttempt(t, pool, virtualServer))
		for index, appendTime := range state.appendTimes[1:] {
			testutil.ExpectInRange(t, "gap", 0, MaxEarlyBatchInterval, appendTime.Sub(state.appendTimes[index]))
		}
	})
}

// A cut that dropped the whitespace at the end of a batch would make whitespace rarer than the model has it.
func TestPreemptionOfBatchedReplyIsPromptAndDropsNoToken(t *testing.T) {
	const tokenInterval = 30 * time.Millisecond
	tokens := strings.Split(strings.Repeat("a|b|\n|", 40), "|")
	for requestIndex := 30; requestIndex < 42; requestIndex++ {
		synctest.Test(t, func(t *testing.T) {
			pool := startVirtualPool(t, testOptions{}, http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
				_, _ = io.Copy(io.Discard, call.Body)
				for index := 0; call.Context().Err() == nil; index++ {
					writeAndFlush(writer, encodeTokens(tokens[index]))
					time.Sleep(tokenInterval)
				}
			}))
			state, startTime := newChatRequest(t, ""), time.Now()
			state.Preemption, state.TokenCount = new(Preemption), EarlyTokenCount+1
			state.setBatchInterval(MaxBatchInterval)
			requestDelay := time.Duration(requestIndex)*tokenInterval + time.Millisecond
			time.AfterFunc(requestDelay, func() {
				testutil.ExpectEqual(t, "may cancel at once", false, state.Preemption.Request())
			})
			requireReason(t, request.StopReason_PREEMPTED, state.runAttempt(t, pool, virtualServer))
			expectedCount, maxDelay := requestIndex+1, time.Duration(0)
			if tokens[requestIndex] == "\n" {
				expectedCount, maxDelay = requestIndex+2, tokenInterval
			}
			testutil.ExpectInRange(t, "delay", 0, maxDelay, time.Since(startTime)-requestDelay)
			testutil.ExpectEqual(t, "text", strings.Join(tokens[:expectedCount], ""), state.getText())
			time.Sleep(2 * tokenInterval)
		})
	}
}
