package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/testing/lateattempt"
	"lengthwise/internal/testing/testutil"
)

// occupyOneServer starts a long reply on one of two servers, and returns the other, which gets the next request.
func (c *cluster) occupyOneServer() (idle *server) {
	c.submitReply("long", "", 600)
	time.Sleep(time.Second)
	return c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.process.GetStatus().RunningCount == 0 })]
}

// The sidecar loses its leader after it has confirmed the start, while it still dials its server.
func TestSidecarStartsNoAttemptAfterItsSuccessor(t *testing.T) {
	configure := func(c *cluster) { c.addSidecars(2); c.config = c.buildConfig() }
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		leader, target := c.findLeader(), c.occupyOneServer()
		target.killProcess() // The restart closes the sidecar's idle connections.
		target.startProcess()
		time.Sleep(10 * time.Millisecond)
		c.network.SetSilent(target.name, true)
		c.clients.Go(func() {
			_, err := c.sendCall(leader.buildKeyedRequest(), time.Minute)
			c.checkNoError(err)
		})
		time.Sleep(50 * time.Millisecond)
		reconnect := leader.disconnectFrom(target.sidecar.name)
		time.Sleep(930 * time.Millisecond) // The leader gives up after 0.8 s, and the dial after 1 s.
		c.network.SetSilent(target.name, false)
		time.Sleep(time.Second)
		reconnect()
		c.clients.Wait()
		c.expectOnlySuccessorAttempts()
	})
}

// The leader loses its peers after the commit of the attempt, while it still dials a plain server.
func TestDeposedLeaderStartsNoAttemptAfterSlowDial(t *testing.T) {
	runConfiguredScript(t, 2, func(*cluster) {}, func(c *cluster) {
		leader, target := c.findLeader(), c.occupyOneServer()
		target.killProcess() // The restart closes the leader's idle connections.
		target.startProcess()
		time.Sleep(10 * time.Millisecond)
		reconnectServer := leader.disconnectFromServers(newRandom(1))
		c.clients.Go(func() { _, _ = c.sendCall(leader.buildKeyedRequest(), callTimeout) }) // The call may get 503.
		time.Sleep(20 * time.Millisecond)
		reconnectPeers := leader.disconnectFromPeers(newRandom(1))
		time.Sleep(960 * time.Millisecond)
		reconnectServer()
		time.Sleep(5 * time.Second)
		reconnectPeers()
		c.expectOnlySuccessorAttempts()
	})
}

// The link becomes slow just before the write, and delivers the attempt after the request has moved.
func TestDelayedLinkDeliversNoAttemptAfterItsSuccessor(t *testing.T) {
	runConfiguredScript(t, 2, func(*cluster) {}, func(c *cluster) {
		leader, target, startTime := c.findLeader(), c.occupyOneServer(), time.Now()
		c.requireStatus(leader.buildShortRequest(), http.StatusOK) // It leaves a verified connection to target.
		c.network.SetLinkDelay(leader.Name, target.name, 5*time.Second)
		_, err := c.sendCall(leader.buildKeyedRequest(), time.Minute)
		c.requireNoError(err)
		time.Sleep(5 * time.Second)
		c.deliveryDelays.recordFault([]*server{target}, startTime)
		testutil.ExpectKnownBug(c.t, `attempt 1 of .* after attempt 2`,
			lateattempt.Check(c.listKeyedAttempts(), 0, func(string, time.Time, time.Time) bool { return false }))
	})
}

func (c *cluster) expectOnlySuccessorAttempts() {
	var numbers []int
	for _, record := range c.listKeyedAttempts() {
		numbers = append(numbers, record.AttemptNumber)
	}
	if len(numbers) == 0 || slices.Contains(numbers, 1) {
		c.t.Errorf("attempts %v reached the servers, expected only successors of attempt 1", numbers)
	}
}
