package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/admin"
	"lengthwise/internal/catalog/source"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/memnet"
)

const discoveryConfig = `
replicas: [{name: gw1, listen: "localhost:1", peer: "localhost:2", admin: "localhost:3"}]
shards: 1
pools: [{model: sim, slots: 4, continuation: prefill, servers_dns: "http://engines.test:8000"}]
`

// startReplica runs a replica on an in-memory network and returns a client on that network.
func startReplica(t *testing.T, lookupHost source.LookupHost) *http.Client {
	parsed, err := config.Parse("lengthwise.yaml", []byte(discoveryConfig))
	if err != nil {
		t.Fatal(err)
	}
	network, result := memnet.New(memnet.Options{}), make(chan error)
	go func() {
		result <- Run(t.Context(), Options{
			Config: parsed, Name: "gw1", DataDirectory: "data", Logger: slog.New(slog.DiscardHandler), FS: vfs.NewMem(),
			Listen: network.Listen, Dial: network.NewDialer("localhost"), LookupHost: lookupHost, Getenv: func(string) string { return "" },
		})
	}()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return &http.Client{Transport: &http.Transport{DialContext: network.NewDialer("localhost"), DisableKeepAlives: true}}
}

func expectServers(t *testing.T, client *http.Client, expected ...string) {
	t.Helper()
	time.Sleep(2 * time.Second)
	response, err := client.Get("http://localhost:3/admin/v1/status")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var status admin.ClusterStatus
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		t.Fatal(err)
	}
	if pool := status.Pools[0]; !slices.Equal(expected, pool.Servers.URLs) || pool.IsIncomplete {
		t.Errorf("expected a cell with servers %q, actual %+v", expected, pool.Servers)
	}
}

func TestServersFollowDNS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Pointer[string]
		answer.Store(new("error"))
		client := startReplica(t, func(ctx context.Context, _ string) ([]string, error) {
			switch *answer.Load() {
			case "error":
				return nil, errors.New("no such host")
			case "timeout":
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return strings.Fields(*answer.Load()), nil
		})
		const first, second, third = "http://192.0.2.1:8000", "http://192.0.2.2:8000", "http://[2001:db8::1]:8000"
		expectServers(t, client)
		answer.Store(new("192.0.2.2 192.0.2.1"))
		expectServers(t, client, first, second)
		answer.Store(new("error"))
		expectServers(t, client, first, second)
		answer.Store(new("2001:db8::1 192.0.2.2"))
		expectServers(t, client, second) // A dual-stack name lists each server twice.
		answer.Store(new("2001:db8::1"))
		expectServers(t, client, third)
		answer.Store(new("192.0.2.2 192.0.2.1"))
		expectServers(t, client, first, second)

		// A live change does not wait for a resolver that hangs.
		answer.Store(new("timeout"))
		time.Sleep(source.PollInterval)
		response, err := client.Post("http://localhost:3/admin/v1/settings", "application/json", strings.NewReader(`{"remove_servers":["`+second+`"]}`))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		expectServers(t, client, first)
	})
}
