//go:build external

package sdk

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

func getSDKDirectory(t *testing.T) string {
	directory := os.Getenv("SDK_DIRECTORY")
	if directory == "" {
		t.Fatal("SDK_DIRECTORY is not set; run .ci/steps/50-sdk")
	}
	return directory
}

func getPythonPath(t *testing.T) string { return filepath.Join(getSDKDirectory(t), "venv/bin/python") }

// installNodeScript copies a script next to node_modules, because ES modules ignore NODE_PATH.
func installNodeScript(t *testing.T, sourcePath string) string {
	source, err := os.ReadFile(sourcePath)
	testutil.RequireNoError(t, err)
	installedPath := filepath.Join(getSDKDirectory(t), filepath.Base(sourcePath))
	testutil.RequireNoError(t, os.WriteFile(installedPath, source, 0o600))
	return installedPath
}

// verifyConformance runs a test script, and checks the texts that it received across a crash.
func verifyConformance(t *testing.T, expectedTextCount int, arguments ...string) {
	ctx, cluster := startCluster(t)
	outputPath := filepath.Join(t.TempDir(), "texts.json")
	command := buildClientCommand(ctx, t, cluster, arguments...)
	controlURL := startCrashControl(t, cluster, expectedTextCount)
	command.Env = append(command.Env, "RESUMED_TEXTS_PATH="+outputPath, "CRASH_CONTROL_URL="+controlURL)
	command.Stdout = command.Stderr
	testutil.RequireNoError(t, command.Run())
	output, err := os.ReadFile(outputPath)
	testutil.RequireNoError(t, err)
	var texts []string
	testutil.RequireNoError(t, json.Unmarshal(output, &texts))
	testutil.ExpectEqual(t, "text count", expectedTextCount, len(texts))
	for _, text := range texts {
		testutil.RequireNoError(t, simtext.VerifyText(longReply, text))
	}
	requestCount, err := countLongRequests(cluster)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "generated request count", expectedTextCount, requestCount)
}

func TestPythonSDK(t *testing.T) { verifyConformance(t, 2, getPythonPath(t), "conformance.py") }

func TestPythonAnthropicSDKAndTransports(t *testing.T) {
	verifyConformance(t, 5, getPythonPath(t), "clients.py")
}

func TestPythonExample(t *testing.T) {
	verifyExample(t, getPythonPath(t), "../../examples/python/resume.py")
}

func getNodePath(t *testing.T) string {
	installNodeScript(t, "../../examples/node/resuming-fetch.mjs")
	return filepath.Join(getSDKDirectory(t), "node22/bin/node")
}

func TestNodeSDK(t *testing.T) {
	verifyConformance(t, 2, getNodePath(t), installNodeScript(t, "conformance.mjs"))
}

func TestNodeAnthropicAndVercelSDKs(t *testing.T) {
	verifyConformance(t, 4, getNodePath(t), installNodeScript(t, "clients.mjs"))
}

func TestNodeExample(t *testing.T) {
	verifyExample(t, getNodePath(t), installNodeScript(t, "../../examples/node/resume.mjs"))
}

func runScript(t *testing.T, arguments ...string) {
	ctx, cluster := startCluster(t)
	command := buildClientCommand(ctx, t, cluster, arguments...)
	command.Stdout = command.Stderr
	testutil.RequireNoError(t, command.Run())
}

func runApplicationScript(t *testing.T, retention config.Retention, arguments ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	cluster := startApplicationCluster(t, retention)
	command := buildClientCommand(ctx, t, cluster.Cluster, arguments...)
	command.Env, command.Stdout = append(command.Env, "ENTRY_URLS="+strings.Join(cluster.urls, ",")), command.Stderr
	testutil.RequireNoError(t, command.Run())
}

func TestPythonApplicationFeatures(t *testing.T) {
	runApplicationScript(t, config.Retention{}, getPythonPath(t), "applications.py")
}

func TestNodeConversationOutlastsResults(t *testing.T) {
	retention := config.Retention{Results: 2 * time.Second, Responses: time.Hour}
	runApplicationScript(t, retention, getNodePath(t), installNodeScript(t, "conversation.mjs"))
}

func TestPythonBatchAPI(t *testing.T) { runScript(t, getPythonPath(t), "batch.py") }

func TestNodeBatchAPI(t *testing.T) { runScript(t, getNodePath(t), installNodeScript(t, "batch.mjs")) }
