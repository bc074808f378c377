package stall

import (
	"cmp"
	"testing"
	"time"
)

func TestProbeTellsHangFromHealthySilence(t *testing.T) {
	bufferedCall, slowPrefill := []timeline{{decode: second, gap: 15 * second}}, []timeline{{prefill: 10 * second}}
	scenarios := []scenario{
		{name: "tools, and the server hangs", attempt: offersTools, attempts: []timeline{hangInDecode},
			expected: "failed 3.2s, completed", probeCount: 1},
		{name: "tools, and the server hangs in a buffered call", attempt: offersTools, attempts: []timeline{hangInDecode},
			probeAnswerEnd: 5 * second, expected: "failed 7.1s, completed", probeCount: 3},
		{name: "tools, and only the stream hangs", attempt: offersTools, attempts: []timeline{hangInDecode},
			probeAnswerEnd: forever, expected: "failed 21.2s, completed", probeCount: 10},
		{name: "buffered call", attempt: offersTools, attempts: bufferedCall, probeAnswerEnd: forever, probeCount: 8},
		{name: "buffered call on a busy server needs no probe", attempt: offersTools, attempts: bufferedCall, neighbors: busyServer},
		{name: "buffered call on a server that rejects probes", attempt: offersTools, attempts: bufferedCall,
			rejectsProbes: true, probeCount: 8},
		{name: "another request takes the probe's slot", attempt: offersTools, attempts: bufferedCall,
			freeSlotEnd: 2 * second, probeCount: 1},
		{name: "other clients hold the probe's slot", attempt: offersTools, keepsServer: true,
			attempts: []timeline{bufferedCall[0], bufferedCall[0]}, expected: "failed 3.2s, completed", probeCount: 1},
		{name: "slow pool has more time for the probe", attempt: offersTools, samplePrefill: 10 * second,
			attempts: []timeline{{prefill: 10 * second, decode: second, gap: 15 * second}}, probeCount: 1},
		{name: "plain text needs no probe", attempts: []timeline{hangInDecode}, expected: "failed 3.2s, completed"},
		{name: "pinned reply ignores probes", attempt: offersTools, isPinned: true, attempts: bufferedCall},
		{name: "usual prefill needs no probe", samplePrefill: second, attempts: []timeline{{prefill: second}}},
		{name: "cache miss needs no probe", attempt: largePrompt, attempts: slowPrefill},
		{name: "cold pool has no time for a probe to compare with", isCold: true, attempts: slowPrefill},
		{name: "small prompt takes 10 s", attempts: slowPrefill, probeAnswerEnd: forever, probeCount: 5},
		{name: "small prompt takes 10 s on a busy server", attempts: slowPrefill, neighbors: busyServer,
			probeAnswerEnd: forever, probeCount: 1},
		{name: "small prompt takes 9 s while other replicas' streams progress", attempts: []timeline{{prefill: 9 * second}},
			remoteProgressEnd: forever, probeAnswerEnd: forever, probeCount: 5},
		{name: "small prompt takes 9 s, and the server's other stream ends", attempts: []timeline{{prefill: 9 * second}},
			neighbors: []neighbor{{timeline: timeline{decode: 7 * second}}}, probeAnswerEnd: forever, probeCount: 2},
		{name: "tool call buffered from the start, without an opening event", attempt: offersTools,
			attempts: []timeline{{prefill: 15 * second}}, probeAnswerEnd: forever, probeCount: 8},
		{name: "a second small prompt takes 10 s", outlierPrefill: 10 * second, attempts: slowPrefill, probeAnswerEnd: forever, probeCount: 1},
		{name: "small prompt takes 1 minute on the only server", isOnlyServer: true, attempts: []timeline{{prefill: time.Minute}},
			probeAnswerEnd: forever, probeCount: 1},
		{name: "busy server has lost the request", attempts: []timeline{hangInPrefill}, neighbors: busyServer,
			probeAnswerEnd: forever, expected: "relocated 20.1s, completed", probeCount: 1},
		{name: "only probes were observed, and the server hangs", hasOnlyProbeSamples: true, attempts: []timeline{hangInPrefill},
			expected: "relocated 2.1s, completed", probeCount: 1},
		{name: "busy server queues the probe too", attempt: offersTools, attempts: []timeline{hangInPrefill}, neighbors: busyServer,
			expected: "relocated 2.1s, completed", probeCount: 1},
	}
	for index := range scenarios {
		scenario := &scenarios[index]
		scenario.freeSlotEnd, scenario.expected = cmp.Or(scenario.freeSlotEnd, forever), cmp.Or(scenario.expected, "completed")
	}
	runScenarios(t, scenarios)
}

func TestFullServerIsNotProbed(t *testing.T) {
	hiddenReasoning := []timeline{{prefill: 17 * second}}
	runScenarios(t, []scenario{
		{name: "queued request with tools moves before max_wait", attempt: offersTools, attempts: []timeline{hangInPrefill},
			neighbors: busyServer, expected: "relocated 8.1s, completed"},
		{name: "an earlier wait in an engine's queue explains no other", outlierPrefill: 9 * second, attempts: []timeline{hangInPrefill},
			neighbors: busyServer, expected: "relocated 8.1s, completed"},
		{name: "opening event shows a slot", attempt: offersTools, attempts: hiddenReasoning, neighbors: busyServer,
			sendsOpeningEvent: true, expected: "completed"},
		{name: "without it the request moves once", attempt: offersTools, attempts: []timeline{hiddenReasoning[0], hiddenReasoning[0]},
			neighbors: busyServer, expected: "relocated 8.1s, completed"},
		{name: "opening event does not excuse plain text", attempts: []timeline{hangInPrefill}, sendsOpeningEvent: true,
			expected: "relocated 2.1s, completed"},
		{name: "only probes were observed, and prefills take 10 s", hasOnlyProbeSamples: true,
			attempts: []timeline{{prefill: 10 * second}}, expected: "completed"},
		{name: "only probes were observed, and a busy server queues the request", hasOnlyProbeSamples: true,
			attempts: []timeline{hangInPrefill}, remoteProgressEnd: forever, expected: "relocated 8.1s, completed"},
	})
}
