package bodystore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/prompttest"
	"lengthwise/internal/testing/testutil"
)

func (c *testCluster) commitNextTurn(leader *testReplica, conversation *prompttest.Conversation) (*request.Spec, []byte) {
	time.Sleep(time.Second)
	conversation.Extend(2000)
	body := conversation.AppendBody(nil)
	return leader.commit("caller", body), body
}

func (c *testCluster) startConversation() *prompttest.Conversation {
	conversation := prompttest.NewConversation("chat/completions", prompttest.Prose, 1)
	conversation.Extend(100_000)
	first, _ := c.commitNextTurn(c.a, conversation)
	testutil.ExpectEqual(c, "the first turn is a delta", false, first.IsBodyDelta)
	c.finish(first)
	time.Sleep(time.Second) // The slowest replica stores it too.
	return conversation
}

func TestTurnsLogOnlyTheirNewBytes(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		conversation, replicas, loggedByteCount := c.startConversation(), []*testReplica{c.a, c.b, c.c}, 0
		const turnCount = 400 // They outlast several sweeps, and few of them are live during one.
		for turn := range turnCount {
			spec, body := c.commitNextTurn(replicas[turn%3], conversation)
			if loggedByteCount += spec.SizeVT(); turn%40 == 0 {
				replicas[(turn+1)%3].expectBody(spec, body)
			}
			c.finish(spec)
		}
		testutil.ExpectInRange(t, "logged bytes per turn", 1000, 8000, loggedByteCount/turnCount)
		testutil.ExpectInRange(t, "stored bytes", 1, conversation.GetSize()*2/3, int(c.b.GetDiskBytes()))
	})
}

func TestTurnNeedsNoSyncOfBodyStoreAndSurvivesPowerLoss(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		conversation, replicas := c.startConversation(), []*testReplica{c.a, c.b, c.c}
		for _, r := range replicas {
			r.isDiskFailing.Store(true)
		}
		conversation.Extend(15_000)
		spec, body := c.commitNextTurn(c.a, conversation)
		time.Sleep(time.Second)
		for _, r := range replicas {
			r.stop()
			r.isDiskFailing.Store(false)
			r.start()
		}
		for _, r := range replicas {
			r.waitUntilReady()
			r.expectBody(spec, body)
		}
	})
}

func TestTurnReplacesDamagedChunkOnMajority(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		conversation := c.startConversation()
		c.commitNextTurn(c.a, conversation)
		for _, r := range []*testReplica{c.a, c.b, c.c} {
			r.overwriteFirstFile(10_000)
		}
		c.c.stop()
		spec, body := c.commitNextTurn(c.a, conversation)
		c.a.stop()
		c.b.restartOn(nil)
		c.b.expectBody(spec, body)
	})
}

func TestDeltaOfRepeatedChunksNeedsNoOtherReplica(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.b.stop()
		c.c.stop()
		body := slices.Repeat(generateBody(1, 3000), 100)
		spec := c.a.commit("caller", body[:60_000])
		c.a.expectBody(spec, body[:60_000])
		spec.Caller = "other"
		_, err := c.a.Load(c.Context(), spec)
		testutil.ExpectEqual(t, "another caller cannot load the delta", true, errors.Is(err, ErrLost))
		_, err = c.a.Load(c.Context(), spec.WithBody(nil))
		testutil.ExpectEqual(t, "a missing delta is lost", true, errors.Is(err, ErrLost))
	})
}

func TestCopiesOfDeltasAreErasedAndNotRenewedByReplay(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		secret := generateBody(1, 3000)
		spec := c.a.commit("caller", slices.Concat(secret, make([]byte, 40_000)))
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "the chunk is copied", true, c.b.isOnDisk(secret))
		time.Sleep(erasureBound)
		c.b.isLagging.Store(true)
		c.b.restartOn(nil)
		c.b.RecordAcceptance(0, spec)
		c.b.isLagging.Store(false)
		c.b.waitUntilReady()
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "the chunk is on disk", false, c.b.isOnDisk(secret))
	})
}
