package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// expectNoRefusal reloads nextConfig in the middle of a steady load.
func (f *replicaFixture) expectNoRefusal(nextConfig string) {
	var calls sync.WaitGroup
	for index := range 200 {
		if time.Sleep(47 * time.Millisecond); index == 100 {
			f.reloadConfig(nextConfig)
		}
		calls.Go(func() {
			body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"a"}],%s}`,
				simtext.Reply{Nonce: uint64(index + 1), TokenCount: 20}.AppendField(nil))
			if status, text := f.sendCall(chatURL, body, ""); status != http.StatusOK {
				f.t.Errorf("request %d: expected status 200, actual %d: %s", index, status, text)
			}
		})
	}
	calls.Wait()
}

func TestReplacingAllServersRefusesNothing(t *testing.T) {
	const formatPool = `pools: [{model: sim, slots: 16, continuation: %s, servers: ["http://%s:8000", "http://%s:8000"]}]`
	for _, testCase := range []struct {
		name, continuation string
		// firstDelay applies to the health check of the first new server, and secondDelay to that of the other.
		firstDelay, secondDelay time.Duration
	}{
		{"immediate checks", "prefill", 0, 0},
		{"probed servers", "probed", 0, 0},
		{"slow checks", "probed", 1500 * time.Millisecond, 1500 * time.Millisecond},
		{"one slow check", "prefill", 0, 1500 * time.Millisecond},
		{"replies that cannot be paused", "none", 100 * time.Millisecond, 900 * time.Millisecond},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newReplicaFixture(t)
				for host, delay := range map[string]time.Duration{
					"old1": 0, "old2": 0, "new1": testCase.firstDelay, "new2": testCase.secondDelay,
				} {
					f.startServer(host, simserver.Options{SlotCount: 16}, func(call *http.Request) {
						if strings.HasPrefix(call.URL.Path, "/health") {
							time.Sleep(delay)
						}
					})
				}
				f.startReplica(fmt.Sprintf(formatPool, testCase.continuation, "old1", "old2"))
				f.expectNoRefusal(fmt.Sprintf(formatPool, testCase.continuation, "new1", "new2"))
			})
		})
	}
}

// Every pool is in this state after a founding, and after an upgrade from a release without a catalog.
func TestNewPoolRefusesNothingBeforeItsSourceIsRead(t *testing.T) {
	const firstPool = `{model: first, slots: 1, servers: ["http://first:8000"]}`
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		f.lookupHost = func(context.Context, string) ([]string, error) {
			time.Sleep(500 * time.Millisecond)
			return []string{"10.0.0.1"}, nil
		}
		f.startServer("10.0.0.1", simserver.Options{SlotCount: 16}, nil)
		f.startReplica(`pools: [` + firstPool + `]`)
		f.reloadConfig(`pools: [` + firstPool + `, {model: sim, slots: 16, servers_dns: "http://servers:8000"}]`)
		time.Sleep(100 * time.Millisecond)
		status, text := f.sendCall(chatURL, `{"model":"sim","messages":[{"role":"user","content":"a"}]}`, "")
		if status != http.StatusOK {
			t.Errorf("expected status 200, actual %d: %s", status, text)
		}
	})
}

func TestReplacementByAbsentServersStillRefuses(t *testing.T) {
	const formatPool = `pools: [{model: sim, slots: 16, continuation: prefill, servers: ["http://%s:8000"]}]`
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		f.startServer("old", simserver.Options{SlotCount: 16}, nil)
		f.startServer("hung", simserver.Options{SlotCount: 16}, func(call *http.Request) { <-call.Context().Done() })
		f.startReplica(fmt.Sprintf(formatPool, "old"))
		for host, maxDelay := range map[string]time.Duration{"absent": time.Second / 2, "hung": 5 * time.Second / 2} {
			f.reloadConfig(fmt.Sprintf(formatPool, host))
			time.Sleep(10 * time.Millisecond)
			startTime := time.Now()
			const body = `{"model":"sim","messages":[{"role":"user","content":"a"}]}`
			status, text := f.sendCall(chatURL, body, "")
			if delay := time.Since(startTime); status != http.StatusTooManyRequests || delay > maxDelay {
				t.Errorf("server %s: expected status 429 within %s, actual %d after %s: %s",
					host, maxDelay, status, delay, text)
			}
		}
	})
}

// The number of cells follows the number of servers, so this replacement also creates and removes cells.
func TestReplacingAllServersOfSeveralCellsRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		var pools []string
		for generation, serverCount := range []int{20, 310, 20} {
			var urls []string
			for index := range serverCount {
				host := fmt.Sprintf("server-%d-%d", generation, index)
				f.startServer(host, simserver.Options{SlotCount: 2}, nil)
				urls = append(urls, fmt.Sprintf(`"http://%s:8000"`, host))
			}
			pools = append(pools,
				`pools: [{model: sim, slots: 2, continuation: prefill, servers: [`+strings.Join(urls, ",")+`]}]`)
		}
		f.startReplica(pools[0])
		f.expectNoRefusal(pools[1])
		f.expectNoRefusal(pools[2])
	})
}
