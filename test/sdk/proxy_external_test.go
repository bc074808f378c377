//go:build external

package sdk

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"lengthwise/internal/testing/testutil"
)

// verifyScriptThroughProxy runs a script that prints its callCount texts as a JSON array.
func verifyScriptThroughProxy(t *testing.T, callCount int, program, scriptPath string) {
	verifyClientsThroughProxy(t, callCount, func(cluster *proxiedCluster) func() []string {
		var output bytes.Buffer
		command := exec.CommandContext(cluster.ctx, program, scriptPath)
		command.Env = append(os.Environ(), "PROXY_URL="+cluster.url, "LENGTHWISE_API_KEY="+apiKey)
		command.Stdout, command.Stderr = &output, cluster.t.Output()
		testutil.RequireNoError(cluster.t, command.Start())
		return func() (texts []string) {
			testutil.RequireNoError(cluster.t, command.Wait())
			testutil.RequireNoError(cluster.t, json.Unmarshal(output.Bytes(), &texts))
			return texts
		}
	})
}

func TestPythonSDKsThroughProxy(t *testing.T) {
	verifyScriptThroughProxy(t, 9, getPythonPath(t), "proxied.py")
}

func TestNodeSDKsThroughProxy(t *testing.T) {
	verifyScriptThroughProxy(t, 9, getNodePath(t), installNodeScript(t, "proxied.mjs"))
}
