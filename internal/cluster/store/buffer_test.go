package store

import (
	"fmt"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestLeaderReadsBufferedOutputAndKeepsItInMemory(t *testing.T) {
	var log testLog
	replica, id := newTestReplica(t), log.addAccept("")
	replica.catchUp(&log)
	subscription, err := replica.SubscribeWithoutPresentation(testCaller, id)
	testutil.RequireNoError(t, err)
	defer subscription.Close()
	for round := 1; round <= 4; round++ {
		for range 3 {
			log.addText("token", 1)
		}
		if replica.catchUp(&log); round%2 == 0 {
			replica.writeDurableCheckpoint()
		} else {
			testutil.ExpectEqual(t, "output is buffered", true, subscription.state.mayBeBuffered)
		}
		view, err := subscription.Read()
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "token count", 3*round, view.TokenCount)
		testutil.ExpectEqual(t, "stored tokens", 3*round, strings.Count(string(view.Output), "token"))
	}
}

func TestSilencesDoNotDependOnBuffersAndRestarts(t *testing.T) {
	var log testLog
	id := log.addAccept("")
	watched, buffered, restarted := newTestReplica(t), newTestReplica(t), newTestReplica(t)
	watched.catchUp(&log)
	subscription, err := watched.Subscribe(testCaller, id)
	testutil.RequireNoError(t, err)
	defer subscription.Close()
	// Each entry adds a microsecond.
	for _, gap := range []int64{0, 600_000, 600_000, 600_000, 7_000_000, 600_000, 2_000_000} {
		log.clock += gap
		log.addText("token", 1)
		restarted.catchUp(&log)
		restarted.writeDurableCheckpoint()
		restarted.losePower()
	}
	for _, replica := range []*testReplica{watched, buffered, restarted} {
		replica.catchUp(&log)
		view, err := replica.readView(id)
		testutil.RequireNoError(t, err)
		var durations []int64
		for _, silence := range view.Silences {
			durations = append(durations, silence.EndTime-silence.StartTime)
		}
		testutil.ExpectEqual(t, "silences", "[7000001 2000001]", fmt.Sprint(durations))
	}
}
