package simserver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/tools/simtext"
)

// testPrompt has 10 tokens.
const testPrompt = "0123456789012345678901234567890123456789"

var testReply = simtext.Reply{Nonce: 1 << 63, TokenCount: 60}

// fixture is a server on an in-memory network, inside a synctest bubble.
type fixture struct {
	*Server
	t      *testing.T
	client *http.Client
	log    bytes.Buffer
}

// result is a response that has been read to its end or to its first error.
type result struct {
	status   int
	body     string
	duration time.Duration
	err      error
}

func startFixture(t *testing.T, options Options) *fixture {
	network := memnet.New(memnet.Options{})
	f := &fixture{t: t, client: &http.Client{Transport: &http.Transport{DialContext: network.NewDialer("client")}}}
	options.Log = NewAttemptLog(&f.log)
	listener, err := network.Listen("server:80")
	if err == nil {
		f.Server, err = New(options)
	}
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		if err := f.Serve(listener); err != nil {
			t.Error(err)
		}
	}()
	t.Cleanup(func() { f.Close() })
	return f
}

// buildChatBody returns a streaming request for testReply. extraFields starts with a comma.
func buildChatBody(prefix, extraFields string) string {
	messages := fmt.Sprintf(`{"role":"user","content":%q}`, testPrompt)
	if prefix != "" {
		messages += fmt.Sprintf(`,{"role":"assistant","content":%q}`, prefix)
		extraFields += `,"continue_final_message":true,"add_generation_prompt":false`
	}
	return fmt.Sprintf(`{"model":"sim","messages":[%s]%s,"stream":true,%s}`, messages, extraFields, testReply.AppendField(nil))
}

func (f *fixture) postChat(body string) result {
	return f.sendRequest(f.t.Context(), http.MethodPost, chatPath, body)
}

func (f *fixture) sendRequest(ctx context.Context, method, path, body string) result {
	startTime := time.Now()
	request, _ := http.NewRequestWithContext(ctx, method, "http://server"+path, strings.NewReader(body))
	request.Header = http.Header{"X-Request-Id": {"req_1"}, "X-Lengthwise-Attempt": {"2"}, "Authorization": {"Bearer key"}}
	response, err := f.client.Do(request)
	if err != nil {
		return result{err: err}
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	return result{status: response.StatusCode, body: string(responseBody), duration: time.Since(startTime), err: err}
}

func (f *fixture) readRecords(phase Phase) (records []AttemptRecord) {
	f.options.Log.mutex.Lock()
	defer f.options.Log.mutex.Unlock()
	if err := ReadAttemptLog(strings.NewReader(f.log.String()+`{"phase":"torn`), func(record AttemptRecord) {
		if record.Phase == phase {
			records = append(records, record)
		}
	}); err != nil {
		f.t.Fatal(err)
	}
	return records
}

// joinField concatenates the value at path of every chunk, or of the whole non-streaming response.
func (r result) joinField(path string) string {
	var joined strings.Builder
	for line := range strings.Lines(r.body) {
		if chunk := strings.TrimPrefix(line, "data: "); gjson.Valid(chunk) {
			joined.WriteString(gjson.Get(chunk, path).String())
		}
	}
	return joined.String()
}

func (r result) joinContent() string { return r.joinField("choices.0.delta.content") }

func expectValidText(t *testing.T, text string) {
	t.Helper()
	if err := simtext.VerifyText(testReply, text); err != nil {
		t.Errorf("text %q: %v", text, err)
	}
}
