//go:build external

package engine

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

// reply is a Sink that carries one request across attempts.
type reply struct {
	engine.Attempt
	result   *request.Result
	isPinned bool
	// promptTokenCounts holds the server's count, without the prefix, of each attempt.
	promptTokenCounts []uint32
	// afterAppend returns false to preempt the attempt, unless the reply is pinned.
	afterAppend func(*reply) bool
	// withheldCutCount is the number of attempts that are still to be preempted while they withhold output.
	withheldCutCount int
	stopAttempt      context.CancelFunc
}

func keepRunning(*reply) bool { return true }

func preemptAlways(*reply) bool { return false }

func preemptOnce(reply *reply) bool { return reply.Number > 1 }

func (reply *reply) Append(events request.Output, tokenCount int, pinned bool) bool {
	reply.Output = append(reply.Output, events...)
	reply.TokenCount += tokenCount
	reply.isPinned = pinned
	return reply.afterAppend(reply) || pinned
}

// SetWithheldTokenCount cuts each attempt a little later than the previous one.
func (reply *reply) SetWithheldTokenCount(tokenCount int) {
	if reply.withheldCutCount > 0 && tokenCount*reply.withheldCutCount > 20 && reply.stopAttempt != nil {
		reply.stopAttempt()
		reply.withheldCutCount, reply.stopAttempt = reply.withheldCutCount-1, nil
	}
}

func (reply *reply) getText() string { return openai.ExtractText(reply.Output) }

// formatToolCalls returns the calls as name(arguments), without their random IDs.
func (reply *reply) formatToolCalls() string {
	var calls []string
	for event := range reply.Output.Events() {
		for _, call := range gjson.GetBytes(event.Data, "choices.0.delta.tool_calls").Array() {
			if int(call.Get("index").Int()) == len(calls) {
				calls = append(calls, call.Get("function.name").Str+" ")
			}
			calls[call.Get("index").Int()] += call.Get("function.arguments").Str
		}
	}
	return strings.Join(calls, "; ")
}

func newReply(t *testing.T, serverURL string, body []byte, afterAppend func(*reply) bool) *reply {
	t.Helper()
	endpoint := request.Endpoint_CHAT
	if gjson.GetBytes(body, "prompt").Exists() {
		endpoint = request.Endpoint_COMPLETIONS
	}
	parsed, err := openai.ParseRequest(endpoint, body)
	if err != nil {
		t.Fatal(err)
	}
	attempt := engine.Attempt{ID: request.NewID(0, time.Now()), Server: serverURL, Spec: parsed.BuildSpec("test")}
	return &reply{Attempt: attempt, afterAppend: afterAppend}
}

// complete runs attempts until one finishes. recoverServer, if set, returns true if the test has caused the attempt's failure.
func (reply *reply) complete(t *testing.T, pool *describedPool, recoverServer func() bool) *reply {
	t.Helper()
	for reply.result == nil {
		ctx, stop := context.WithCancel(t.Context())
		reply.Number, reply.stopAttempt = reply.Number+1, stop
		outcome := pool.Generate(ctx, reply.Attempt, reply)
		stop()
		if isExpected := recoverServer != nil && recoverServer(); outcome.Err != nil && !isExpected {
			t.Fatalf("attempt %d after %q: %v", reply.Number, reply.Output, outcome.Err)
		}
		reply.Output, reply.result = append(reply.Output, outcome.FinalOutput...), outcome.Result
		if outcome.PromptTokenCount > 0 {
			reply.PromptTokenCount = cmp.Or(reply.PromptTokenCount, outcome.PromptTokenCount)
			reply.promptTokenCounts = append(reply.promptTokenCounts, outcome.PromptTokenCount)
		}
	}
	return reply
}

// byteConn returns one byte per read, so that every event reaches the sink by itself, however fast the engine is.
type byteConn struct{ net.Conn }

func (conn byteConn) Read(buffer []byte) (int, error) { return conn.Conn.Read(buffer[:1]) }

// Write fails if the engine has closed the connection as idle. The pool tests that itself only on a socket.
func (conn byteConn) Write(data []byte) (int, error) {
	socket, err := conn.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	isClosed := false
	if err := socket.Control(func(descriptor uintptr) {
		count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		isClosed = count == 0 && err == nil
	}); err != nil || isClosed {
		return 0, cmp.Or(err, error(syscall.EPIPE))
	}
	return conn.Conn.Write(data)
}

// describedPool is a pool of one server, whose profile it gives to each attempt.
type describedPool struct {
	*engine.Pool
	profile profile.Profile
}

func (pool *describedPool) Generate(ctx context.Context, attempt engine.Attempt, sink engine.Sink) engine.Outcome {
	attempt.Profile = pool.profile
	return pool.Pool.Generate(ctx, attempt, sink)
}

func (pool *describedPool) canPreempt(spec *request.Spec) bool {
	return interruption.DecideForRequest(pool.profile, spec) == interruption.Continue
}

func startPool(t *testing.T, serverURL string, options engine.Options) *describedPool {
	t.Helper()
	// These tests compare text. On a busy machine the adaptive timeouts would report the engine as stalled.
	options.FirstTokenTimeout, options.StallTimeout = time.Minute, time.Minute
	options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return byteConn{conn}, err
	}
	pool := engine.NewPool(options)
	t.Cleanup(pool.Close)
	return &describedPool{pool, describeEngine(t, probe.Options{Model: options.Model}, serverURL)}
}

func predictLongReply(reply *reply) {
	reply.Spec.Survival = slices.Repeat([]float32{1}, predictor.ThresholdCount)
}
