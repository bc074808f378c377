package stall

import (
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	hangInPrefill = timeline{prefill: forever}
	hangInDecode  = timeline{decode: second, gap: forever}
	busyServer    = []neighbor{{timeline: timeline{decode: forever}}}
	hungServer    = []neighbor{{timeline: hangInDecode}}
	largePrompt   = Attempt{PromptTokenCount: 12000}
	offersTools   = Attempt{MayBuffer: true}
)

func TestHealthySilenceIsNotAborted(t *testing.T) {
	pause := func(gap time.Duration) []timeline { return []timeline{{decode: second, gap: gap}} }
	prefill := func(duration time.Duration) []timeline { return []timeline{{prefill: duration}} }
	scenarios := []scenario{
		{name: "tool call buffered for 15 s on an idle server", attempt: offersTools, attempts: pause(15 * second)},
		{name: "tool call buffered from the start", attempt: offersTools, sendsOpeningEvent: true, attempts: prefill(15 * second)},
		{name: "tool call buffered for 17 s on a busy server", attempt: offersTools, attempts: pause(17 * second),
			neighbors: busyServer},
		{name: "another request's aborted tool call is no evidence", isPinned: true, attempts: pause(time.Minute),
			neighbors: []neighbor{{timeline: timeline{gap: forever}, mayBuffer: true}}},
		{name: "hidden reasoning for 1 minute on the only server", attempt: offersTools, isOnlyServer: true,
			attempts: prefill(time.Minute)},
		{name: "pinned reply is silent for 1 minute on an idle server", isPinned: true, attempts: pause(time.Minute)},
		{name: "last attempt is silent for 1 minute", attempt: Attempt{IsLast: true}, attempts: pause(time.Minute)},
		{name: "last attempt's prefill takes 10 minutes on a busy server", attempt: Attempt{IsLast: true, HasOutput: true},
			attempts: prefill(10 * time.Minute), neighbors: busyServer},
		{name: "KV pause of a pinned reply", isPinned: true, attempts: pause(10 * time.Minute), neighbors: busyServer},
		{name: "KV pause while other replicas' streams progress", isPinned: true, attempts: pause(10 * time.Minute),
			remoteProgressEnd: forever},
		{name: "KV pause on the only server", isOnlyServer: true, attempts: pause(15 * second), neighbors: busyServer},
		{name: "cache miss among hits on an idle server", attempt: largePrompt, attempts: prefill(9 * second)},
		{name: "cache miss among hits on a busy server", attempt: largePrompt, attempts: prefill(9 * second), neighbors: busyServer},
		{name: "small prompt takes 8 s on a busy server", attempts: prefill(8 * second), neighbors: busyServer},
		{name: "small prompt takes 9 s on a busy server", maxWait: 12 * second, attempts: prefill(9 * second), neighbors: busyServer},
		{name: "small prompt takes 9 s while other replicas' streams progress", maxWait: 12 * second, attempts: prefill(9 * second),
			remoteProgressEnd: forever},
		{name: "timeout starts at the server's last progress", maxWait: 12 * second, attempts: prefill(9 * second),
			neighbors: []neighbor{{timeline: timeline{decode: 7 * second}}}},
		{name: "cache miss suspends the server's other streams", attempt: largePrompt,
			attempts:  []timeline{{start: second, prefill: 9 * second}},
			neighbors: []neighbor{{timeline: timeline{decode: second, gap: 9 * second}}}},
		{name: "pinned reply waits for a large prefill that stalls other streams", isPinned: true, attempts: pause(time.Minute),
			neighbors: []neighbor{{timeline: hangInDecode}, {timeline: timeline{start: second, prefill: time.Minute}, promptTokenCount: 100000}}},
		{name: "cold pool with 10 s prefills", isCold: true, attempts: prefill(10 * second)},
		{name: "cold pool on a CPU", isCold: true, attempt: largePrompt, attempts: prefill(100 * second)},
		{name: "large prompt after only tiny ones on a busy CPU", attempt: largePrompt, sampleTokenCount: 20,
			samplePrefill: second, attempts: prefill(10 * time.Minute), neighbors: busyServer},
		{name: "prefill takes nine times as long as any other on a busy server", attempt: largePrompt, sampleTokenCount: 6000,
			samplePrefill: time.Minute, attempts: prefill(9 * time.Minute), neighbors: busyServer},
		{name: "pool with 30 s prefills", samplePrefill: 30 * second, attempts: prefill(32 * second)},
		{name: "usual prefills suspend decoding", samplePrefill: 10 * second,
			attempts: []timeline{{prefill: 10 * second, decode: second, gap: 11 * second}}},
		{name: "cache miss on the only server, a CPU", attempt: largePrompt, isOnlyServer: true, attempts: prefill(100 * second)},
		{name: "queued on the only server while it progresses", isOnlyServer: true, attempts: prefill(5 * time.Minute),
			neighbors: busyServer},
		{name: "queued behind a slot that is released late",
			attempts:  []timeline{{start: second, prefill: 2500 * time.Millisecond}},
			neighbors: []neighbor{{timeline: timeline{decode: forever}, disconnectTime: second}}},
		{name: "engine at 3 s a token", sampleInterval: 3 * second, attempts: []timeline{{gap: 3 * second}}},
		{name: "usual prefill on a suspected server", samplePrefill: 10 * second, isSuspected: true,
			attempts: prefill(10 * second)},
		{name: "progress outweighs suspicion", attempt: offersTools, isSuspected: true, attempts: pause(17 * second),
			neighbors: busyServer},
		{name: "gateway does not read for 1 minute", attempts: []timeline{{}}, suspensionEnd: time.Minute},
	}
	for index := range scenarios {
		scenarios[index].expected = "completed"
	}
	runScenarios(t, scenarios)
}

func TestHangIsDetected(t *testing.T) {
	runScenarios(t, []scenario{
		{name: "before the first token", attempts: []timeline{hangInPrefill}, expected: "relocated 2.1s, completed"},
		{name: "after 1 s of tokens", attempts: []timeline{hangInDecode}, expected: "failed 3.2s, completed"},
		{name: "in the pool's first request", isCold: true, attempts: []timeline{hangInDecode}, expected: "failed 3.2s, completed"},
		{name: "twice in one reply", attempts: []timeline{hangInDecode, hangInDecode},
			expected: "failed 3.2s, failed 3.2s, completed"},
		{name: "distant stalls back off only once", attempts: slices.Repeat([]timeline{{decode: time.Minute, gap: forever}}, 5),
			expected: "failed 1m2.2s, failed 1m2.2s, failed 1m20.2s, failed 1m20.2s, failed 1m20.2s, completed"},
		{name: "tokens reset the first token backoff", attempts: []timeline{hangInPrefill, hangInDecode, hangInPrefill},
			expected: "relocated 2.1s, failed 3.2s, failed 2.1s, completed"},
		{name: "KV pause moves a continuable reply without a failure", attempts: []timeline{hangInDecode}, neighbors: busyServer,
			expected: "relocated 3.2s, completed"},
		{name: "last attempt moves without a failure", attempt: Attempt{IsLast: true}, attempts: []timeline{hangInDecode},
			neighbors: busyServer, expected: "relocated 3.2s, completed"},
		{name: "first stall of a large prompt does not show an unresponsive pool", attempt: Attempt{PromptTokenCount: 22000},
			attempts: []timeline{hangInPrefill}, neighbors: busyServer, expected: "relocated 3m40.1s, completed"},
		{name: "nor does that of a restarted reply", attempt: Attempt{MayBuffer: true, IsAbortCostly: true}, maxWait: -second,
			attempts: []timeline{hangInPrefill}, neighbors: busyServer, expected: "relocated 3m20.1s, completed"},
		{name: "large prompt after only tiny ones", attempt: Attempt{PromptTokenCount: 22000}, sampleTokenCount: 20,
			attempts: []timeline{hangInPrefill}, neighbors: busyServer, expected: "relocated 3m40.1s, completed"},
		{name: "tools, and another stream stalls", attempt: offersTools, attempts: []timeline{hangInDecode},
			neighbors: []neighbor{{timeline: timeline{decode: 900 * time.Millisecond, gap: forever}}},
			expected:  "failed 3.2s, completed"},
		{name: "tools, and the cell suspects the server", attempt: offersTools, attempts: []timeline{hangInDecode},
			isSuspected: true,
			expected:    "failed 3.2s, completed"},
		{name: "tools, without evidence", attempt: offersTools, attempts: []timeline{hangInDecode},
			expected: "failed 21.2s, completed"},
		{name: "large prompt sent to a server that was already silent", attempt: largePrompt,
			attempts:  []timeline{{start: 2 * second, prefill: forever}},
			neighbors: hungServer, expected: "relocated 2.1s, completed"},
		{name: "large prompt, without evidence", attempt: largePrompt, attempts: []timeline{hangInPrefill},
			expected: "relocated 12.1s, completed"},
		{name: "other replicas reach the server, and this one does not", attempts: []timeline{hangInPrefill},
			remoteProgressEnd: forever, isUnreachable: true,
			expected: "relocated 2.1s, completed"},
		{name: "other replicas' streams stop", attempts: []timeline{hangInPrefill}, remoteProgressEnd: 5 * second,
			expected: "relocated 7.1s, completed"},
		{name: "large prompt with tools on a server that hangs as it arrives", attempt: Attempt{MayBuffer: true, PromptTokenCount: 7000},
			attempts: []timeline{{start: second, prefill: forever}}, neighbors: hungServer, expected: "relocated 7.2s, completed"},
		{name: "busy server queues the request", attempts: []timeline{hangInPrefill}, neighbors: busyServer,
			expected: "relocated 8.1s, completed"},
		{name: "busy server has lost the request", maxWait: time.Minute, attempts: []timeline{hangInPrefill}, neighbors: busyServer,
			expected: "relocated 20.1s, completed"},
		{name: "pinned, and another stream stalls", isPinned: true, attempts: []timeline{hangInDecode}, neighbors: hungServer,
			expected: "lost 21.2s"},
		{name: "pinned, without evidence", isPinned: true, attempts: []timeline{hangInDecode}, expected: "lost 3m21.2s"},
		{name: "pinned, on a busy server", isPinned: true, attempts: []timeline{hangInDecode}, neighbors: busyServer,
			expected: "lost 33m21.2s"},
		{name: "pinned without output", isPinned: true, attempts: []timeline{hangInPrefill}, expected: "relocated 2.1s, completed"},
		{name: "only server", isOnlyServer: true, attempts: []timeline{hangInPrefill}, expected: "unresponsive 10.1s"},
		{name: "only server of a cold pool", isCold: true, isOnlyServer: true, attempts: []timeline{hangInPrefill},
			expected: "unresponsive 20.1s"},
		{name: "every server", attempts: []timeline{hangInPrefill, hangInPrefill}, expected: "relocated 2.1s, unresponsive 20.1s"},
		{name: "two servers before the start deadline", maxWait: time.Minute, attempts: []timeline{hangInPrefill, hangInPrefill},
			expected: "relocated 2.1s, relocated 20.1s, completed"},
		{name: "backoff is bounded", attempt: Attempt{HasOutput: true, MayBuffer: true},
			attempts: []timeline{hangInPrefill, hangInPrefill, hangInPrefill},
			expected: "failed 20.1s, failed 3m20.1s, failed 3m20.1s, completed"},
		{name: "after the disconnect of a silent stream", attempts: []timeline{{start: 2 * second, prefill: forever}},
			neighbors: []neighbor{{timeline: hangInDecode, disconnectTime: 2 * second}}, expected: "relocated 2.1s, completed"},
		{name: "two servers of many", attempt: Attempt{AlternativeCount: 7}, attempts: []timeline{hangInPrefill, hangInPrefill},
			expected: "relocated 2.1s, relocated 20.1s, completed"},
		{name: "max_attempts servers of many", attempt: Attempt{AlternativeCount: 7, MaxAttemptCount: 3},
			attempts: slices.Repeat([]timeline{hangInPrefill}, 3),
			expected: "relocated 2.1s, relocated 20.1s, unresponsive 20.1s"},
		{name: "same server again", keepsServer: true, attempts: slices.Repeat([]timeline{hangInPrefill}, 3),
			expected: "relocated 2.1s, relocated 2.1s, relocated 20.1s, completed"},
		{name: "same server for ever", keepsServer: true, attempts: slices.Repeat([]timeline{hangInPrefill}, 99),
			expected: "relocated 2.1s, relocated 2.1s, " + strings.Repeat("relocated 20.1s, ", 10) + "unresponsive 20.1s"},
		{name: "after a suspension of reads", attempts: []timeline{hangInPrefill}, suspensionEnd: 5 * second,
			expected: "relocated 7.1s, completed"},
		{name: "configured first token timeout", options: Options{FirstTokenTimeout: second / 5},
			attempts: []timeline{hangInPrefill}, neighbors: busyServer,
			expected: "failed 300ms, completed"},
		{name: "configured stall timeout", options: Options{StallTimeout: 5 * second}, attempts: []timeline{hangInDecode},
			expected: "failed 6.2s, completed"},
	})
}

func TestBackoffLetsUnexplainedSilenceComplete(t *testing.T) {
	slowPrefill, longGap := timeline{prefill: 100 * second}, timeline{decode: second, gap: 9 * second}
	runScenarios(t, []scenario{
		{name: "small prompt takes 9 s", attempts: []timeline{{prefill: 9 * second}, {prefill: 9 * second}},
			expected: "relocated 2.1s, completed"},
		{name: "cache miss on a CPU", attempt: largePrompt, attempts: []timeline{slowPrefill, slowPrefill},
			expected: "relocated 12.1s, completed"},
		{name: "large prompt takes nine times its extrapolation", attempt: largePrompt, sampleTokenCount: 20, neighbors: busyServer,
			attempts: slices.Repeat([]timeline{{prefill: 9 * time.Minute}}, 2), expected: "relocated 2m0.1s, completed"},
		{name: "that prompt returns to its server", attempt: largePrompt, sampleTokenCount: 20, neighbors: busyServer, keepsServer: true,
			attempts: slices.Repeat([]timeline{{prefill: 9 * time.Minute}}, 2), expected: "relocated 2m0.1s, completed"},
		{name: "that prompt has only one attempt", attempt: Attempt{PromptTokenCount: 12000, MaxAttemptCount: 1}, sampleTokenCount: 20,
			neighbors: busyServer, attempts: []timeline{{prefill: 9 * time.Minute}}, expected: "completed"},
		{name: "gap on every server", attempts: []timeline{longGap, longGap, longGap},
			expected: "failed 3.2s, failed 3.2s, completed"},
	})
}

func TestBufferedGenerationDoesNotDelayHangDetection(t *testing.T) {
	runScenarios(t, []scenario{{
		name: "after a buffered tool call", attempts: []timeline{{start: 20 * second, prefill: forever}},
		neighbors: []neighbor{{timeline: timeline{prefill: 15 * second}, mayBuffer: true}}, expected: "relocated 2.1s, completed",
	}})
}

func TestReplyWithinOneTickIsSampledAndReleasesItsRecords(t *testing.T) {
	detector := NewDetector(Options{})
	stream := detector.AddStream(Attempt{Server: "server"})
	stream.SetTokenCount(1)
	stream.Close(false)
	detector.checkStreams(t.Context())
	prefill := detector.model.EstimatePrefill(0).Mean
	if prefill != tickInterval || len(detector.streams)+len(detector.servers) != 0 {
		t.Errorf("expected prefill %s and no records, actual %s, %d streams and %d servers",
			tickInterval, prefill, len(detector.streams), len(detector.servers))
	}
}

func BenchmarkSetTokenCount(b *testing.B) {
	stream := NewDetector(Options{}).AddStream(Attempt{})
	for tokenCount := 0; b.Loop(); tokenCount++ {
		stream.SetTokenCount(tokenCount)
	}
}

// BenchmarkCheckStreams measures one tick with 5,000 streams that each received three tokens.
func BenchmarkCheckStreams(b *testing.B) {
	detector := NewDetector(Options{})
	for index := range 5000 {
		detector.AddStream(Attempt{Server: string(rune(index % 800))})
	}
	for tokenCount := 3; b.Loop(); tokenCount += 3 {
		b.StopTimer()
		for stream := range detector.streams {
			stream.SetTokenCount(tokenCount)
		}
		b.StartTimer()
		detector.checkStreams(b.Context())
	}
}
