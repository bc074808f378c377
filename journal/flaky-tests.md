# Tests that fail by chance

## Problem

Three full CI runs in a row each failed in one or two tests. [The earlier search](continuous-integration.md) had found
the frequent causes, so the remaining ones had rates near 1% or below. This entry covers the tests outside the simulation.

## Methods

| Method | Cost | Found |
| --- | --- | --- |
| Repeating each test of the packages with virtual time, up to 200 times, and up to 40 under the race detector | 75 CPU minutes | Nothing. |
| Repeating the tests with real processes, and the real-time steps, on oversubscribed cores | About 150 CPU minutes | One failure. |
| Pausing the test's process for 1.1 s at random times, for the tests with real sockets | 4 minutes, almost idle | One test, in both of its runs. |
| Counting the failed assertions in repeated runs of each mutant | About 60 CPU minutes | Four rules. |
| Reading the tests for real-time windows and for ports | | Three causes. |

No mutant survived a whole run of its test. But a mutant that fails the same assertions in every run is detected by
design, whereas a varying count estimates its survival rate after a few runs. So a rule should name a scripted test,
even if a random one also detects its mutant.

## Causes

| Test | Cause | Rate | Change |
| --- | --- | --- | --- |
| The mutant of a lagging cell | Only 2 of 8 seeds detected it, in 19 and 15 of 20 runs. | About 1% | A scripted test. |
| The mutant of a wave of server losses | It failed 2 to 7 of 600 requests. | Under 1% | The rule names a scenario. |
| Two mutants of a lost partition's keys | Each of 24 random histories detected them only sometimes. | Under 0.1% | Unit tests. |
| The SDKs through the proxy | It waits until 9 calls are open at once, but a reply ended after 11 s, and a starved Python process probably started its calls further apart. | 1 of 3 runs on shared cores | The servers are throttled until all calls are open. |
| The engines behind `httputil.ReverseProxy` | The HTTP/1 server closes the inbound body when the response begins. If the transport reads that body's end later, it aborts the response. | 2 of 6,212 calls to a mock, and 0 of 6,117 afterwards | The proxy forwards a copy of the body. |
| The kernel's send queue | It was sampled 1 s after the handler's start, whether or not the write had begun. | Only with pauses | It is sampled until it is not empty. |
| HAProxy, nginx, Prometheus, llama.cpp | Their ephemeral ports were released before use, and one test could draw a port twice. | Not observed | They reserve ports like a development cluster. |
