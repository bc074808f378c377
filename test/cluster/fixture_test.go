// Package cluster tests gateways and simulated servers end to end, as real processes.
package cluster

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

const (
	// testTimeout only bounds a failing test.
	testTimeout = time.Minute
	// timeScale gives 1 ms per token.
	timeScale = 30
	// longTokenCount takes 30 s on throttled servers and 1 s otherwise.
	longTokenCount = 1000
)

// throttled keeps replies in progress while a test injects a fault, however slow the machine is.
var throttled = simserver.Faults{SlowdownFactor: timeScale}

type fixture struct {
	*devcluster.Cluster
	t *testing.T
}

// startFixture marks the test as parallel and starts three gateways and, by default, two servers.
func startFixture(t *testing.T, options devcluster.Options) fixture {
	t.Parallel()
	options.TimeScale, options.ServerCount = timeScale, cmp.Or(options.ServerCount, 2)
	return fixture{devclustertest.StartCluster(t, options), t}
}

func (f fixture) setServerFaults(faults simserver.Faults) {
	f.t.Helper()
	for _, server := range f.Servers {
		if server.IsRunning() {
			testutil.RequireNoError(f.t, server.SetFaults(f.t.Context(), faults))
		}
	}
}

func (f fixture) restartGateways() {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	testutil.RequireNoError(f.t, f.StartGateways(ctx))
}

// startLongStream throttles the servers and returns a stream that has received some tokens from follower.
func (f fixture) startLongStream(extraFields string) (s *stream, leader, follower *devcluster.Gateway) {
	f.t.Helper()
	f.setServerFaults(throttled)
	s = openStream(f.t, f.Gateways[0], chatRequest{tokenCount: longTokenCount, extraFields: extraFields})
	s.readTokens(5)
	s.body.Close()
	id, _ := request.ParseID(s.id)
	testutil.WaitUntil(f.t, "the shard has a leader", func() bool {
		status, err := f.Gateways[0].GetStatus(f.t.Context())
		testutil.RequireNoError(f.t, err)
		leader = f.FindGateway(status.Shards[id.Shard()].Leader)
		return leader != nil
	})
	follower = f.Gateways[(slices.Index(f.Gateways, leader)+1)%len(f.Gateways)]
	s.resumeByID(follower)
	s.readTokens(5)
	return s, leader, follower
}

// listAttempts returns the start records of a request, oldest first.
func (f fixture) listAttempts(s *stream) []simserver.AttemptRecord {
	f.t.Helper()
	records, err := f.ReadAttempts()
	testutil.RequireNoError(f.t, err)
	records = slices.DeleteFunc(records, func(record simserver.AttemptRecord) bool {
		return record.RequestID != s.id || record.Phase != simserver.PhaseStart
	})
	slices.SortFunc(records, func(left, right simserver.AttemptRecord) int { return cmp.Compare(left.StartTime, right.StartTime) })
	return records
}

// findServer returns the server of the request's latest attempt.
func (f fixture) findServer(s *stream) *devcluster.Server {
	attempts := f.listAttempts(s)
	return f.Servers[slices.IndexFunc(f.Servers, func(server *devcluster.Server) bool {
		return server.URL == "http://"+attempts[len(attempts)-1].Server
	})]
}

func (f fixture) countRunningAttempts() (attemptCount int) {
	f.t.Helper()
	for _, server := range f.Servers {
		status, err := server.GetStatus(f.t.Context())
		testutil.RequireNoError(f.t, err)
		attemptCount += status.RunningCount + status.QueuedCount
	}
	return attemptCount
}
