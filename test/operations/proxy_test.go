//go:build external

package operations

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

// nginxMainFile includes the example, and keeps all files in the working directory.
const nginxMainFile = `daemon off; master_process off; pid nginx.pid; error_log stderr warn; events {}
http {
	access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	include example;
}`

type proxy struct {
	examplePath string
	command     []string
	// replacements holds pairs of old and new text that turn on an option of the example.
	replacements []string
	// tlsDirectory has tls.crt, tls.key and ca.crt. If it is empty, plaintextScript is applied to the example.
	tlsDirectory string
}

// plaintextScript is the sed script of docs/installation.md that removes TLS from an example.
const plaintextScript = `/^ *(proxy_)?ssl[_-]/d; s/ ssl[^;]*//; s/https:/http:/`

const haproxyExamplePath = "../../deploy/haproxy/haproxy.cfg"

var haproxyCommand = []string{"haproxy", "-db", "-n", "500", "-f", "example"}

var proxyByName = map[string]proxy{
	"haproxy":       {haproxyExamplePath, haproxyCommand, nil, ""},
	"haproxy-http2": {haproxyExamplePath, haproxyCommand, []string{"default-server check", "default-server proto h2 check"}, ""},
	"nginx":         {"../../deploy/nginx/lengthwise.conf", []string{"nginx", "-e", "stderr", "-p", ".", "-c", "nginx.conf"}, nil, ""},
}

func runWithEachProxy(t *testing.T, test func(*testing.T, proxy)) {
	for name, candidate := range proxyByName {
		t.Run(name, func(t *testing.T) { test(t, candidate) })
	}
}

func reserveAddress(t *testing.T) string {
	address, release, err := devcluster.ReserveAddress()
	testutil.RequireNoError(t, err)
	t.Cleanup(release)
	return address
}

// startProcess runs the shipped example with other addresses, and returns its URL.
// HAProxy gets one thread, because only the streams of a thread share connections.
func (p proxy) startProcess(t *testing.T, replicaURLs []string) string {
	scheme, script := "http://", plaintextScript
	if p.tlsDirectory != "" {
		scheme, script = "https://", "s,/etc/(nginx|haproxy),"+p.tlsDirectory+",g"
	}
	example, err := exec.Command("sed", "-E", script, p.examplePath).Output()
	testutil.RequireNoError(t, err)
	address, directory := reserveAddress(t), t.TempDir()
	replacements := []string{"bind :8080", "bind " + address, "listen 8080", "listen " + address, "\nglobal\n", "\nglobal\n    nbthread 1\n"}
	replacements = append(replacements, p.replacements...)
	for index, url := range replicaURLs {
		replacements = append(replacements, fmt.Sprintf("gw%d:8081", index+1), strings.TrimPrefix(url, scheme))
	}
	edited := strings.NewReplacer(replacements...).Replace(string(example))
	for name, content := range map[string]string{"example": edited, "nginx.conf": nginxMainFile} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	command := exec.CommandContext(t.Context(), p.command[0], p.command[1:]...)
	command.Dir, command.Stderr = directory, t.Output()
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	testutil.WaitUntil(t, "the proxy listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return scheme + address
}

// startMock starts a stand-in for a replica, whose /readyz/replica answers readinessStatus.
func startMock(t *testing.T, readinessStatus int, handle http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz/replica" {
			writer.WriteHeader(readinessStatus)
		} else {
			handle(writer, request)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func (p proxy) startWithMocks(t *testing.T, handle http.HandlerFunc) string {
	return p.startProcess(t, []string{startMock(t, http.StatusOK, handle), startMock(t, http.StatusOK, handle), startMock(t, http.StatusOK, handle)})
}

func openStream(t *testing.T, url string) *bufio.Reader {
	response, err := (&http.Client{Timeout: testTimeout}).Post(url, "application/json", strings.NewReader("{}"))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return bufio.NewReader(response.Body)
}

// Each event is sent only after the client has read the previous one, so any buffering blocks the test.
func TestProxyForwardsEachEventAndTheAbort(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		acknowledgements := make(chan struct{}, 1)
		stream := openStream(t, p.startWithMocks(t, func(writer http.ResponseWriter, request *http.Request) {
			for index := range 5 {
				fmt.Fprintf(writer, "data: %d\n", index)
				writer.(http.Flusher).Flush()
				select {
				case <-acknowledgements:
				case <-request.Context().Done():
				}
			}
			panic(http.ErrAbortHandler)
		}))
		for index := range 5 {
			line, _ := stream.ReadString('\n')
			testutil.ExpectEqual(t, "event", fmt.Sprintf("data: %d\n", index), line)
			acknowledgements <- struct{}{}
		}
		if _, err := io.ReadAll(stream); err == nil {
			t.Error("expected an aborted response, actual a complete one")
		}
	})
}

// The mock is silent after its first ping, for longer than the timeout of a stream, which the test shortens to 1 s.
func TestProxyAbortsOnlyASilentStream(t *testing.T) {
	testCases := []struct {
		method, path, body, key string
		isStream                bool
	}{
		{http.MethodPost, "/v1/messages", `{"messages":[{"content":"a \"}] \\"}],"n":1,` + "\n" + `"stream" : true}`, "", true},
		{http.MethodPost, "/v1/completions", `{"stream":true}`, "order-1", true},
		{http.MethodGet, "/v1/requests/req_1/stream", "", "", true},
		{http.MethodGet, "/v1/responses/req_1?stream=true", "", "", true},
		{http.MethodPost, "/v1/messages", `{"a":"\"stream\":true","b":[{"stream":true}],"stream":false}`, "", false},
		{http.MethodPost, "/v1/completions", `{"prompt":"/stream?true "}`, "order-1", false},
		{http.MethodDelete, "/v1/requests/req_1", "", "", false},
	}
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		p.replacements = append([]string{"server 10s", "server 1s", "read_timeout 10s", "read_timeout 1s"}, p.replacements...)
		url := p.startWithMocks(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			fmt.Fprintf(writer, "%s %s %s", request.Method, request.URL.RequestURI(), body)
			writer.(http.Flusher).Flush()
			time.Sleep(4 * time.Second)
		})
		var calls sync.WaitGroup
		for _, testCase := range testCases {
			calls.Go(func() {
				request, _ := http.NewRequest(testCase.method, url+testCase.path, strings.NewReader(testCase.body))
				if testCase.key != "" {
					request.Header.Set("Idempotency-Key", testCase.key)
				}
				response, err := (&http.Client{Timeout: testTimeout}).Do(request)
				if err != nil {
					t.Errorf("%+v: expected a response, actual %v", testCase, err)
					return
				}
				defer response.Body.Close()
				echo, err := io.ReadAll(response.Body)
				expected := fmt.Sprintf("%s %s %s", testCase.method, testCase.path, testCase.body)
				testutil.ExpectEqual(t, "forwarded call", expected, string(echo))
				testutil.ExpectEqual(t, expected+" is aborted", testCase.isStream, err != nil)
			})
		}
		calls.Wait()
	})
}

func TestProxyReplaysOnlyKeyedPosts(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"503":   func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
		"abort": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		for key, expectedCount := range map[string]int32{"": 1, "order-1": 2} {
			t.Run(fmt.Sprintf("%s with key %q", name, key), func(t *testing.T) {
				runWithEachProxy(t, func(t *testing.T, p proxy) {
					var callCount atomic.Int32
					url := p.startWithMocks(t, func(writer http.ResponseWriter, request *http.Request) {
						if body, _ := io.ReadAll(request.Body); callCount.Add(1) == 1 || request.Method+string(body) != "POST{}" {
							fail(writer, request)
						}
					})
					headers := map[string]string{"Idempotency-Key": key}
					if key == "" {
						headers = nil
					}
					result := fixture{t: t}.sendRequest(http.MethodPost, url+"/v1/chat/completions", apiKey, "{}", headers)
					testutil.ExpectEqual(t, "calls", expectedCount, callCount.Load())
					testutil.ExpectEqual(t, "success", key != "", result.status == http.StatusOK)
				})
			})
		}
	}
}

func TestProxyPassesLargeBodyToLiveReplica(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		live := startMock(t, http.StatusOK, func(writer http.ResponseWriter, request *http.Request) {
			byteCount, _ := io.Copy(io.Discard, request.Body)
			fmt.Fprint(writer, byteCount)
		})
		f, url := fixture{t: t}, p.startProcess(t, []string{"http://" + reserveAddress(t), live, "http://" + reserveAddress(t)})
		for _, byteCount := range []int{2, 2, 2, 32 << 20} {
			result := f.sendRequest(http.MethodPost, url, apiKey, strings.Repeat("x", byteCount), nil)
			testutil.ExpectEqual(t, "response", fmt.Sprint(byteCount), result.Raw)
		}
	})
}

func TestProxyAvoidsReplicaThatIsNotReady(t *testing.T) {
	refuse := func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }
	url := proxyByName["haproxy"].startProcess(t, []string{
		startMock(t, http.StatusServiceUnavailable, refuse), startMock(t, http.StatusServiceUnavailable, refuse),
		startMock(t, http.StatusOK, func(http.ResponseWriter, *http.Request) {}),
	})
	successCount := 0
	testutil.WaitUntil(t, "20 keyless calls in a row succeed", func() bool {
		if successCount++; (fixture{t: t}).sendRequest(http.MethodPost, url, apiKey, "{}", nil).status != http.StatusOK {
			successCount = 0
		}
		return successCount == 20
	})
}

func TestProxyPassesDisconnectOfWaitingClient(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		var isWaiting, isCancelled atomic.Bool
		url := p.startWithMocks(t, func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.ReadAll(request.Body)
			isWaiting.Store(true)
			<-request.Context().Done()
			isCancelled.Store(true)
		})
		connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		testutil.RequireNoError(t, err)
		fmt.Fprint(connection, "POST / HTTP/1.1\r\nHost: proxy\r\nContent-Length: 2\r\n\r\n{}")
		testutil.WaitUntil(t, "the call arrives", isWaiting.Load)
		testutil.RequireNoError(t, connection.Close())
		testutil.WaitUntil(t, "the replica sees the disconnect", isCancelled.Load)
	})
}

// All streams share their connections before the endless output begins. Only the first is read.
func TestProxyIsolatesClientsThatDoNotRead(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		event, start := "data: "+strings.Repeat("x", 4000)+"\n\n", make(chan struct{})
		url := p.startWithMocks(t, func(writer http.ResponseWriter, request *http.Request) {
			for ; request.Context().Err() == nil; <-start {
				fmt.Fprint(writer, event)
				writer.(http.Flusher).Flush()
			}
		})
		startOutput := sync.OnceFunc(func() { close(start) })
		defer startOutput()
		stream := openStream(t, url)
		for range 23 {
			openStream(t, url)
		}
		startOutput()
		_, err := stream.Discard(64 << 20)
		testutil.RequireNoError(t, err)
	})
}

func TestProxyServesClusterThroughCrashAndShutdown(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		f := startFixture(t, devcluster.Options{})
		stopAndCheck := f.startLoad([]string{p.startProcess(t, f.GetURLs())})
		for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
			gateway := f.Gateways[index]
			testutil.WaitUntil(t, gateway.Name+" has a stream", func() bool { return f.getStatus(gateway).Replicas[index].StreamCount > 0 })
			gateway.SendSignal(signal)
			testutil.WaitUntil(t, gateway.Name+" exits", func() bool { return !gateway.IsRunning() })
			testutil.RequireNoError(t, f.StartGateways(t.Context()))
		}
		stopAndCheck()
	})
}
