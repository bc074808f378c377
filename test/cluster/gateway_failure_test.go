package cluster

import (
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

func TestStreamSurvivesKilledShardLeaderOnSameConnection(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	s, leader, follower := f.startLongStream("")
	leader.Kill()
	f.setServerFaults(simserver.Faults{})
	s.requireIntactReply()
	testutil.ExpectEqual(t, "stored text", s.text, s.fetchStatus(follower).Get("output_text").Str)
	if attempts := f.listAttempts(s); attempts[len(attempts)-1].PrefixTokenCount < 10 {
		t.Errorf("expected a continuation after at least 10 tokens, actual attempts %+v", attempts)
	}
}

func TestStreamResumesAfterKilledClientReplica(t *testing.T) {
	t.Parallel()
	for name, resumeStream := range map[string]func(*stream, *devcluster.Gateway){"by ID": (*stream).resumeByID, "by key": (*stream).resumeByKey} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{})
			s, leader, follower := f.startLongStream("")
			follower.Kill()
			testutil.ExpectEqual(t, "terminal event from the killed replica", false, s.readUntil(s.isTerminal))
			f.setServerFaults(simserver.Faults{})
			resumeStream(s, leader)
			s.requireIntactReply()
		})
	}
}

func TestStreamResumesAfterTerminatedLeader(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(c *config.Config) { c.ShutdownGrace = 2 * time.Second }})
	s, leader, follower := f.startLongStream("")
	s.resumeByID(leader)
	testutil.RequireNoError(t, leader.Terminate(testTimeout))
	testutil.ExpectEqual(t, "terminal event from the terminated replica", false, s.readUntil(s.isTerminal))
	f.setServerFaults(simserver.Faults{})
	s.resumeByID(follower)
	s.requireIntactReply()
}

func TestStreamResumesAfterWholeClusterIsKilled(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	s, _, follower := f.startLongStream("")
	for _, gateway := range f.Gateways {
		gateway.Kill()
	}
	f.setServerFaults(simserver.Faults{})
	f.restartGateways()
	s.resumeByKey(follower)
	s.requireIntactReply()
}

func TestWipedLeaderCatchesUpAndServesStream(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	s, leader, _ := f.startLongStream("")
	testutil.RequireNoError(t, leader.WipeData())
	f.setServerFaults(simserver.Faults{})
	f.restartGateways()
	s.resumeByID(leader)
	s.requireIntactReply()
}

func TestStructuredReplyFailsExplicitlyAfterKilledLeader(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	s, leader, follower := f.startLongStream(jsonSchemaField)
	leader.Kill()
	s.requireExplicitError()
	testutil.ExpectEqual(t, "stored status", "failed", s.fetchStatus(follower).Get("status").Str)
	testutil.ExpectEqual(t, "attempts", 1, len(f.listAttempts(s)))
}
