package sdk

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"lengthwise/internal/proxy"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// link forwards TCP connections to one replica, and can drop their data without closing them, like a lost network.
type link struct {
	url string
	// gate is locked while the link is cut.
	gate sync.RWMutex
}

type gatedWriter struct {
	io.Writer
	gate *sync.RWMutex
}

func (writer gatedWriter) Write(data []byte) (int, error) {
	writer.gate.RLock()
	writer.gate.RUnlock() //nolint:staticcheck // It only waits until the link is restored.
	return writer.Writer.Write(data)
}

func startLink(t *testing.T, replicaURL string) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	started := &link{url: "http://" + listener.Addr().String()}
	copyData := func(destination, source net.Conn) {
		_, _ = io.Copy(gatedWriter{destination, &started.gate}, source)
		_, _ = destination.Close(), source.Close()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			outbound, err := net.Dial("tcp", strings.TrimPrefix(replicaURL, "http://"))
			if err != nil {
				_ = inbound.Close()
				continue
			}
			go copyData(inbound, outbound)
			go copyData(outbound, inbound)
		}
	}()
	return started
}

// proxiedCluster is a cluster with `lengthwise proxy` in front of it.
type proxiedCluster struct {
	*devcluster.Cluster
	t     *testing.T
	ctx   context.Context
	url   string
	links []*link
}

func startProxiedCluster(t *testing.T) *proxiedCluster {
	ctx, cluster := startCluster(t)
	started := &proxiedCluster{Cluster: cluster, t: t, ctx: ctx}
	var urls []string
	for _, url := range cluster.GetURLs() {
		started.links = append(started.links, startLink(t, url))
		urls = append(urls, started.links[len(urls)].url)
	}
	started.url = startProxy(t, urls)
	return started
}

// startProxy returns the URL of a `lengthwise proxy`.
func startProxy(t *testing.T, urls []string) string {
	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(t, err)
	// With discovery, the proxy would go around a link that is cut.
	command := exec.Command(binary, "proxy", "--listen", "127.0.0.1:0", "--url", strings.Join(urls, ","),
		"--discover=false", "--shutdown-grace", "5s")
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		testutil.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
		testutil.RequireNoError(t, command.Wait())
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	testutil.RequireNoError(t, err)
	return strings.TrimSpace(line)
}

func (cluster *proxiedCluster) getProxyStatus() (status proxy.Status) {
	response, err := http.Get(cluster.url + "/proxy/status")
	testutil.RequireNoError(cluster.t, err)
	defer response.Body.Close()
	testutil.RequireNoError(cluster.t, json.NewDecoder(response.Body).Decode(&status))
	return status
}

// disruptAllCalls ends the servers' throttling once all callCount calls have arrived, and fails one replica after
// another. The first one has the most calls. A replica recovers only after the proxy has moved its calls.
func (cluster *proxiedCluster) disruptAllCalls(callCount int, inject func(index int) (repair func())) {
	t, busiestIndex := cluster.t, 0
	testutil.WaitUntil(t, "all calls are open", func() bool {
		replicas, openCount := cluster.getProxyStatus().Replicas, 0
		for index, replica := range replicas {
			if openCount += replica.OpenCallCount; replica.OpenCallCount > replicas[busiestIndex].OpenCallCount {
				busiestIndex = index
			}
		}
		return openCount == callCount
	})
	setServerFaults(cluster.ctx, t, cluster.Cluster, simserver.Faults{})
	for step := range cluster.Gateways {
		index := (busiestIndex + step) % len(cluster.Gateways)
		func() {
			defer inject(index)()
			testutil.WaitUntil(t, "the calls have moved", func() bool {
				replica := cluster.getProxyStatus().Replicas[index]
				return replica.OpenCallCount == 0 && replica.State != "ready"
			})
		}()
		testutil.WaitUntil(t, "the replica is ready again", func() bool {
			return cluster.getProxyStatus().Replicas[index].State == "ready"
		})
	}
}

// proxiedReply takes 11 s at the cluster's time scale, so that it meets the failure of every replica.
var proxiedReply = simtext.Reply{Nonce: 3, TokenCount: 1500}

// verifyClientsThroughProxy runs startClients once per kind of fault. It must make callCount concurrent calls for
// proxiedReply without retries, and return a function that waits for their texts.
func verifyClientsThroughProxy(t *testing.T, callCount int, startClients func(*proxiedCluster) func() []string) {
	for name, inject := range map[string]func(cluster *proxiedCluster, index int) (repair func()){
		"kill": func(cluster *proxiedCluster, index int) func() {
			cluster.Gateways[index].Kill()
			return func() { testutil.RequireNoError(cluster.t, cluster.StartGateways(cluster.ctx)) }
		},
		"pause": func(cluster *proxiedCluster, index int) func() {
			cluster.Gateways[index].Pause()
			return cluster.Gateways[index].Resume
		},
		"cut": func(cluster *proxiedCluster, index int) func() {
			cluster.links[index].gate.Lock()
			return cluster.links[index].gate.Unlock
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startProxiedCluster(t)
			setServerFaults(cluster.ctx, t, cluster.Cluster, throttled)
			waitForTexts := startClients(cluster)
			cluster.disruptAllCalls(callCount, func(index int) func() { return inject(cluster, index) })
			texts := waitForTexts()
			testutil.ExpectEqual(t, "text count", callCount, len(texts))
			for _, text := range texts {
				testutil.RequireNoError(t, simtext.VerifyText(proxiedReply, text))
			}
			status := cluster.getProxyStatus()
			t.Logf("%+v", status)
			testutil.ExpectEqual(t, "a call was moved", true, status.StreamBreakCount+status.RetryCount > 0)
			testutil.ExpectEqual(t, "generated request count", callCount, cluster.countGeneratedRequests())
		})
	}
}

func (cluster *proxiedCluster) countGeneratedRequests() int {
	attempts, err := cluster.ReadAttempts()
	testutil.RequireNoError(cluster.t, err)
	ids := map[request.ID]bool{}
	for _, attempt := range attempts {
		if id, isID := request.ParseID(attempt.RequestID); isID { // Continuation probes have no ID.
			ids[id] = true
		}
	}
	return len(ids)
}

func TestGoSDKThroughProxy(t *testing.T) {
	const callCount = 4
	verifyClientsThroughProxy(t, callCount, func(cluster *proxiedCluster) func() []string {
		client := openai.NewClient(option.WithBaseURL(cluster.url+"/v1"), option.WithAPIKey(apiKey),
			option.WithMaxRetries(0),
			option.WithJSONSet(simtext.FieldName, map[string]any{"nonce": "3", "tokens": proxiedReply.TokenCount}))
		parameters := openai.ChatCompletionNewParams{
			Model: "sim", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hi")},
		}
		texts, errs := make([]string, callCount), make([]error, callCount)
		var calls sync.WaitGroup
		for index := range callCount {
			calls.Go(func() {
				stream := client.Chat.Completions.NewStreaming(cluster.ctx, parameters)
				for stream.Next() {
					texts[index] += stream.Current().Choices[0].Delta.Content
				}
				errs[index] = stream.Err()
			})
		}
		return func() []string {
			calls.Wait()
			testutil.RequireNoError(cluster.t, errors.Join(errs...))
			return texts
		}
	})
}
