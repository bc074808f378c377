# Load balancers and autoscaling

## HTTP/2 from HAProxy to the replicas

The first example used `proto h2` with `http-reuse always`, expecting fewer writes to save CPU time. HAProxy 2.6.12 with two threads,
three replicas, 32 simulated servers, `bench --workload steady --scale 0.04 --keyless-share 1` for 20 s (4,000 tokens/s), three
alternating runs on a shared 32-core VM. Replies still running 3 s after the last arrival were left out.

| To the replicas | Connections | HAProxy CPU, s | Replicas' CPU, s | Short p99 added wait, ms |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 139 to 144 | 3.01, 2.95, 2.94 | 20.1, 18.9, 18.5 | 9.1, 11.7, 20.0 |
| HTTP/2 | 6 | 2.36, 2.44, 2.29 | 22.7, 23.7, 22.9 | 10.5, 11.6, 8.9 |

HTTP/2 saves HAProxy 0.6 s and costs the replicas 3.9 s. A real network, where packets cost more than on loopback, was not measured.

It also lets one client block others. With 23 unread streams on shared connections, a 24th did not get its data within 60 s; over
HTTP/1.1 it does. The wrong guess was that `tune.h2.initial-window-size 12288`, below HAProxy's buffer size, would prevent that: the
test fails with and without it. Two earlier versions of the test passed either way, because on 32 threads the streams did not share
connections. It now runs HAProxy on one thread. HTTP/1.1 is the default; HTTP/2 is one word away, and passes the other tests.

## Retries

A proxy could make every POST replayable by adding an `Idempotency-Key`. That was rejected: a keyed request is not cancelled when its
client leaves, and an SDK's own retry would get a new key instead of attaching. Both examples replay only what the client has keyed.

## The autoscaling signal

Chosen by reasoning; no autoscaler was run against a cluster.

| Signal | Problem |
| --- | --- |
| GPU or slot utilization | Stops at 100%, so it cannot say how many servers are missing. |
| Queue length, or slot wait | Near zero by design: preemption moves the backlog into paused replies. |
| Refusals | Begin only once long replies have reached `max_slowdown`. |
| Running, queued and paused requests | Chosen. Below saturation it is the offered load in slots. Above, it overshoots by up to the slowdown. |
