package cluster

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

const (
	// currentBatchFixture is never rewritten once its format is released.
	currentBatchFixture = "testdata/batch-5.tar.zst"
	fixtureLineCount    = 6
)

// storedBatches is what a client knew when the fixture was written.
type storedBatches struct{ EndedID, EndedState, Output, OpenID string }

func (f fixture) callBatchAPI(method, path, body string, headers map[string]string) string {
	response := retryUnavailable(f.t, func() httpResponse {
		return sendRequest(f.t, method, f.Gateways[0].URL+"/v1/"+path, body, headers)
	})
	content, err := io.ReadAll(response.body)
	testutil.RequireNoError(f.t, err)
	if response.status != http.StatusOK {
		f.t.Fatalf("%s %s: status=%d, expected 200: %s", method, path, response.status, content)
	}
	return string(content)
}

// startBatch returns a batch whose last line has the given reply.
func (f fixture) startBatch(lastTokenCount int) (id string) {
	form := "--end\r\nContent-Disposition: form-data; name=purpose\r\n\r\nbatch\r\n" +
		"--end\r\nContent-Disposition: form-data; name=file; filename=input.jsonl\r\n\r\n"
	for index, tokenCount := range append(slices.Repeat([]int{5}, fixtureLineCount-1), lastTokenCount) {
		reply := simtext.Reply{Nonce: uint64(index + 1), TokenCount: tokenCount}
		form += fmt.Sprintf(`{"custom_id":"%d","body":{"model":"sim","prompt":"Hi",%s}}`+"\n", index, reply.AppendField(nil))
	}
	file := f.callBatchAPI(http.MethodPost, "files", form+"\r\n--end--\r\n", map[string]string{"Content-Type": "multipart/form-data; boundary=end"})
	creation := fmt.Sprintf(`{"input_file_id":%s,"endpoint":"/v1/completions","completion_window":"24h"}`, gjson.Get(file, "id").Raw)
	return gjson.Get(f.callBatchAPI(http.MethodPost, "batches", creation, nil), "id").Str
}

func (f fixture) waitForLines(batchID string, completedCount int64) (state string) {
	testutil.WaitUntil(f.t, "lines complete", func() bool {
		state = f.callBatchAPI(http.MethodGet, "batches/"+batchID, "", nil)
		return gjson.Get(state, "request_counts.completed").Int() == completedCount
	})
	return state
}

func (f fixture) downloadOutput(state string) string {
	return f.callBatchAPI(http.MethodGet, "files/"+gjson.Get(state, "output_file_id").Str+"/content", "", nil)
}

func writeBatchFixture(t *testing.T) {
	f := startFormatCluster(t, "")
	stored := storedBatches{EndedID: f.startBatch(5)}
	stored.EndedState = f.waitForLines(stored.EndedID, fixtureLineCount)
	stored.Output = f.downloadOutput(stored.EndedState)
	f.waitForCheckpoints()
	f.setServerFaults(throttled)
	stored.OpenID = f.startBatch(2 * longTokenCount)
	f.waitForLines(stored.OpenID, fixtureLineCount-1)
	f.writeFixture(currentBatchFixture, stored)
}

func TestBatchesOfEveryFormatContinue(t *testing.T) {
	visitFixtures(t, "testdata/batch-*.tar.zst", writeBatchFixture, func(t *testing.T, archivePath string) {
		var stored storedBatches
		f := startFormatCluster(t, "")
		f.loadFixture(archivePath, &stored)
		f.restartGateways()
		state := f.waitForLines(stored.EndedID, fixtureLineCount)
		for name, expected := range gjson.Parse(stored.EndedState).Map() {
			testutil.ExpectEqual(t, name, expected.Raw, gjson.Get(state, name).Raw)
		}
		testutil.ExpectEqual(t, "stored output", stored.Output, f.downloadOutput(state))
		var customIDs []string
		for record := range strings.Lines(f.downloadOutput(f.waitForLines(stored.OpenID, fixtureLineCount))) {
			customIDs = append(customIDs, gjson.Get(record, "custom_id").Str)
		}
		slices.Sort(customIDs)
		testutil.ExpectEqual(t, "results of the open batch", "0 1 2 3 4 5", strings.Join(customIDs, " "))
	})
}
