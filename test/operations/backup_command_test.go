package operations

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

const (
	batchLineCount = 4
	// unfinishedTokenCount takes longer than testTimeout on throttled servers.
	unfinishedTokenCount = 3000
)

// startBackupFixture has few shards, because each one costs a backup some syncs.
func startBackupFixture(t *testing.T, options devcluster.Options) fixture {
	options.EditConfig = func(generated *config.Config) { generated.ShardCount = 3 }
	return startFixture(t, options)
}

// generateLargeText returns text that is stored outside the log, because it does not compress to 16 KiB.
func generateLargeText(seed byte) string {
	data := make([]byte, 30<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return hex.EncodeToString(data)
}

// callAPI repeats a refused call under its key, as a client does.
func (f fixture) callAPI(method, path, body string, headers map[string]string) (answer response) {
	f.t.Helper()
	testutil.WaitUntil(f.t, method+" "+path+" is answered", func() bool {
		answer = f.sendRequest(method, f.Gateways[0].URL+"/v1/"+path, apiKey, body, headers)
		return answer.status != http.StatusServiceUnavailable && answer.status != http.StatusTooManyRequests
	})
	return answer
}

func (f fixture) readPath(path string) response {
	f.t.Helper()
	return f.requireStatus(http.StatusOK, f.callAPI(http.MethodGet, path, "", nil))
}

func (f fixture) postWithKey(path, key, body string) response {
	f.t.Helper()
	return f.requireStatus(http.StatusOK, f.callAPI(http.MethodPost, path, body, map[string]string{"Idempotency-Key": key}))
}

func formatReply(tokenCount int) []byte {
	return simtext.Reply{Nonce: 1, TokenCount: tokenCount}.AppendField(nil)
}

func (f fixture) completeWithKey(key string) response {
	f.t.Helper()
	return f.postWithKey("completions", key, fmt.Sprintf(`{"model":"sim","prompt":"Hi",%s}`, formatReply(5)))
}

// uploadFile returns the ID of a batch's input, whose last line has a reply of lastTokenCount.
func (f fixture) uploadFile(seed byte, lastTokenCount int) string {
	form := "--end\r\nContent-Disposition: form-data; name=purpose\r\n\r\nbatch\r\n" +
		"--end\r\nContent-Disposition: form-data; name=file; filename=input.jsonl\r\n\r\n"
	for index, tokenCount := range append(slices.Repeat([]int{5}, batchLineCount-1), lastTokenCount) {
		form += fmt.Sprintf(`{"custom_id":"%d","body":{"model":"sim","prompt":%q,%s}}`+"\n",
			index, generateLargeText(seed+byte(index)), formatReply(tokenCount))
	}
	return f.requireStatus(http.StatusOK, f.callAPI(http.MethodPost, "files", form+"\r\n--end--\r\n",
		map[string]string{"Content-Type": "multipart/form-data; boundary=end"})).Get("id").Str
}

func (f fixture) createBatch(fileID string) (path string) {
	return "batches/" + f.postWithKey("batches", fileID,
		fmt.Sprintf(`{"input_file_id":%q,"endpoint":"/v1/completions","completion_window":"24h"}`, fileID)).Get("id").Str
}

func (f fixture) waitUntilCompleted(path string) (state response) {
	f.t.Helper()
	testutil.WaitUntil(f.t, path+" has ended", func() bool {
		state = f.readPath(path)
		return slices.Contains([]string{"completed", "failed", "incomplete"}, state.Get("status").Str)
	})
	testutil.ExpectEqual(f.t, "status of "+state.Raw[:min(len(state.Raw), 1000)], "completed", state.Get("status").Str)
	return state
}

func (f fixture) setServerFaults(faults simserver.Faults) {
	for _, server := range f.Servers {
		testutil.RequireNoError(f.t, server.SetFaults(f.t.Context(), faults))
	}
}

func (f fixture) buildRestoreArguments(source string, gateway *devcluster.Gateway) []string {
	return []string{"restore", source, "--config", f.ConfigPath, "--node", gateway.Name, "--data-dir", gateway.DataDirectory}
}

func (f fixture) wipeGateways() {
	for _, gateway := range f.Gateways {
		gateway.Kill()
		testutil.RequireNoError(f.t, gateway.WipeData())
	}
}

func packDirectory(t *testing.T, directory string) *bytes.Buffer {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	testutil.RequireNoError(t, cmp.Or(writer.AddFS(os.DirFS(directory)), writer.Close()))
	return &archive
}

func TestRestoredClusterHasEverythingBeforeTheBackup(t *testing.T) {
	for name, options := range map[string]devcluster.Options{
		"one replica": {GatewayCount: 1}, "three replicas": {}, "two partitions": {PartitionCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			checkBackupAndRestore(startBackupFixture(t, options), max(1, options.PartitionCount))
		})
	}
}

func checkBackupAndRestore(f fixture, partitionCount int) {
	t, directory := f.t, filepath.Join(f.t.TempDir(), "new", "backup")
	f.runCommand("settings", "set", "max_wait=27s")
	replyByKey, contentByPath := map[string]string{}, map[string]string{}
	for _, key := range strings.Fields("a b c d e f g h") {
		replyByKey[key] = f.completeWithKey(key).Raw
	}
	firstTurn := f.postWithKey("responses", "first turn", fmt.Sprintf(`{"model":"sim","input":%q,"metadata":{"a":"b"},%s}`,
		generateLargeText(0), formatReply(5))).Get("id").Str
	fileID := f.uploadFile(10, 5)
	outputID := f.waitUntilCompleted(f.createBatch(fileID)).Get("output_file_id").Str
	for _, path := range []string{"files/" + fileID + "/content", "files/" + outputID + "/content", "responses/" + firstTurn} {
		contentByPath[path] = f.readPath(path).Raw
	}
	f.setServerFaults(throttled)
	openBatch := f.createBatch(f.uploadFile(20, unfinishedTokenCount))
	unfinished := "responses/" + f.postWithKey("responses", "unfinished", fmt.Sprintf(
		`{"model":"sim","background":true,"input":%q,%s}`, generateLargeText(1), formatReply(unfinishedTokenCount))).Get("id").Str
	clusterID := f.getStatus(f.Gateways[0]).ClusterID

	f.runCommand("backup", directory+"/")
	later := f.completeWithKey("later").Get("id").Str
	f.wipeGateways()
	f.setServerFaults(simserver.Faults{})
	// These are not the replicas that supplied the backup. The last one takes it as an archive.
	targets := f.Gateways[len(f.Gateways)-partitionCount:]
	for _, gateway := range targets[:partitionCount-1] {
		f.runCommand(f.buildRestoreArguments(directory, gateway)...)
	}
	_, err := f.tryCommandWithInput(packDirectory(t, filepath.Dir(directory)), f.buildRestoreArguments("-", targets[partitionCount-1])...)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, f.StartGateways(t.Context()))
	f.waitUntilHealthy()
	if partitionCount == 1 { // With partitions, the status shows the ID of the founding.
		testutil.ExpectEqual(t, "the cluster has a new ID", true, f.getStatus(f.Gateways[0]).ClusterID != clusterID)
	}
	if len(f.Gateways) > 1 { // The others have fetched everything.
		for _, gateway := range targets {
			gateway.Kill()
		}
	}

	expectText(t, "27s", f.runCommand("settings", "show"))
	for key, expected := range replyByKey {
		testutil.ExpectEqual(t, "reply for key "+key, expected, f.completeWithKey(key).Raw)
	}
	for path, expected := range contentByPath {
		testutil.ExpectEqual(t, path+" is unchanged", true, f.readPath(path).Raw == expected)
	}
	f.requireStatus(http.StatusNotFound, f.callAPI(http.MethodGet, "requests/"+later, "", nil))
	secondTurn := f.postWithKey("responses", "second turn",
		fmt.Sprintf(`{"model":"sim","input":"More","previous_response_id":%q,%s}`, firstTurn, formatReply(5)))
	testutil.ExpectEqual(t, "the second turn has the first one's prompt", true, secondTurn.Get("usage.input_tokens").Int() > 10_000)
	testutil.ExpectEqual(t, "tokens of the unfinished request", unfinishedTokenCount,
		f.waitUntilCompleted(unfinished).Get("usage.output_tokens").Int())
	var customIDs []string
	for record := range strings.Lines(f.readPath("files/" + f.waitUntilCompleted(openBatch).Get("output_file_id").Str + "/content").Raw) {
		customIDs = append(customIDs, gjson.Get(record, "custom_id").Str)
	}
	slices.Sort(customIDs)
	testutil.ExpectEqual(t, "results of the open batch", "0 1 2 3", strings.Join(customIDs, " "))
}

func TestBackupIsCompleteOrAbsentAndRestoresOnePartition(t *testing.T) {
	f := startBackupFixture(t, devcluster.Options{PartitionCount: 2, GatewayCount: 4})
	parent, lost := t.TempDir(), []*devcluster.Gateway{f.Gateways[1], f.Gateways[3]}
	replyByKey := map[string]string{}
	for _, key := range strings.Fields("a b c d e f g h i j k l") {
		replyByKey[key] = f.completeWithKey(key).Raw
	}
	f.expectCommandError("exists", "backup", parent)
	f.runCommand("backup", filepath.Join(parent, "first"))
	for _, gateway := range lost {
		gateway.Kill()
		testutil.RequireNoError(t, gateway.WipeData())
	}
	f.expectCommandError("no replica could supply partition-b", "backup", filepath.Join(parent, "second"))
	entries, err := os.ReadDir(parent)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "directories after a failed backup", 1, len(entries))

	f.runCommand(f.buildRestoreArguments(filepath.Join(parent, "first"), lost[1])...)
	for _, gateway := range lost {
		testutil.RequireNoError(t, gateway.Start())
	}
	f.waitUntilHealthy()
	for key, expected := range replyByKey {
		testutil.ExpectEqual(t, "reply for key "+key, expected, f.completeWithKey(key).Raw)
		f.completeWithKey("new " + key)
	}
}

func TestRestoreRefusesWhatWouldLoseData(t *testing.T) {
	f := startBackupFixture(t, devcluster.Options{GatewayCount: 1})
	gateway, directory := f.Gateways[0], filepath.Join(t.TempDir(), "backup")
	saved, fileID := f.completeWithKey("saved").Raw, f.uploadFile(0, 5)
	f.runCommand("backup", directory)
	restoreArguments := f.buildRestoreArguments(directory, gateway)
	f.expectCommandError("has the data of a cluster", restoreArguments...)

	gateway.Kill()
	usedDirectory := filepath.Join(t.TempDir(), "cluster")
	testutil.RequireNoError(t, os.Rename(gateway.DataDirectory, usedDirectory))
	f.expectCommandError("--force-members", f.buildRestoreArguments(usedDirectory, gateway)...)
	f.expectCommandError(`expected the directory "cluster"`, f.buildRestoreArguments(t.TempDir(), gateway)...)
	archive := packDirectory(t, directory)
	archive.Truncate(100 + bytes.Index(archive.Bytes(), []byte("cluster/replica/state/MANIFEST")))
	_, err := f.tryCommandWithInput(archive, f.buildRestoreArguments("-", gateway)...)
	testutil.ExpectErrorContains(t, err, "unexpected EOF")
	incompleteDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(incompleteDirectory, os.DirFS(directory)))
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(incompleteDirectory, "cluster", "replica", "state", "packs")))
	f.expectCommandError("damaged or incomplete", f.buildRestoreArguments(incompleteDirectory, gateway)...)

	t.Log("Damage needs the operator's consent, and then costs only the damaged file.")
	bodyPaths, _ := filepath.Glob(filepath.Join(directory, "cluster", "replica", "bodies", "*"))
	testutil.RequireNoError(t, os.Truncate(bodyPaths[0], 1000))
	f.expectCommandError("1 requests, files or batches of the backup are damaged", restoreArguments...)
	f.runCommand(append(restoreArguments, "--allow-damage")...)

	t.Log("A start does not replace data that has appeared since the restore.")
	replicaPath := filepath.Join(gateway.DataDirectory, "replica")
	testutil.RequireNoError(t, os.Rename(filepath.Join(usedDirectory, "replica"), replicaPath))
	f.expectCommandError("has the data of a cluster", append([]string{"serve"}, restoreArguments[2:]...)...)
	testutil.RequireNoError(t, os.RemoveAll(replicaPath))
	testutil.RequireNoError(t, f.StartGateways(t.Context()))
	testutil.ExpectEqual(t, "stored reply", saved, f.completeWithKey("saved").Raw)
	content := f.sendRequest(http.MethodGet, gateway.URL+"/v1/files/"+fileID+"/content", apiKey, "", nil)
	testutil.ExpectEqual(t, "the damaged file is served", false, content.status == http.StatusOK)
}
