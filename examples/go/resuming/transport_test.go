package resuming

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestStreamIsExactAfterCutAtEveryByte(t *testing.T) {
	events := []string{"id: 1\ndata: é\n\n", "id: 2\nevent: e\ndata: b\n\n", "id: 3\ndata: [DONE]\n\n"}
	const ping = ": ping\n" // A replica does not repeat it in a resumed stream.
	firstStream := events[0] + ping + events[1] + events[2]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		writer.Header().Set("X-Request-Id", "req_1")
		var position int
		if request.Method == http.MethodPost {
			_, _ = fmt.Fscan(request.Body, &position)
			_, _ = io.WriteString(writer, firstStream[:position])
			_ = http.NewResponseController(writer).Flush()
			panic(http.ErrAbortHandler)
		}
		testutil.ExpectEqual(t, "path", "/prefix/v1/requests/req_1/stream", request.URL.Path)
		_, _ = fmt.Sscan(request.Header.Get("Last-Event-ID"), &position)
		_, _ = io.WriteString(writer, strings.Join(events[position:], ""))
	}))
	defer server.Close()
	for cutOffset := range len(firstStream) + 1 {
		expected := firstStream
		if cutOffset < len(events[0]+ping) {
			expected = strings.Join(events, "")
		}
		response, err := NewClient().Post(server.URL+"/prefix/v1/chat/completions", "", strings.NewReader(fmt.Sprint(cutOffset)))
		testutil.RequireNoError(t, err)
		actual, err := io.ReadAll(response.Body)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		testutil.ExpectEqual(t, fmt.Sprintf("stream cut at byte %d", cutOffset), expected, string(actual))
	}
}
