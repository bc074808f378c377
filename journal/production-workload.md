# A workload with today's prompts

The reference mix has prompts of 3 KB and no reply between 200 and 4,000 tokens. Published figures of large providers
have a mean of about 6,000 input and 400 output tokens, with reasoning replies and agents' long conversations. The
`production` workload keeps the reference rate and pool, and uses such data.

| Class | Share | Figures to match | Model |
| --- | --: | --- | --- |
| Chat, reports | 80%, 2% | The reference ones | Unchanged |
| Reasoning | 10% | Median 792 tokens, p99 12,600, at most 32,768 | Log-normal with a deviation of 1.19, which the median and the p99 determine |
| Agent turn | 8% | Median prompt 57,000 tokens, at most 200,000, 85% repeated; median reply 175, mean 527 | Conversations of 12 requests, each of which adds a document; log-normal replies |

A conversation of n equal steps repeats 1 − 2 / (n + 1) of its input, so 85% determines n = 12. The existing spread of
document sizes, ±75%, would exceed 200,000 tokens. ±60% around a mean of 65,000 meets both the median and the maximum.

The prompts of reasoning and agent requests are drawn independently of the reply's length, so the predictor learns
nothing from their text. A burst's reports replace chat requests only, or the burst would lower the prompt bytes.

Its servers are the reference ones with a prefix cache. The cache has blocks of 128 tokens instead of 16, because a full
cache of small blocks has 31,000 entries, which thousands of servers on one machine cannot afford.

## First results

`simulate --workload production --scale 0.1` has no refusal, a medium p99 slowdown of 1.04, and a short p99 wait of
0 ms for prompts up to 32 KB. For larger prompts it is **3.2 s**, and the short p99 slowdown of 1.051 fails its guard.
3.2 s is the prefill of a whole median prompt, so more than 1% of the agent turns start on a server that lacks their
prefix. The cause is [below](#the-misses-of-agent-turns). The report therefore divides the short wait by prompt size: the overall p99 of
86 ms hides this.

Five replicas of 0.4 at scale 1, in three runs of 40 s of warm-up and 15 s of burst, in which the pool is not yet full,
used 8.6 to 9.4 cores. The p99 wait was 15 to 21 ms for small prompts, and 64 to 197 ms for large ones. The servers with
built-in sidecars used 5.7 to 6.1 cores, and the generator 1.6 to 1.7.

## The misses of agent turns

**Wrong guess:** the turns started on another server than the one with their prefix. A trace of every miss showed that
none did. Each found the longest prefix that any server still had, so the misses were evictions.

The pool's caches hold five times its 130 live conversations. But a conversation stays where its first, small request
started, and chance gave some servers four or more, which then grew to 130,000 tokens each and evicted one another.

A new conversation now prefers a server with a small *working set*, the decayed sum of its recent large prompts.

| Cost of a server's working set | Large prompts' p99 wait, seeds 1 to 3 | Short p99 slowdown | `agents`, tokens a second |
| --- | --- | --- | --- |
| None | 3.2, 2.1, 3.6 s | 1.047 to 1.051 | 3,760 |
| Its whole prefill time, and the request waits for that server | 86 to 95 ms, but 86 ms for small prompts too | 1.052 to 1.054 | |
| The same, among the servers with a free slot | 86 ms | 1.044 to 1.048 | 3,230 |
| Twice the request's own prefill for a mean working set (chosen) | 86 ms | 1.045 | 3,755 |

With many conversations on each server, the absolute cost outweighed the prefills ahead, so new conversations piled up on
one server. Of seeds 4 to 8, one has 516 ms and the others 86 ms. Those 86 ms are the preemption on a full server.

At scale 0.5 the wait was 6.0 s, and still 3.1 s with this change. That was an error of the simulator, which selected a cell by
the user, whereas the gateway uses the conversation. A busy user's key is ignored, so its turns alternated between the two
cells. With the gateway's key the wait is 87 ms on two seeds.

## On real processes, with partitions

The question: what breaks before this workload runs at scale 10? These are rehearsals on one machine, with built-in sidecars and
writes of 3 and 6 tokens.

| Finding | Cause | Change |
| --- | --- | --- |
| Reasoning replies could not be paused, and ended in `server_lost` with their runner. | The scripts set `reasoning_continuation` only for `mixed`. | They set it. |
| In a full pool the p99 wait of prompts up to 32 KB was 75 ms, where `simulate` has 0. | [Chance hits](#chance-hits) | Such a gain is not awaited. |
| A turn shared a connection with tokens, up to 1 MiB between partitions. Found by reading the code. | The thresholds were chosen for images. | Bodies over 64 KiB use the bulk lane. |
| The simulated servers were 6 to 8 ms late at p99. | Five passes over each body, and two pointers for each cached block | One pass, no pointers and fewer collections: 3 to 5 ms late, with 3% less CPU time and 60% more memory |

The last two changes were measured together, in three alternating runs on a quiet 32-core AMD EPYC VM: two partitions of three replicas at
scale 1.5, 35 s of warm-up and 30 s of burst, on 900 servers so that the pool fills. No request was refused or failed.

| | Before | After |
| --- | --- | --- |
| Short p99 wait in each 5 s of the warm-up, range, ms | 26–64; 21–26; 20–26 | 16–20; 15–20; 15–27 |
| Short p99 wait in the burst, prompts over 32 KB, ms | 165, 115, 112 | 128, 106, 115 |
| Cores of the replicas; the servers; the generators | 9.9–10.4; 7.6–7.8; 2.7–2.8 | 10.0–10.4; 7.1–7.4; 2.8 |
| Largest replica, MiB | 634–671 | 663–702 |
| Written to each replica's disk; sent on loopback in all, MB/s | 17; 149 | 16–17; 149 |

Loopback has no round trip, so the bulk lane's own gain on real links has not been measured. Moving submissions there had a side effect: a
keyless call's hold is a deferred message on the link, and arrived after the commit. A bulk call now sends the deferred messages first.

### Chance hits

Chat requests repeat ranges of one transcript, so a sixth of them find a few hundred tokens in some cache. `simulate` gives each a
prefix of its own, and never saw this. The cost model counts a prefill once for each of the server's 16 streams, so 25 ms of prefill
outweighed a preemption of 60 ms, and the request waited for that server beside free slots.

Joining the history with the servers' logs showed it. In 20 s of a full pool, 218 of 1,889 short replies with a prompt under 2,048 tokens
had a hit and started after a preemption on their server, at a median wait of 86 ms. With the change, 11 did. `agents` and `shared-prefix` in
`simulate` keep their tokens a second, within 1%, on two seeds. **Wrong guess:** leases held the headroom. Only 11 other requests followed a preemption.

### The disk

A whole run at scale 0.06, through a front end, had `retention.results: 1m` and still kept nearly every token for the whole run: one long
reply holds a file until it is moved, after 10 minutes. A replica's results peaked at 47 MiB and its bodies at 23 MiB. For a partition at scale
2.5 that extrapolates to 3.9 and 1.9 GiB, beside 1 GiB of log. A run of 110 turns a second, of 260 KB each, held 1.2 GiB of bodies after 380 s,
and its replicas needed at most 260 MiB of memory.

### What the first run at scale 10 found

On 20 replicas in four partitions, with a saturated network, committing a request took 38 ms at p50 and committing its first token 15.
Only 64% of the input was cached, against 79% in `simulate`.

| Evidence | Cause | Change |
| --- | --- | --- |
| 63% of the submissions needed a claim, against 5% in `burst`. A claim is a round trip and a commit before the request's own. | A prompt followed its prefix if the pool's mean cost of a miss exceeded 5 ms. That mean included the agents' hits, and counted once for each stream of a server, so any prompt with a block of 128 tokens qualified. | The cells measure the own gain of prompts under 2,048 tokens. On one machine with four partitions, claims fell from 57% to 13%. |
| Healthy leaders had 69 to 72% cached since the start, which includes the cold caches. Those that were slow had 46 to 66%. | A cell that answers 50 ms late is avoided for a second, and to a slow leader every cell is late. Each turn then went to a cell without its prefix. | A long prompt waits for as long as its prefill would take, 0.8 s at most. A test shows it; its effect at scale has not been measured. |

Servers that were taken out of service, because their links were seconds late, lost further hits. The two causes have not been separated.

### What stands in the way

In a full pool, three of four turns find the server with their cache full, so their p99 is a preemption: the stop, a token interval plus 30 ms for
the release, and the commit of the start. That is 86 ms without any network, against a target of 100. Free slots cannot prevent it, because
the guard on idle slots allows half a slot for each server. The way out is to grant the slot with the preemption, so that the commit overlaps the release,
and to let the sidecar time the release from its own disconnect. That changes the protocol of the cell and the sidecar, and has not been tried.
