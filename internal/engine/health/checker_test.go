package health

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const (
	serverURL = "http://server:1"
	// hangingBody makes a path answer only when its client leaves, and unavailableBody with status 503.
	hangingBody, unavailableBody = "hang", "unavailable"
	sglangLoads                  = `{"loads":[{"num_used_tokens":10,"max_total_num_tokens":100},{"num_used_tokens":5,"max_total_num_tokens":100}]}`
)

// runWithServer serves bodies by path, in virtual time, to clients with the right key.
func runWithServer(t *testing.T, bodies map[string]string, test func(context.Context, *Checker, *memnet.Network)) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Options{})
		listener, err := network.Listen("server:1")
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch body, exists := bodies[request.URL.Path]; {
			case !exists || request.Header.Get("Authorization") != "Bearer key":
				writer.WriteHeader(http.StatusNotFound)
			case body == hangingBody:
				<-request.Context().Done()
			case body == unavailableBody:
				writer.WriteHeader(http.StatusServiceUnavailable)
			default:
				_, _ = io.WriteString(writer, body)
			}
		})}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		checker := NewChecker(Options{Dial: network.NewDialer("gateway"), GetAPIKey: func() string { return "key\r\n" }})
		defer checker.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		test(ctx, checker, network)
	})
}

func TestCheckHealth(t *testing.T) {
	testCases := map[string]struct {
		bodies                  map[string]string
		isHealthy, isUnanswered bool
	}{
		"status 200":                 {map[string]string{"/health": ""}, true, false},
		"status 503":                 {map[string]string{"/health": unavailableBody, "/ready": ""}, false, false},
		"no answer":                  {map[string]string{"/health": hangingBody}, false, true},
		"SGLang in a long prefill":   {map[string]string{"/health": hangingBody, "/ready": "", "/v1/loads": sglangLoads}, true, false},
		"SGLang during its shutdown": {map[string]string{"/health": "", "/ready": unavailableBody, "/v1/loads": sglangLoads}, false, false},
		"SGLang without /ready":      {map[string]string{"/health": "", "/v1/loads": sglangLoads}, true, false},
	}
	for name, testCase := range testCases {
		runWithServer(t, testCase.bodies, func(ctx context.Context, checker *Checker, _ *memnet.Network) {
			testutil.ExpectEqual(t, name+": reachable", true, checker.IsReachable(ctx, serverURL))
			err := checker.CheckHealth(ctx, serverURL, checker.FetchLoad(ctx, serverURL, "").Source)
			testutil.ExpectEqual(t, name+": healthy", testCase.isHealthy, err == nil)
			testutil.ExpectEqual(t, name+": unanswered", testCase.isUnanswered, errors.Is(err, ErrUnanswered))
		})
	}
}

func TestCheckHealthTellsRefusedFromUnreachable(t *testing.T) {
	runWithServer(t, nil, func(ctx context.Context, checker *Checker, network *memnet.Network) {
		err := checker.CheckHealth(ctx, "http://server:2", "")
		testutil.ExpectEqual(t, "closed port is refused", true, errors.Is(err, syscall.ECONNREFUSED) && !errors.Is(err, ErrUnreachable))
		network.SetSilent("server", true)
		testutil.ExpectEqual(t, "silent host is unreachable", true, errors.Is(checker.CheckHealth(ctx, serverURL, ""), ErrUnreachable))
		testutil.ExpectEqual(t, "IsReachable", false, checker.IsReachable(ctx, serverURL))
	})
}

func TestDescriptorExhaustionIsNoServerFailure(t *testing.T) {
	checker := NewChecker(Options{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EMFILE }})
	defer checker.Close()
	testutil.ExpectEqual(t, "error", nil, checker.CheckHealth(t.Context(), serverURL, ""))
}

func TestFetchLoad(t *testing.T) {
	const usage = "# TYPE vllm:kv_cache_usage_perc gauge\nvllm:kv_cache_usage_perc{engine=\"0\"} 0.25\n"
	testCases := map[string]struct {
		path, body string
		expected   Load
	}{
		"SGLang with two ranks": {"/v1/loads", sglangLoads, Load{200, 15, sourceSGLang}},
		"vLLM with two ranks": {"/metrics", usage + `vllm:kv_cache_usage_perc{engine="1"} 0.75
vllm:cache_config_info{block_size="16",engine="0",kv_cache_size_tokens="1000",num_gpu_blocks="7"} 1.0
vllm:cache_config_info{block_size="16",engine="1",kv_cache_size_tokens="1000",num_gpu_blocks="7"} 1.0
`, Load{2000, 1000, sourceVLLM}},
		"vLLM with only a block count": {"/metrics", usage + `vllm:cache_config_info{block_size="16",kv_cache_size_tokens="None",num_gpu_blocks="10"} 1.0
`, Load{160, 40, sourceVLLM}},
		"llama.cpp":        {"/metrics", "llamacpp:requests_processing 1\n", Load{}},
		"malformed sample": {"/metrics", usage + "vllm:cache_config_info{block_size=\n", Load{}},
		"no answer":        {"/v1/loads", hangingBody, Load{}},
	}
	for name, testCase := range testCases {
		runWithServer(t, map[string]string{testCase.path: testCase.body}, func(ctx context.Context, checker *Checker, _ *memnet.Network) {
			testutil.ExpectEqual(t, name, testCase.expected, checker.FetchLoad(ctx, serverURL, ""))
		})
	}
}

func TestFetchGeneratedTokenCount(t *testing.T) {
	for body, expected := range map[string]int64{
		"# TYPE vllm:generation_tokens_total counter\nvllm:generation_tokens_total{engine=\"0\"} 1.2e+07\n" +
			"vllm:generation_tokens_total{engine=\"1\"} 5.0\nvllm:generation_tokens_created{engine=\"0\"} 1.7e+09\n": 12_000_005,
		"llamacpp:requests_processing 1\n": 0,
		hangingBody:                        0,
	} {
		runWithServer(t, map[string]string{"/metrics": body}, func(ctx context.Context, checker *Checker, _ *memnet.Network) {
			count, isKnown := checker.FetchGeneratedTokenCount(ctx, serverURL)
			testutil.ExpectEqual(t, "count", expected, count)
			testutil.ExpectEqual(t, "isKnown", expected > 0, isKnown)
		})
	}
}

func TestIsAccessible(t *testing.T) {
	for name, testCase := range map[string]struct {
		owner string
		// statuses has the status by path, which is 200 for any other.
		statuses map[string]int
		expected bool
	}{
		"rejected key":              {"vllm", map[string]int{"/v1/models": 401}, false},
		"llama.cpp, accepted key":   {"llamacpp", nil, true},
		"llama.cpp, rejected key":   {"llamacpp", map[string]int{"/props": 401}, false},
		"proxy denies /props":       {"llamacpp", map[string]int{"/props": 403}, true},
		"llama.cpp without /props":  {"llamacpp", map[string]int{"/props": 404}, true},
		"rejected certificate":      {"", map[string]int{"/v1/models": 400, "/health": 400}, false},
		"server without a listing":  {"", map[string]int{"/v1/models": 404}, true},
		"engine down behind proxy":  {"", map[string]int{"/v1/models": 502, "/health": 502}, true},
		"proxy with a request rate": {"", map[string]int{"/v1/models": 429, "/health": 429}, true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.WriteHeader(cmp.Or(testCase.statuses[request.URL.Path], http.StatusOK))
			_, _ = fmt.Fprintf(writer, `{"data":[{"owned_by":%q}],"error":{"type":"authentication_error"}}`, testCase.owner)
		}))
		checker := NewChecker(Options{})
		testutil.ExpectEqual(t, name, testCase.expected, checker.IsAccessible(t.Context(), server.URL))
		checker.Close()
		server.Close()
	}
}
