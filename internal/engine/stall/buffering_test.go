package stall

import (
	"testing"
	"time"
)

func TestSilentStreamWithToolsMovesOnceFromBusyServer(t *testing.T) {
	longCall, hang := timeline{decode: second, gap: 3 * time.Minute}, []timeline{hangInDecode}
	bufferedCall := neighbor{timeline: timeline{decode: second, gap: 5 * second}, mayBuffer: true, isInToolCall: true}
	bufferingServer := []neighbor{busyServer[0], bufferedCall}
	const moved = "relocated 19.2s, completed" // The silence starts after 1.1 s.
	runScenarios(t, []scenario{
		{name: "hang in text", attempt: offersTools, attempts: hang, neighbors: busyServer, expected: moved},
		{name: "hang in a call", attempt: offersTools, isInToolCall: true, attempts: hang, neighbors: busyServer,
			expected: moved},
		{name: "hang while other replicas' streams progress", attempt: offersTools, attempts: hang,
			remoteProgressEnd: forever, expected: moved},
		{name: "hang after the opening event", attempt: offersTools, attempts: []timeline{hangInPrefill},
			sendsOpeningEvent: true, neighbors: busyServer, expected: "relocated 18.1s, completed"},
		{name: "hang in text where arguments are buffered", attempt: offersTools, attempts: hang,
			neighbors: bufferingServer, expected: moved},
		{name: "long call completes in its second attempt", attempt: offersTools, keepsServer: true,
			attempts: []timeline{longCall, longCall}, neighbors: busyServer, expected: moved},
		{name: "long call stays where arguments are buffered", attempt: offersTools, isInToolCall: true,
			attempts: []timeline{longCall}, neighbors: bufferingServer, expected: "completed"},
		{name: "costly abort", attempt: Attempt{MayBuffer: true, IsAbortCostly: true}, attempts: []timeline{longCall},
			neighbors: busyServer, expected: "completed"},
	})
}
