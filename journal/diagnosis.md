# Telling the operator why

All figures are single runs on a shared 32-core machine with a load average of 15 to 60, against simulated servers.

## The problem

The dashboard judged only the latency of short replies, and protecting that latency is what the scheduler does. So the
headline stayed green while long requests were refused, while the load was 186 slots on 128, and while every server was
five times slower. It never named a server or a replica, or a number of servers to add. The logic was JavaScript, so
`lengthwise status` had none of it. It is now one Go function of the cluster status, and both only display its result.

## How many servers

The autoscaling rule was PromQL: live requests / 0.8 / configured slots. With vLLM and long prompts it asked for 0.51
of a pool that refused 64 of 69 requests, because the KV cache left 13 of 16 slots empty. Dividing by the slots that a
request can get fixes that. The harder part was the numerator.

`lengthwise dev --time-scale 4 --sidecars=false` (128 slots) ran `bench --workload steady --time-scale 4` at two load
factors. The true load is the workload's rate times its mean duration. The table gives the median and the range of
each estimate over seconds 90 to 165, all computed from the same status documents.

| Estimate of the load, in slots | Factor 1.45 (true: 148) | Factor 2 (true: 204) |
| --- | --- | --- |
| Live requests (the old rule) | 170 (151 to 200) | 237 (216 to 259) |
| Live requests + refused work | 170 (151 to 200) | 320 (256 to 417) |
| Busy slots + refused work | 124 (122 to 127) | 203 (144 to 291) |
| Predicted work of all arrivals, kept between the busy slots and the second row (chosen) | 155 (140 to 181) | 203 (177 to 240) |
| The same, scaled by actual / predicted tokens of the last minute's finished requests | not run | 162 (151 to 189), from another run in which the unscaled one gave 199 |

- The backlog is no measure of load. Pauses let it grow until `max_slowdown` stops it, whatever the excess is. Our first
  version used the larger of the live requests and the third row. For a load of 91 slots on 64 it asked for 12 servers
  where 7.1 suffice.
- Busy slots plus refused work is right on average once refusals have begun, but blind while pauses absorb the excess.
- Scaling by the outcome of predictions was a wrong guess. We added it after a test's refused requests were predicted
  far shorter than we expected. The predictor was right: the test's prompt stated its length too late for the simulated
  server to read it. And in an overload the long replies finish late, so the finished ones look shorter than predicted
  (ratio 0.81). It is removed.
- The bounds matter at ordinary load. With nothing waiting they are equal, so the figure is exactly the busy slots
  (102, range 81 to 118, at factor 1) and no prediction enters it.

The figure is not a sum over replicas: refusals are seen by the receiving replica, and slots by the cell's. A PromQL
rule over additive metrics would have been a second copy of the function. Each scrape therefore gathers the cluster
status, which is one call to each peer, and every replica exports the whole pool's figure. The scrapes first shared the
operator's status cache, and a test caught `replica list` showing the state from before a reload. They have their own.

## Where each signal comes from

| Signal | Chosen | Rejected, without a trial |
| --- | --- | --- |
| Latency by server | Means that the cell keeps. They are live, cover sidecars, and each server is reported once. | Statistics of finished requests by server: with 8,000 servers every leader would report every server. |
| A slow or cold pool | The median of the last 10 s against that of the last hour, from histograms that merge exactly. | A fixed limit, because time per token differs tenfold between models. |
| A stopped replica | A 20 ms timer whose lateness is summed. | Its own latencies: with gw2 stopped 85% of the time the short p99 read 220 ms, because a call's clock starts when the process runs. |
| Delivery delay and silence | The serving replica remembers them, and a timeline asks all members. It costs one clock read, 38 ns, for each update of a stream. | A log record for each, which every follower would pay for. The price is that a restart forgets them. |
| Pauses before the last 16 attempts | One sum in the stored summary. | A longer history, which makes a request grow with its preemptions. |

## False alarms that realistic traffic showed

The injected causes all passed before any of these was seen. Polling the diagnosis once a second under `bench` did:

- `steady`: 164 of 165 samples were good, and the first had no reply yet.
- `mixed`: 161 of 165 said "Short replies are slow", and 34 blamed a replica. A tool call is withheld until it is
  complete, while the log records the server's first token at once, so the whole call looked like delivery. With that
  time taken out, none of 165 did. The timeline now draws it as time without output.
- `burst`, in real time: the headline named the burst from 39 s after its start, when slots became scarce, until 36 s
  after its end. It then asked for servers, because on a cluster that is five minutes old the burst also dominates
  "the last hour". A backlog that outlasts the last minute's arrivals has a finding of its own, with which the
  request for servers alternated over the next two minutes.
- `agents` on eight equal caching servers, at load factor 0.8: 94 of 300 samples told the operator to drain a server,
  and each server had its turn. We had used the scheduler's estimates, which cover 32 samples, or about a second. One
  cold prefill slows all streams of its server for longer than that. The cell now keeps separate means that fade over
  20 s, and judges prefills by the share that are late and not by their mean. In the 300 samples of a second
  run no server was blamed. The price is that a slow server takes longer to name: by calculation up to 40 s.
- `agents` and `shared-prefix` also gave "Short replies are slow" and "wait for slots" without a cause, in a pool with
  nothing wrong. They now get the findings `long_prefills` and `cache_affinity`. The second is an inference from free
  slots and a high cached share, because the scheduler does not record why a request waited.
