package dashboard

import (
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	referencePattern = regexp.MustCompile(`(?:src=|href=|from )"([^"]+)"`)
	markupAPIPattern = regexp.MustCompile(`innerHTML|outerHTML|insertAdjacentHTML|setHTML|document\.write|DOMParser|createContextualFragment`)
)

// fetchPageFiles follows every reference from the page, and returns the responses by URL path.
func fetchPageFiles(t *testing.T) map[string]*httptest.ResponseRecorder {
	handler, responses := NewHandler(), map[string]*httptest.ResponseRecorder{}
	for queue := []string{"/"}; len(queue) > 0; queue = queue[1:] {
		if responses[queue[0]] != nil {
			continue
		}
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, queue[0], nil))
		if response.Code != http.StatusOK {
			t.Fatalf("GET %s: expected status 200, actual %d", queue[0], response.Code)
		}
		responses[queue[0]] = response
		for _, match := range referencePattern.FindAllStringSubmatch(response.Body.String(), -1) {
			queue = append(queue, path.Join("/", match[1]))
		}
	}
	return responses
}

func TestPageReferencesExactlyTheEmbeddedFiles(t *testing.T) {
	responses := fetchPageFiles(t)
	if entries, err := embeddedFiles.ReadDir("static"); err != nil || len(entries) != len(responses) {
		t.Errorf("expected %d embedded files, actual %d, error %v", len(responses), len(entries), err)
	}
	contentTypes := map[string]string{"": "text/html", ".js": "javascript", ".css": "text/css", ".svg": "image/svg+xml"}
	for urlPath, response := range responses {
		if expected, actual := contentTypes[path.Ext(urlPath)], response.Header().Get("Content-Type"); !strings.Contains(actual, expected) {
			t.Errorf("GET %s: expected Content-Type %s, actual %s", urlPath, expected, actual)
		}
	}
}

func TestScriptsNeverParseMarkup(t *testing.T) {
	for urlPath, response := range fetchPageFiles(t) {
		if name := markupAPIPattern.FindString(response.Body.String()); name != "" {
			t.Errorf("%s uses %s, expected createElement of dom.js", urlPath, name)
		}
	}
}
