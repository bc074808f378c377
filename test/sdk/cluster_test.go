// Package sdk tests the official OpenAI and Anthropic SDKs, Vercel's AI SDK and the examples against a cluster of real processes.
package sdk

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

const (
	apiKey      = "conformance-test-key"
	testTimeout = 3 * time.Minute
)

func startCluster(t *testing.T) (context.Context, *devcluster.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		ServerCount: 2, TimeScale: 4, APIKeys: "tester:" + apiKey, ServerArguments: []string{"--max-input-tokens", "5000"},
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, cluster.Close()) })
	return ctx, cluster
}

// throttled makes longReply take a minute, so that replies stay in progress however slow their client is.
var throttled = simserver.Faults{SlowdownFactor: 20}

func setServerFaults(ctx context.Context, t *testing.T, cluster *devcluster.Cluster, faults simserver.Faults) {
	for _, server := range cluster.Servers {
		if err := server.SetFaults(ctx, faults); err != nil {
			t.Error(err)
		}
	}
}

func buildClientCommand(ctx context.Context, t *testing.T, cluster *devcluster.Cluster, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(),
		"LENGTHWISE_URLS="+strings.Join(cluster.GetURLs(), "/v1,")+"/v1",
		"LENGTHWISE_API_KEY="+apiKey, "PYTHONPATH=../../examples/python",
		"FIRST_GATEWAY_PID="+strconv.Itoa(cluster.Gateways[0].GetPID()))
	command.Stderr = t.Output()
	return command
}

// verifyExample kills an example's replica after its first words, and checks its output against the servers' logs.
func verifyExample(t *testing.T, arguments ...string) {
	ctx, cluster := startCluster(t)
	command := buildClientCommand(ctx, t, cluster, append(arguments, "Write 250 words about tides.")...)
	pipe, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	reader := bufio.NewReader(pipe)
	_, err = reader.Peek(40)
	testutil.RequireNoError(t, err)
	cluster.Gateways[0].Kill()
	output, err := io.ReadAll(reader)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Wait())

	attempts, err := cluster.ReadAttempts()
	testutil.RequireNoError(t, err)
	repliesByID := map[request.ID]simtext.Reply{}
	for _, attempt := range attempts {
		if id, _ := request.ParseID(attempt.RequestID); id != (request.ID{}) { // Continuation probes have no ID.
			repliesByID[id] = simtext.Reply{Nonce: attempt.Nonce, TokenCount: attempt.ReplyTokenCount}
		}
	}
	testutil.ExpectEqual(t, "generated request count", 1, len(repliesByID))
	for _, reply := range repliesByID {
		testutil.RequireNoError(t, simtext.VerifyText(reply, strings.TrimSuffix(string(output), "\n")))
	}
}
