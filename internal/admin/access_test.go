package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
)

func serveTestCall(secret string, call *http.Request) *httptest.ResponseRecorder {
	protected := http.NewServeMux()
	protected.Handle("POST /admin/v1/settings", serveJSON(decodeBody[settings.Change]))
	protected.HandleFunc("GET /", func(http.ResponseWriter, *http.Request) {})
	public := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
	recorder := httptest.NewRecorder()
	getSecrets := func() config.Secrets {
		if secret == "" {
			return config.Secrets{}
		}
		return config.Secrets{ClusterSecret: secret, SecondarySecret: "secondary", ReadToken: "reader"}
	}
	(&accessControl{getSecrets: getSecrets, protected: protected, public: public}).ServeHTTP(recorder, call)
	return recorder
}

func TestAccessControl(t *testing.T) {
	const status = "http://127.0.0.1:9081/admin/v1/status"
	testCases := map[string]struct {
		secret, url, header string
		expectedStatus      int
	}{
		"command line on loopback":   {"", status, "", http.StatusOK},
		"localhost":                  {"", "http://LocalHost:9081/metrics", "", http.StatusOK},
		"IPv6 loopback":              {"", "http://[::1]:9081/metrics", "", http.StatusOK},
		"dashboard":                  {"", status, "Sec-Fetch-Site: same-origin", http.StatusOK},
		"address bar":                {"", status, "Sec-Fetch-Site: none", http.StatusOK},
		"dashboard in old browser":   {"", status, "Origin: http://127.0.0.1:9081", http.StatusOK},
		"foreign page":               {"", "http://127.0.0.1:9081/debug/pprof/profile", "Sec-Fetch-Site: cross-site", http.StatusForbidden},
		"page on another local port": {"", status, "Sec-Fetch-Site: same-site", http.StatusForbidden},
		"old browser":                {"", status, "Origin: http://127.0.0.1:3000", http.StatusForbidden},
		"sandboxed page":             {"", status, "Origin: null", http.StatusForbidden},
		"DNS rebinding":              {"", "http://localhost.example:9081/admin/v1/status", "Sec-Fetch-Site: same-origin", http.StatusForbidden},
		"secret on any host":         {"s3cret", "http://gw1.example/metrics", "Authorization: bearer s3cret", http.StatusOK},
		"secondary secret":           {"s3cret", status, "Authorization: Bearer secondary", http.StatusOK},
		"read token":                 {"s3cret", "http://gw1.example/metrics", "Authorization: Bearer reader", http.StatusOK},
		"read token for a profile":   {"s3cret", "http://gw1.example/debug/pprof/", "Authorization: Bearer reader", http.StatusForbidden},
		"empty token":                {"", "http://gw1.example/metrics", "Authorization: Bearer ", http.StatusForbidden},
		"missing secret":             {"s3cret", status, "", http.StatusUnauthorized},
		"prefix of the secret":       {"s3cret", status, "Authorization: Bearer s3cre", http.StatusUnauthorized},
		"static file":                {"s3cret", "http://gw1.example/index.html", "", http.StatusNoContent},
		"dot segments stay public":   {"s3cret", "http://gw1.example/x/../metrics", "", http.StatusNoContent},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			call := httptest.NewRequest(http.MethodGet, testCase.url, nil)
			if header, value, hasHeader := strings.Cut(testCase.header, ": "); hasHeader {
				call.Header.Set(header, value)
			}
			response := serveTestCall(testCase.secret, call)
			if response.Code != testCase.expectedStatus || !strings.Contains(response.Header().Get("Content-Security-Policy"), "frame-ancestors 'none'") {
				t.Errorf("expected status %d with a policy, actual %d with %v", testCase.expectedStatus, response.Code, response.Header())
			}
		})
	}
}

func TestBodyValidation(t *testing.T) {
	for body, expected := range map[string]int{
		"\ufeff{\"model\":\"sim\"}\r\n":          http.StatusOK,
		"{}" + strings.Repeat(" ", maxBodyBytes): http.StatusRequestEntityTooLarge,
		`{"drain_server":["http://a"]}`:          http.StatusBadRequest,
		"{}{}":                                   http.StatusBadRequest,
		strings.Repeat("[", maxBodyBytes):        http.StatusBadRequest,
		"":                                       http.StatusBadRequest,
	} {
		response := serveTestCall("", httptest.NewRequest(http.MethodPost, "http://localhost/admin/v1/settings/", strings.NewReader(body)))
		if response.Code != expected {
			t.Errorf("body %.40q: expected status %d, actual %d: %s", body, expected, response.Code, response.Body)
		}
	}
}
