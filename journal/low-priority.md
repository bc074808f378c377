# Low priority always yields

**Problem.** A `flex` reply yielded only if it could be continued. Extraction jobs under a schema, the usual nightly work,
kept their slots, got chat refused, and made the status critical. There was no queue either, so each job was refused
about ten times.

## Options

| Question | Option | Result |
| --- | --- | --- |
| A reply that cannot be continued | Refuse it low priority | Excludes the main use. |
| | Reserve slots for chat, as for other pinned replies | That was the old rule. The reserve follows past load, so a rise is refused for as long as the jobs last. |
| | Discard and regenerate it | **Chosen.** The path exists for lost servers. |
| Such a stream | Let it stay pinned | One field would defeat the priority. |
| | Withhold its output until the end | **Chosen.** It gets keep-alives meanwhile. |
| Which reply yields | The worst rank, as before | It would discard the longest replies again and again. |
| | Continuable ones, and then the last started | **Chosen.** The oldest completes as long as one slot is spare, and the least work is lost. |
| A queue | For all `flex` requests | A waiting client could not tell a queue of hours from a hang. |
| | For background ones | **Chosen.** The others keep their immediate 429. |

Every waiting job used to choose its server anew every 4 s, which is a scan of the servers. So the queue has two levels:
an eighth of the slots' worth of jobs look for their servers, and the others wait in a heap without timers.

The leader first asks the runner for a preemption, and stops the attempt only after a refusal. Stopping at once would save
a round trip, but a sidecar of release 0.4 does not withhold a stream, which would then end in `server_lost`.

## Figures

`lengthwise dev --servers 4` has 64 slots. A hundred clients send unstreamed `flex` requests of 1,500 tokens under a
grammar, and obey `Retry-After`. Chat replies have 100 tokens. Alone, their first token takes 137 ms. One run each:

| | Before | Now |
| --- | --- | --- |
| Chat at 3 a second for 25 s | 27 of 75 refused | None; first token p99 150 ms |
| Then at 12 a second for 60 s | 172 of 720 refused | None; 149 ms |
| Jobs completed | 77 | 48 |
| Status | Critical | Good |

`lengthwise simulate --batch` adds an endless queue with the lengths of `steady`. Every guard holds in these runs:

| Workload and scale | Batch output that a preemption discards | Idle time filled | Short p99 wait | Batch time wasted |
| --- | --: | --: | --: | --: |
| `steady`, 0.1 | None | 94% | 0 | 0.3% |
| | All | 94% | 0 | 0.9% |
| `steady`, 0.01 | None | 88% | 0 | 2.1% |
| | All | 88% | 1.1 ms | 45% |
| `burst`, 0.1 | Half | 49% | 0 | 30% |

Discarding is costly where the spare slots often vanish altogether, as in a burst or a small pool, because a twentieth of
the jobs take three minutes.

## Servers whose streams slow each other

On a GPU a free slot is not spare: each stream lengthens every step, and each prefill stalls the others. The scheduler
learns both effects by a regression of each stream's token rate, and aims at 7% of added duration.

An equal cap on every server would allow one or two batch streams each, even at night. Servers of their own allow far
more, because the batch then pays for its own prefills. These are caching servers under `steady`:

| Servers, load factor | Idle time filled | Mean short slowdown without and with the batch | p99 |
| --- | --: | --- | --- |
| 24, 0.2 | 65% | 1.047, 1.117 | 1.16, 1.29 |
| 24, 1 | 39% | 1.315, 1.416 | 1.63, 1.77 |
| 4, 0.2 | 52% | 1.039, 1.093 | 1.22, 1.24 |
| 4, 1 | 18% | 1.348, 1.411 | 1.68, 1.75 |
| 1, 0.2 (the cap) | 13% | 1.055, 1.145 | 1.25, 1.41 |
| 8, `agents` at 0.5 | 19% | 1.275, 1.324 | 2.96, 2.97 |

At first the batch flooded a server as soon as it was assigned, which gave the short replies still there a p99 slowdown of
1.9. Other requests now avoid such a server, and the batch starts only once its short replies have ended.

## The cost

Discarded output is sampled anew. A long reply is interrupted more often than a short one, and a tool call can be
discarded after its preceding text was kept. So frequent interruptions favor short replies, and those without a call.
The order of yielding confines that to the replies that started last.
