package cluster

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

func TestSimulatedServerWithBuiltinSidecarServesReplicas(t *testing.T) {
	t.Parallel()
	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(t, err)
	logPath := filepath.Join(t.TempDir(), "attempts.jsonl")
	command := exec.CommandContext(t.Context(), binary, "sim-server", "--sidecars", "--port", "0", "--log", logPath,
		"--time-scale", "10", "--tokens-per-write", "3", "--late-tokens-per-write", "6")
	command.Env, command.Stderr = []string{}, os.Stderr
	output, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	lines := bufio.NewScanner(output)
	testutil.ExpectEqual(t, "a URL is printed", true, lines.Scan())

	cluster := devclustertest.StartCluster(t, devcluster.Options{ServerURLs: []string{lines.Text()}})
	openStream(t, cluster.Gateways[0], chatRequest{idempotencyKey: "key", tokenCount: 300}).requireIntactReply()

	logFile, err := os.Open(logPath)
	testutil.RequireNoError(t, err)
	defer logFile.Close()
	var serverURL string
	testutil.RequireNoError(t, simserver.ReadAttemptLog(logFile, func(record simserver.AttemptRecord) {
		serverURL = "sidecar://" + record.Server
	}))
	testutil.ExpectEqual(t, "server in the attempt log", lines.Text(), serverURL)
}
