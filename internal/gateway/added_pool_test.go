package gateway

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

func TestReloadAddsPool(t *testing.T) {
	const initialFile = `
replicas: [{name: gw1, listen: "localhost:1", peer: "localhost:2", admin: "localhost:3"}]
shards: 1
pools:
  - {model: first, slots: 4, servers: ["http://absent:8000"]}
`
	const addedPool = `  - {model: sim, slots: 4, servers: ["http://engine:8000"]}`
	synctest.Test(t, func(t *testing.T) {
		requireNoError := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		initial, err := config.Parse("lengthwise.yaml", []byte(initialFile))
		requireNoError(err)
		reloaded, err := config.Parse("lengthwise.yaml", []byte(initialFile+addedPool))
		requireNoError(err)
		network, result, reloads := memnet.New(memnet.Options{}), make(chan error), make(chan os.Signal)
		server, err := simserver.New(simserver.Options{SlotCount: 4})
		requireNoError(err)
		listener, err := network.Listen("engine:8000")
		requireNoError(err)
		go func() { _ = server.Serve(listener) }()
		go func() {
			result <- Run(t.Context(), Options{
				Config: initial, ReloadSignals: reloads, ReloadConfig: func() (*config.Config, error) { return reloaded, nil },
				Name: "gw1", DataDirectory: "data", Logger: slog.New(slog.DiscardHandler), FS: vfs.NewMem(),
				Listen: network.Listen, Dial: network.NewDialer("localhost"), Getenv: func(string) string { return "" },
			})
		}()
		t.Cleanup(func() {
			requireNoError(<-result)
			requireNoError(server.Close())
			time.Sleep(time.Second) // Lets net/http's lingering closes end.
		})
		client := &http.Client{Transport: &http.Transport{DialContext: network.NewDialer("localhost"), DisableKeepAlives: true}}
		sendCall := func(method, url, content string) (int, string) {
			call, err := http.NewRequest(method, url, strings.NewReader(content))
			requireNoError(err)
			response, err := client.Do(call)
			requireNoError(err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			requireNoError(err)
			return response.StatusCode, string(body)
		}
		for _, expectedStatus := range []int{http.StatusNotFound, http.StatusOK, http.StatusOK} {
			time.Sleep(5 * time.Second)
			const chat = `{"model":"sim","max_tokens":4,"messages":[{"role":"user","content":"a"}]}`
			status, _ := sendCall(http.MethodPost, "http://localhost:1/v1/chat/completions", chat)
			testutil.ExpectEqual(t, "status", expectedStatus, status)
			reloads <- syscall.SIGHUP
		}
		_, metrics := sendCall(http.MethodGet, "http://localhost:3/metrics", "")
		const series = `lengthwise_requests_total{model="sim",outcome="completed"} 2`
		testutil.ExpectEqual(t, "metrics contain "+series, true, strings.Contains(metrics, series))
	})
}
