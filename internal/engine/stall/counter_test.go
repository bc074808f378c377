package stall

import (
	"testing"
	"time"
)

func TestTokenCounterTellsLostStreamFromBufferedCall(t *testing.T) {
	tools, longCall := Attempt{MayBuffer: true, HasTokenCounter: true}, []timeline{{decode: second, gap: 3 * time.Minute}}
	runScenarios(t, []scenario{
		{name: "call buffered for 3 minutes", attempt: tools, attempts: longCall, counterEnd: forever, expected: "completed"},
		{name: "call buffered from the start", attempt: tools, attempts: []timeline{{prefill: time.Minute}}, sendsOpeningEvent: true,
			counterEnd: forever, expected: "completed"},
		{name: "pinned reply is silent for 10 minutes", attempt: Attempt{HasTokenCounter: true}, isPinned: true,
			attempts: []timeline{{decode: second, gap: 10 * time.Minute}}, counterEnd: forever, expected: "completed"},
		{name: "lost stream on a server that answers probes", attempt: tools, attempts: []timeline{hangInDecode},
			counterEnd: second, freeSlotEnd: forever, probeAnswerEnd: forever, probeCount: 1, expected: "failed 3.2s, completed"},
		{name: "full server hangs in a buffered call", attempt: tools, attempts: []timeline{hangInDecode},
			counterEnd: 10 * second, expected: "failed 12.7s, completed"},
		{name: "stopped counter does not fail a pinned reply", attempt: Attempt{HasTokenCounter: true}, isPinned: true,
			attempts: []timeline{{decode: second, gap: time.Minute}}, counterEnd: second, expected: "completed"},
		{name: "engine at 3 s a token", attempt: tools, attempts: longCall, sampleInterval: 3 * second, counterEnd: forever, expected: "completed"},
		{name: "prefill generates no token", attempt: tools, attempts: []timeline{{prefill: 7 * second}}, counterEnd: 1, expected: "completed"},
		{name: "metrics are off", attempt: tools, attempts: []timeline{hangInDecode}, freeSlotEnd: forever, probeAnswerEnd: 5 * second,
			probeCount: 3, expected: "failed 7.1s, completed"},
	})
}
