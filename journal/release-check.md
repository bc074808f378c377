# The check of release 0.5

**Problem.** [The previous check](partition-check.md) covered partitions and front ends. Fallbacks, hosted providers, embeddings,
priorities, own deadlines, backups, `replica release`, founding and the sidecars' start lease had only the tests that were written
with them. Three observations were untraced too. A model that had written none of this code listed the promises of the manual,
and checked a record of real processes against the list.

## The promises

The five guarantees, the isolation of callers and the finality of a deletion were checked [as before](partition-check.md#the-promises).
These are new:

| Promise | How the record was checked |
| --- | --- |
| The choice of a fallback or an alias's target is final. | All attempts of a key are in one pool, which the response names, while reloads change the weights or remove the alias. |
| A request overflows for its size, and a flex request only for that. | No oversized prompt reaches the short context, and no other flex request reaches a fallback. |
| A provider gets its own key and model name, and no probe. | The mock provider verifies each call. No server or log may see a client's key. |
| An embedding or rerank response passes unchanged. | Its bytes equal those of one attempt for that call, apart from an appended line feed. |
| An own deadline brings a slot or 429 in time. | The server's or the client's clock, with 0.3 s of tolerance, outside faults. |
| A sidecar starts no replaced attempt. | The attempt numbers of a request must rise at the servers. |
| A backup has all that was accepted before its command. | After the restore, each such ID and key must end in a valid text, which equals the client's if it had finished. |
| A replica without evidence waits, and only `init` founds. | `/readyz` and the commands' exit statuses, and then every earlier request. |
| A reply has the text of one revision, and a rollout fails none. | Each token names its attempt, and thereby its server. |
| Each line of a batch has one record. | The output and error files. A batch's creation is repeated with its key. |

## Method

The client, the recording servers and the checker share no code with the product. Half of the calls used HTTP/2, a fifth of the keyed
ones had a concurrent copy, and a quarter of the streams were dropped on purpose. Up to three scenarios shared four cores of a busy machine.

Replicas were killed, paused, stopped, wiped, given old disks, and cut off from one peer, from all or from the servers. A power loss
also deleted the sync marker. Whole partitions, front ends, sidecars and servers were killed and paused.

| Scenario | Runs | Accepted | Faults |
| --- | --: | --: | --: |
| Overload with fallbacks, tiers, deadlines, embeddings and reloads, and then faults | 3 | 9,808 | 90 |
| The same kinds of request in two partitions, with overlapping faults | 5 | 21,090 | 373 |
| Adding a partition and draining another, with faults | 3 | 6,990 | 86 |
| Sidecars and leaders paused for up to 2 s | 1 | 1,445 | 111 |
| An overload while every process runs only in short slices | 2 | 5,985 | 2 |
| Rollouts beside a rolling restart, and whole revisions that leave at once | 4 | 5,171 | 81 |
| Restoring all partitions, or one beside a running one | 3 | 1,891 | 7 |
| Power losses after which one, two and three of five replicas stay down | 1 | 660 | 3 |
| Founding after the loss of two disks, of all, and of the last copy | 2 | 237 | 3 |
| The upgrade from 0.4, followed by faults beside its sidecars | 2 | 3,058 | 34 |
| 20 voters of 0.4, upgraded and divided into four partitions | 1 | 1,145 | 22 |

The record has 57,480 accepted requests, 4.0 million events, 19,677 resumptions, 5,148 continuations, 11,203 answers of 429, 1,192 overflows,
4,274 own deadlines, 7,009 embedding and rerank results, and 5,040 lines of batches. A further run made 58 single calls, such as to a
provider that always refuses. **No promise was broken.** The only errors were 13 of `server_lost`, all in pinned streams under faults.
In one overload, 71% of the flex calls, 22% of the normal ones and none of 91 with high priority were refused.

Two controls show that the check can fail. Servers that repeat a token in each continuation caused 19 violations. A build without the
start lease began 13 attempts after their successors under 60 pauses, against none under 111 with it.

After both fixes below and the release's other late changes, every scenario ran once more. No promise was broken in 17,461 accepted
requests under 270 faults. Four pinned streams ended in `server_lost`, and one keyless request whose client had been stopped was cancelled.

## What was wrong

1. **A lagging replica released the last sidecars of a revision.** This is one cause of a churn run that does not end, which recurred with
   1,000 servers on four cores: one stream had begun on the last old server 0.1 s before its notice, and then waited for `resume_timeout`.
   [Any one replica's release counts](leaving-servers.md), and each judged by its own copy of the requests. That copy can lag in one shard
   while the catalog's shard is current, and its summary was cached for 100 ms. One cut link reproduces it in every run. A replica now
   passes a read barrier on all shards before it releases a sidecar whose profile has no active server, which delays that exit by one
   notice, or 0.1 s. A fixed delay, as in `server remove`, would cover the cache but not the lag.
2. **`init` misdescribed lost data.** If every member had lost its data, it said that other replicas have it, or that the cluster is
   already founded. It said the latter too for a partition without disks, and on that partition it blamed an intact one. Each case now
   fails with its remedy.

## The other two observations

- **Starts after more than `max_wait`.** With the whole of `scripts/benchmark-churn --fixed` on one core, 69 requests first reached a
  server 12 to 30 s after their submission. In each, an earlier attempt had been committed but had reached no server, while starved
  sidecars missed their handshakes and health checks. An attempt whose fate is unknown counts as a start, and each such failure grants
  `max_wait` again. That is the documented limit of the first start, and it was left as it is.
- **Refusals under churn.** With `--leader-faults`, 100 servers refused nothing, and 300 and 1,000 servers refused 36 and 432 of 9,660 and
  3,201 requests. Every logged cause was `cpu`, in bursts while groups of servers restarted on the replicas' cores. The runs on 2,000
  servers were not repeated.

## Limits that the record shows

- Plain servers were overfilled 21 times during faults, which is a known issue. No server with a sidecar was.
- Two embedding calls got 429 after their first attempt had been lost, when no server was left for the second. Nothing ran afterwards.
- A hosted provider that has failed gets the gateway's own prompt for one token, also with `continuation: none`.

Not covered: separate machines, a lost zone, the loss of unsynced writes, TLS, the proxy, real engines and real SDKs. `server remove`
reads the same local copy as the first bug, on the catalog's leader. In a simulation that leader gave up the catalog 2 s after the cut, and nothing failed.

## The earlier reproductions

Of 65 scripts that once showed a lost or wrong result, a leak or a blocked recovery, 50 passed unchanged. Thirteen of the others depend on
defaults that this release has changed, and two needed HAProxy or nginx, of which one depends on such a default too. All 15 passed with
those programs, and with `cache_isolation: assume`, `continuation: probed`, or a mock that also answers without a stream.
