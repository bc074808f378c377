package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

const (
	filesPath   = "/v1/files"
	batchesPath = "/v1/batches"
)

// batchClient calls the Batch API through random entries, and repeats a call that got no definite answer.
type batchClient struct {
	*cluster
	entries []*replica
	key     string
	random  *rand.Rand
}

func (c *cluster) newBatchClient(entries ...*replica) batchClient {
	return batchClient{cluster: c, entries: entries, key: apiKey, random: rand.New(rand.NewPCG(c.Seed, 1))}
}

func (client batchClient) send(method, path, body string, header http.Header) (reply httpReply) {
	client.t.Helper()
	client.requireNoError(waitUntilSuccess(func() error {
		ctx, cancel := context.WithTimeout(client.ctx, 3*callTimeout)
		defer cancel()
		url := "http://" + drawElement(client.random, client.entries...).Listen + path
		request, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+client.key)
		for name, values := range header {
			request.Header[name] = values
		}
		response, err := client.client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reply.statusCode = response.StatusCode
		if reply.body, err = io.ReadAll(response.Body); err == nil && reply.statusCode == http.StatusServiceUnavailable {
			err = fmt.Errorf("%s %s: %s", method, path, reply.body)
		}
		return err
	}))
	return reply
}

func (client batchClient) requireJSON(reply httpReply) gjson.Result {
	client.t.Helper()
	if reply.statusCode != http.StatusOK {
		client.t.Fatalf("status=%d, expected 200: %s", reply.statusCode, reply.body)
	}
	return gjson.ParseBytes(reply.body)
}

func (client batchClient) fetchJSON(method, path string) gjson.Result {
	client.t.Helper()
	return client.requireJSON(client.send(method, path, "", nil))
}

// sendUpload sends the fields, which are pairs of a name and a value, after the file.
func (client batchClient) sendUpload(content string, fields ...string) httpReply {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	file, _ := form.CreateFormFile("file", "input.jsonl")
	_, _ = io.WriteString(file, content)
	for pair := range slices.Chunk(fields, 2) {
		_ = form.WriteField(pair[0], pair[1])
	}
	_ = form.Close()
	return client.send(http.MethodPost, filesPath, body.String(), http.Header{"Content-Type": {form.FormDataContentType()}})
}

func (client batchClient) uploadFile(content string) (id string) {
	return client.requireJSON(client.sendUpload(content, "purpose", "batch")).Get("id").Str
}

func (client batchClient) sendCreation(fileID, window, key string) httpReply {
	body := fmt.Sprintf(`{"input_file_id":%q,"endpoint":%q,"completion_window":%q}`, fileID, chatPath, window)
	return client.send(http.MethodPost, batchesPath, body, http.Header{"Idempotency-Key": {key}})
}

// startBatch returns the path of the batch.
func (client batchClient) startBatch(content, window string) string {
	fileID := client.uploadFile(content)
	return batchesPath + "/" + client.requireJSON(client.sendCreation(fileID, window, fileID)).Get("id").Str
}

// waitForBatch returns the first state that satisfies isReached, or the batch's last.
func (client batchClient) waitForBatch(path string, isReached func(gjson.Result) bool) gjson.Result {
	client.t.Helper()
	for startTime, finishedCount := time.Now(), int64(0); ; time.Sleep(time.Second) {
		state := client.fetchJSON(http.MethodGet, path)
		count := state.Get("request_counts.completed").Int() + state.Get("request_counts.failed").Int()
		if count < finishedCount || time.Since(startTime) > 15*time.Minute {
			client.t.Fatalf("state after %s and %d results: %s", time.Since(startTime), finishedCount, state.Raw)
		}
		isOpen := slices.Contains([]string{"validating", "in_progress", "cancelling"}, state.Get("status").Str)
		if finishedCount = count; !isOpen || isReached != nil && isReached(state) {
			return state
		}
	}
}

func (client batchClient) waitForCompletedLines(path string, lineCount int64) {
	client.waitForBatch(path, func(state gjson.Result) bool { return state.Get("request_counts.completed").Int() >= lineCount })
}

func (client batchClient) downloadFile(id string) string {
	reply := client.send(http.MethodGet, filesPath+"/"+id+"/content", "", nil)
	testutil.ExpectEqual(client.t, "status of the download", http.StatusOK, reply.statusCode)
	return string(reply.body)
}

// lineSet is the lines with the custom IDs 1 to count, whose replies verify themselves.
type lineSet struct {
	count, tokenCount int
	// padding precedes each prompt.
	padding string
}

func (lines lineSet) getReply(number int) simtext.Reply {
	return simtext.Reply{Nonce: 1_000_000 + uint64(number), TokenCount: lines.tokenCount}
}

func (lines lineSet) buildFile() string {
	var file strings.Builder
	for number := 1; number <= lines.count; number++ {
		fmt.Fprintf(&file, `{"custom_id":"%d","method":"POST","url":%q,"body":{"model":"sim",`+
			`"messages":[{"role":"user","content":"%s%d"}],%s}}`+"\n",
			number, chatPath, lines.padding, number, lines.getReply(number).AppendField(nil))
	}
	return file.String()
}

// verifyResults waits for the end of a batch, and checks that each line has one result: its reply, or errorCode.
func (client batchClient) verifyResults(path string, lines lineSet, expectedStatus, errorCode string) gjson.Result {
	client.t.Helper()
	state := client.waitForBatch(path, nil)
	testutil.ExpectEqual(client.t, "status", expectedStatus, state.Get("status").Str)
	resultCounts := map[int]int{}
	for fileField, countField := range map[string]string{"output_file_id": "completed", "error_file_id": "failed"} {
		content := ""
		if id := state.Get(fileField).Str; id != "" {
			content = client.downloadFile(id)
		}
		testutil.ExpectEqual(client.t, countField, int(state.Get("request_counts."+countField).Int()), strings.Count(content, "\n"))
		for record := range strings.Lines(content) {
			number, _ := strconv.Atoi(gjson.Get(record, "custom_id").Str)
			if resultCounts[number]++; countField == "completed" {
				text := gjson.Get(record, "response.body.choices.0.message.content").Str
				client.checkNoError(simtext.VerifyText(lines.getReply(number), text))
			} else if errorCode == "" || gjson.Get(record, "error.code").Str != errorCode {
				client.t.Errorf("error record: expected code %q, actual %s", errorCode, record)
			}
		}
	}
	testutil.ExpectEqual(client.t, "lines with results", lines.count, len(resultCounts))
	for number := 1; number <= lines.count; number++ {
		testutil.ExpectEqual(client.t, fmt.Sprint("results of line ", number), 1, resultCounts[number])
	}
	completedCount := state.Get("request_counts.completed").Int()
	testutil.ExpectEqual(client.t, "output tokens", completedCount*int64(lines.tokenCount), state.Get("usage.output_tokens").Int())
	return state
}

// countLineRequests returns the number of requests for lines that have reached a server.
func (c *cluster) countLineRequests() int {
	isSeen := map[string]bool{}
	for _, record := range c.readAttempts() {
		if record.Nonce > 1_000_000 && record.Nonce < 2_000_000 {
			isSeen[record.RequestID] = true
		}
	}
	return len(isSeen)
}
