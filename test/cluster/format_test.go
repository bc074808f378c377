package cluster

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

var updateFormatFixture = flag.Bool("update-format-fixture", false, "rewrite the fixtures of the current format")

const (
	// currentFormatFixture is never rewritten once its format is released. A new format gets a new file.
	currentFormatFixture = "testdata/format-5.tar.zst"
	maxFixtureBytes      = 200_000
	manifestName         = "requests.json"
	storedMaxWait        = "47s"
)

type storedState string

const (
	storedCompleted storedState = "completed"
	storedCancelled storedState = "cancelled"
	storedDeleted   storedState = "deleted"
	storedLive      storedState = "live"
)

// storedRequest is what a client knew about a request when the fixture was written.
type storedRequest struct {
	State                            storedState
	ID, IdempotencyKey, Prompt, Text string
	TokenCount, LastEventID          int
	// Status is the body of GET /v1/requests/{id}.
	Status json.RawMessage
}

// startFormatCluster runs the replicas from binary, or from this build if that is empty.
func startFormatCluster(t *testing.T, binary string) fixture {
	return startFixture(t, devcluster.Options{GatewayBinary: binary, EditConfig: func(c *config.Config) {
		c.ShardCount, c.ShutdownGrace = 4, 5*time.Second // A longer drain would finish the live requests.
	}})
}

// visitFixtures calls verify for each archive that matches pattern. With -update-format-fixture it first calls write.
func visitFixtures(t *testing.T, pattern string, write func(*testing.T), verify func(*testing.T, string)) {
	t.Parallel()
	// The outer subtest returns only after the parallel one has ended.
	if *updateFormatFixture && !t.Run("update", func(t *testing.T) { t.Run("write", write) }) {
		return
	}
	archivePaths, err := filepath.Glob(pattern)
	if len(archivePaths) == 0 {
		t.Fatalf("expected a file that matches %s, actual none and error %v", pattern, err)
	}
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) { verify(t, archivePath) })
	}
}

// loadFixture stops the replicas, gives them the data directories of an archive, and decodes its manifest.
func (f fixture) loadFixture(archivePath string, manifest any) {
	for _, gateway := range f.Gateways {
		testutil.RequireNoError(f.t, gateway.WipeData())
	}
	extractArchive(f.t, archivePath, f.Directory)
	// Under the boot ID that wrote the archive, the saved clocks would count its age towards retention.
	for _, gateway := range f.Gateways {
		testutil.RequireNoError(f.t, os.RemoveAll(filepath.Join(gateway.DataDirectory, "replica", "clocks")))
	}
	encoded, err := os.ReadFile(filepath.Join(f.Directory, manifestName))
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, json.Unmarshal(encoded, manifest))
}

// writeFixture kills the replicas, and archives their data directories with manifest.
func (f fixture) writeFixture(archivePath string, manifest any) {
	t, paths := f.t, []string{manifestName}
	for _, gateway := range f.Gateways {
		gateway.Kill()
		paths = append(paths, gateway.Name)
	}
	encoded, err := json.Marshal(manifest)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.Directory, manifestName), encoded, 0o600))
	archive := createArchive(t, f.Directory, paths)
	if t.Failed() || len(archive) > maxFixtureBytes && filepath.IsLocal(archivePath) {
		t.Fatalf("fixture not written: it has %d bytes, expected at most %d and no earlier failure",
			len(archive), maxFixtureBytes)
	}
	testutil.RequireNoError(t, os.WriteFile(archivePath, archive, 0o644))
}

// expectDataKept fails for a replica that discarded or repaired its data. Its peers' copy would give correct answers.
func (f fixture) expectDataKept(gateway *devcluster.Gateway) {
	_, err := os.Stat(filepath.Join(gateway.DataDirectory, "corrupt"))
	testutil.ExpectEqual(f.t, gateway.Name+" kept its data", true, os.IsNotExist(err))
	metrics, err := io.ReadAll(sendRequest(f.t, http.MethodGet, gateway.AdminURL+"/metrics", "", nil).body)
	testutil.RequireNoError(f.t, err)
	testutil.ExpectEqual(f.t, gateway.Name+" found no damage", true,
		strings.Contains(string(metrics), "\nlengthwise_damaged_requests_total 0\n"))
}

func TestDataDirectoriesOfEveryFormatAreReadable(t *testing.T) {
	write := func(t *testing.T) { startFormatCluster(t, "").writeFormatFixture(currentFormatFixture, "", nil) }
	visitFixtures(t, "testdata/format-*.tar.zst", write, verifyFormatFixture)
}

func verifyFormatFixture(t *testing.T, archivePath string) {
	var requests []storedRequest
	f := startFormatCluster(t, "")
	f.loadFixture(archivePath, &requests)
	f.restartGateways()
	f.verifyStoredRequests(requests)
}

func (f fixture) verifyStoredRequests(requests []storedRequest) {
	t := f.t
	for _, gateway := range f.Gateways {
		for _, stored := range requests {
			f.verifyStoredRequest(gateway, stored)
		}
		f.expectDataKept(gateway)
	}
	if settings := f.runSettingsCommand("show"); !strings.Contains(settings, storedMaxWait) {
		t.Errorf("expected max_wait=%s, actual settings:\n%s", storedMaxWait, settings)
	}
	openStream(t, f.Gateways[0], chatRequest{tokenCount: 20, idempotencyKey: "after-upgrade"}).requireIntactReply()
}

func (f fixture) verifyStoredRequest(gateway *devcluster.Gateway, stored storedRequest) {
	request := chatRequest{tokenCount: stored.TokenCount, prompt: stored.Prompt, idempotencyKey: stored.IdempotencyKey}
	label := string(stored.State) + " request " + stored.ID + " on " + gateway.Name + ": "
	retried := &stream{t: f.t, request: request, id: stored.ID}
	if stored.State == storedDeleted {
		testutil.ExpectEqual(f.t, label+"error code", "result_expired", retried.fetchStatus(gateway).Get("error.code").Str)
		response := retryUnavailable(f.t, func() httpResponse { return postChat(f.t, gateway, request, "") })
		testutil.ExpectEqual(f.t, label+"status of a retry", http.StatusGone, response.status)
		return
	}
	retried.resumeByKey(gateway)
	if stored.State == storedCancelled {
		retried.requireExplicitError()
	} else {
		retried.requireIntactReply()
	}
	if stored.State == storedLive {
		resumed := &stream{t: f.t, id: stored.ID, lastEventID: stored.LastEventID, roleCount: 1}
		resumed.resumeByID(gateway)
		resumed.requireFinish("stop")
		testutil.ExpectEqual(f.t, label+"resumed text", retried.text, stored.Text+resumed.text)
		return
	}
	testutil.ExpectEqual(f.t, label+"text", stored.Text, retried.text)
	testutil.ExpectEqual(f.t, label+"last event ID", stored.LastEventID, retried.lastEventID)
	testutil.ExpectEqual(f.t, label+"new attempts", 0, len(f.listAttempts(retried)))
	status := retried.fetchStatus(gateway)
	for name, expected := range gjson.ParseBytes(stored.Status).Map() {
		testutil.ExpectEqual(f.t, label+name, expected.Raw, status.Get(name).Raw)
	}
}

// writeFormatFixture stores requests before a checkpoint, and again before a crash, which
// leaves those only in the log. The graceful restart between them saves the predictor.
// The manifest lists them after requests, which are stored already.
func (f fixture) writeFormatFixture(archivePath, keyPrefix string, requests []storedRequest) {
	t, storedCount := f.t, len(requests)
	f.runSettingsCommand("set", "max_wait="+storedMaxWait)
	f.setServerFaults(throttled)
	requests = append(requests, f.storeRequests(keyPrefix+"checkpoint-")...)
	for _, gateway := range f.Gateways {
		testutil.RequireNoError(t, gateway.Terminate(testTimeout))
	}
	f.restartGateways()
	f.waitForCheckpoints()
	requests = append(requests, f.storeRequests(keyPrefix+"log-")...)
	for _, stored := range requests[storedCount:] {
		status := (&stream{t: t, id: stored.ID}).fetchStatus(f.Gateways[0]).Get("status").Str
		if stored.State == storedLive && (status == "completed" || status == "failed") {
			t.Fatalf("request %s: expected to be live at the crash, actual status %s", stored.ID, status)
		}
	}
	f.writeFixture(archivePath, requests)
}

// waitForCheckpoints waits until every replica's state database has flushed a new table.
func (f fixture) waitForCheckpoints() {
	listTables := func(gateway *devcluster.Gateway) []string {
		paths, err := filepath.Glob(filepath.Join(gateway.DataDirectory, "replica", "state", "*.sst"))
		testutil.RequireNoError(f.t, err)
		return paths
	}
	var previousTables [][]string
	for _, gateway := range f.Gateways {
		previousTables = append(previousTables, listTables(gateway))
	}
	for index, gateway := range f.Gateways {
		testutil.WaitUntil(f.t, gateway.Name+" has a new checkpoint", func() bool { return !slices.Equal(previousTables[index], listTables(gateway)) })
	}
}

func (f fixture) storeRequests(keyPrefix string) []storedRequest {
	// Formats 1 and 2 compressed the log entry of this 12 KiB prompt.
	largePrompt := strings.Repeat("Hello ", 2048)
	// This one is in the body store, and a new leader needs it to continue. Its next turn is a delta from format 5 on.
	var chunkedPrompt string
	for index := range 300 {
		chunkedPrompt += fmt.Sprint(index, strings.Repeat(" "+keyPrefix+"is part of a long prompt.", 10))
	}
	return []storedRequest{
		f.storeRequest(storedCompleted, chatRequest{tokenCount: 10}),
		f.storeRequest(storedCompleted, chatRequest{tokenCount: 20, idempotencyKey: keyPrefix + "completed"}),
		f.storeRequest(storedCompleted, chatRequest{tokenCount: 20, prompt: largePrompt, idempotencyKey: keyPrefix + "compressed"}),
		f.storeRequest(storedDeleted, chatRequest{tokenCount: 5, idempotencyKey: keyPrefix + "deleted"}),
		f.storeRequest(storedCancelled, chatRequest{tokenCount: longTokenCount, idempotencyKey: keyPrefix + "cancelled"}),
		f.storeRequest(storedLive, chatRequest{tokenCount: 2 * longTokenCount, idempotencyKey: keyPrefix + "live"}),
		f.storeRequest(storedLive, chatRequest{tokenCount: 2 * longTokenCount, prompt: chunkedPrompt, idempotencyKey: keyPrefix + "chunked"}),
		f.storeRequest(storedLive, chatRequest{tokenCount: 2 * longTokenCount, prompt: chunkedPrompt + " Go on.", idempotencyKey: keyPrefix + "delta"}),
	}
}

// storeRequest submits request and brings it to the given state.
func (f fixture) storeRequest(state storedState, request chatRequest) storedRequest {
	gateway := f.Gateways[0]
	s := openStream(f.t, gateway, request)
	defer s.body.Close()
	s.readTokens(3)
	url := gateway.URL + "/v1/requests/" + s.id
	switch state {
	case storedCompleted:
		s.requireIntactReply()
	case storedDeleted:
		s.requireIntactReply()
		testutil.ExpectEqual(f.t, "delete status", http.StatusOK, sendRequest(f.t, http.MethodDelete, url, "", nil).status)
	case storedCancelled:
		testutil.ExpectEqual(f.t, "cancel status", http.StatusOK, sendRequest(f.t, http.MethodPost, url+"/cancel", "", nil).status)
		s.requireExplicitError()
	}
	return storedRequest{
		State: state, ID: s.id, IdempotencyKey: request.idempotencyKey, Prompt: request.prompt, TokenCount: request.tokenCount,
		Text: s.text, LastEventID: s.lastEventID, Status: json.RawMessage(s.fetchStatus(gateway).Raw),
	}
}

func (f fixture) runSettingsCommand(arguments ...string) string {
	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(f.t, err)
	arguments = slices.Concat([]string{"settings"}, arguments, []string{"--admin", f.Gateways[0].AdminURL})
	output, err := exec.CommandContext(f.t.Context(), binary, arguments...).CombinedOutput()
	if err != nil {
		f.t.Fatalf("lengthwise %v: %v\n%s", arguments, err, output)
	}
	return string(output)
}
