//go:build external

package engine

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/sidecar"
	"lengthwise/internal/testing/testutil"
)

// delayingConn delays each line while delayedLineCount is positive, and counts that down.
type delayingConn struct {
	byteConn
	delayedLineCount *atomic.Int64
}

func (conn delayingConn) Read(buffer []byte) (int, error) {
	count, err := conn.byteConn.Read(buffer)
	if count > 0 && buffer[0] == '\n' && conn.delayedLineCount.Add(-1) >= 0 {
		time.Sleep(10 * time.Millisecond)
	}
	return count, err
}

// startSidecar returns the URL of a sidecar beside the engine at engineURL, which it reads through a delayingConn.
func startSidecar(t *testing.T, engineURL string, delayedLineCount *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return delayingConn{byteConn{conn}, delayedLineCount}, err
	}
	started := sidecar.New(
		sidecar.Options{EngineAddress: strings.TrimPrefix(engineURL, "http://"), ShutdownGrace: -1, Dial: dial},
	)
	done := make(chan error, 1)
	go func() { done <- started.Serve(t.Context(), listener) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-done) })
	return "sidecar://" + listener.Addr().String()
}

func runWithAndWithoutSidecars(t *testing.T, test func(t *testing.T, hasSidecars bool)) {
	t.Parallel()
	for name, hasSidecars := range map[string]bool{"plain": false, "sidecars": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, hasSidecars)
		})
	}
}

// startDirectory probes the engine through the sidecar at server.
func startDirectory(t *testing.T, server string) (*runner.Directory, profile.Profile) {
	dialer := sidecar.Dialer{GetCredentials: func() sidecar.Credentials { return sidecar.Credentials{} }}
	pool := engine.NewPool(engine.Options{
		Model: tinyModelName, Dial: dialer.DialServer, FirstTokenTimeout: time.Minute, StallTimeout: time.Minute,
	})
	t.Cleanup(pool.Close)
	directory := runner.NewDirectory(runner.DirectoryOptions{
		GetPool: func(string) *engine.Pool { return pool }, GetClusterID: func() string { return "test" },
		DialSidecar: dialer.DialRunner, IsIsolated: func() bool { return false },
		ComputeBatchInterval: func(int) time.Duration { return 0 },
	})
	t.Cleanup(directory.Close)
	go directory.Run(t.Context())
	return directory, describeEngine(t, probe.Options{Model: tinyModelName, Dial: dialer.DialServer}, server)
}

// completeOnSidecar preempts each attempt as soon as it has output.
func (reply *reply) completeOnSidecar(t *testing.T, directory *runner.Directory) {
	var history *runner.History
	for reply.result == nil {
		reply.Number++
		ends, outputs := make(chan *runner.End, 1), make(chan struct{}, 1)
		start := &runner.Start{
			Target: &runner.Target{
				Id:            reply.ID[:],
				AttemptNumber: uint32(reply.Number),
				Model:         tinyModelName,
				Server:        reply.Server,
			},
			Spec: reply.Spec, Output: reply.Output, TokenCount: uint32(reply.TokenCount), History: history,
		}
		start.SetProfile(reply.Profile)
		handle := directory.Start(start, runner.Observer{OnUpdate: func(update *runner.Update) {
			reply.Output, reply.TokenCount = append(reply.Output, update.Events...), reply.TokenCount+int(update.TokenCount)
			if len(update.Events) > 0 || update.End != nil {
				wakeup.Send(outputs)
			}
			if update.End != nil {
				ends <- update.End
			}
		}})
		<-outputs
		handle.Preempt()
		end := <-ends
		if handle.Release(); end.Reason != request.StopReason_PREEMPTED && end.Reason != request.StopReason_FINISHED {
			t.Fatalf("attempt %d after %q: %v", reply.Number, reply.Output, end)
		}
		reply.Output, reply.result, history = append(reply.Output, end.FinalEvents...), end.Result, end.History
	}
}

func TestSidecarProbesAndContinuesLikeAReplica(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	var delayedLineCount atomic.Int64
	server := startSidecar(t, tiny.url, &delayedLineCount)
	directory, described := startDirectory(t, server)
	testutil.ExpectEqual(t, "profile through the sidecar", tiny.pool.profile, described)
	for name, body := range map[string][]byte{
		"text":        tiny.buildChatBody("text", `,"stream":true`+withoutThinking),
		"stop string": tiny.buildChatBody("text", `,"stream":true,"stop":["een tea"]`+withoutThinking),
		"reasoning":   tiny.buildChatBody("text", `,"stream":true`),
		"tool calls":  tiny.buildChatBody("tools", `,"stream":true`+withTools),
		"schema":      tiny.buildChatBody("schema", `,"stream":true`+withSchema),
	} {
		t.Run(name, func(t *testing.T) {
			cut := newReply(t, server, body, nil)
			cut.Profile = described
			delayedLineCount.Store(40) // Otherwise the reply may be past its last cut when the preemption arrives.
			cut.completeOnSidecar(t, directory)
			t.Logf("%d attempts", cut.Number)
			testutil.ExpectEqual(t, "was preempted", true, cut.Number > 1 || name == "schema")
			// The usage may differ: on a byteConn, a preemption can fall between the finish_reason and the usage.
			expectSameContent(t, tiny.generateReply(t, body, keepRunning), cut)
		})
	}
}
