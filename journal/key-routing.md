# Routing requests and keys among partitions

**Problem.** Each partition is a whole cluster with its own log and servers, and each finds duplicates only among its own
keys. Two things then pull a request in different directions. All copies of a call must meet in one place, which only the
key can determine, because another body under the same key must get 422. And the request must run where its prefix is
cached, or where its undivided pool is, which only the body determines. Partitions also join and leave under load, and
no data may be copied for that.

## Options for keys

| Option | Verdict |
| --- | --- |
| Hash the key, and store the request there | No extra message, but a conversation's turns scatter, and an undivided pool is out of reach. It is measured below. |
| Ask every partition for the key | Two copies can both find nothing, and one partition that is down stops every key. |
| The router commits a claim at the key's home, and then submits | The first design. Every refusal leaves a claim, which ties the retry to a partition that may be down by then. Trying a second partition needs a fence committed in the first, and an epoch on the claim: three commits for a request that may still be refused. |
| Commit the request as provisional beside the claim | It takes the claim off the serial path, but is a two-phase commit. A new leader would need the home in order to recover its own requests, and the lifecycle a further state. |
| The first try goes anywhere, and a retry fences all partitions | No claim, but only a proxy knows that a try is the first, and a retry needs every partition. |
| **The target's leader admits, then claims, then commits** (chosen) | A refusal stores nothing anywhere. The key's lock at the target replaces the fence. The claim runs beside the upload of a large body. It holds the slot for one more commit. |

Most requests need no claim at all. A short prompt on servers without a useful cache gains nothing from any partition,
so it goes to its key's home. The proxy writes a partition into its keys, and so chooses the home.

## The protocol

A key's *home* follows from its digest and the *key layout*. A home stores under the key a request, a claim
`{partition, nonce}`, or nothing.

1. The router selects a target, and submits with a *route*: its layout, the home, and the nonces that it knows to be void.
2. The target's leader takes the key's lock, returns a stored request if it has one, and runs admission.
3. Unless it is the home, it has the home commit a claim with a new nonce. That succeeds only over nothing or a void claim.
4. It commits the request, and releases the lock. If step 3 has failed, it releases the slot instead.
5. After a failure the router looks the key up: at the home, and then in the partition that a claim names. A request gives the
   ID, 422 or 410. Otherwise the claim is void, and the router submits again.
6. After a refusal outside the home, the router makes the same lookup before it answers 429.

**One key never starts twice.** A request is stored only at the home, over nothing or a void claim, or elsewhere after a claim
of the same submission. The home's log orders those, so it suffices that a void claim has no request and never gets one. The
router learns the nonce from the home, so the submission that made it had taken the key's lock before the lookup began. The
lookup takes that lock and then confirms its leadership. In the same term the submission has therefore ended. In a later term, the
new leader has applied all that the old one will ever commit. A repetition of the command makes a new nonce.

*Wrong guess:* the request's ID could serve as the nonce. A command is repeated under its ID after a change of leader, so a claim
that a router had just found void would have become valid again.

**A claim outlasts its key.** The key's retention counts from the end of the request, which the home does not see. A claim is
therefore kept for the retention plus a margin of an hour, and the request's leader renews it every ten minutes. If the key
expires first, the claim is simply void. If the home is out of that leader's reach for more than 50 minutes, the key is forgotten
earlier by the excess.

## Joining and draining

The first design had numbered tables, each decided by a compare-and-swap in one partition. That partition was special, and every change
needed a command. Rendezvous hashing makes the order of changes unnecessary. Each key ranks all partitions that have ever joined, and
each partition has a state that only rises: joining, active, draining, lost, retired. Layouts merge by taking the maximum.

A key's home is the first partition of its ranking that is not leaving. Its *previous homes* are the draining ones before that,
and, if the home is still joining, the following ones up to the first active one. The router asks them before it submits. Each
lookup and each write first merges the router's layout into the shard's, which is the *seal*. A shard rejects a route that misses a
join or a drain that it knows of, at apply, and a router discards a lookup whose shard knows more.

**Two routers cannot use two homes.** Let V and W be layouts with homes *a* and *b*, and let *a* rank first.

- If W has *a* as draining, its router seals *a* and asks it. V's write came before, and is found, or after, and is rejected.
- If W lacks *a*, and V has it as joining, V's router seals and asks the partitions after *a*, up to an active one. If that
  includes *b*, the same holds there. Otherwise it ends at a partition that W has as draining, and that both ask. The second
  to do so learns that its layout is outdated. Numbers are given in order, so V cannot lack *b*.
- *a* becomes active only once every shard of every other member knows it, and has no key from a layout without it. So *b* rejects W.
- *a* retires only once it is sealed and has no request, result or key.
- A fenced *a* is first *lost*. Its claims are gone, but their requests are not, so a key that ranks it before an active member is
  searched in all others. It retires once no shard has a key from before the fence. At first a fence retired it at once, and
  [such keys started twice](partition-check.md#what-was-wrong).

The empty layout is a cluster without partitions, whose keys are all at partition 0, so keys from before the division need no
special case. The configuration is no input: a replica with an outdated file answers 503, and never starts a key.

A model test runs the real router against partitions that lose replies, crash between the claim and the commit, join, drain and
stop, with views up to a minute old. 1,500 seeds passed. Removing the lookup in previous homes, the seal, the check of a reply's
layout, the lookup before a 429, or the wait before a member is active each fails within 24 seeds. It found one bug: a router with an
old view followed a claim to a partition that the view lacked, and then answered 404 for the ID. Absence of a partition now needs
a linearizable read of a shard's layout.

## Choosing the partition

A request with a valuable prefix takes the first partition, by weighted rendezvous hashing of its prefix or conversation, that is not
overloaded. The tolerated overload is a hash of the conversation, so the same conversations leave each time and find their prefix
in the next partition. A prefix that has a sixteenth of one partition's requests is spread by conversation instead.

Any other request prefers its key's home, or the replica's own partition. It leaves with a probability that rises from zero at one
standard deviation above the partition's share of the jobs. The draw is a hash of the key, so concurrent copies mostly agree.

*Wrong guess:* the cells' measured cost of a miss could decide alone whether a prefix is valuable. It is zero until the first hit, so the
first turn of each early conversation went to its key's home and the second one missed. Prompts of 2,048 tokens now always follow their prefix.

## Measurements

Each figure is one run. The commit "Add switches that compare the placements of keyed requests" has the policies and the script.

**Caches.** `scripts/benchmark-local --workload W --scale 0.02 --warm-up 40`, on 16 caching servers and a busy machine. Every request has a key.

| Setup | `agents`: cached, tokens a second | `shared-prefix` |
| --- | --- | --- |
| One partition | 97.75%, 7,431 | 97.26%, 7,927 |
| Four, with claims | 97.71%, 7,342 | 96.48%, 7,652 |
| Four, by the key's hash alone | 48.57%, 1,973 | 78.38%, 5,470 |

**The claim.** Four partitions of three replicas with one core each, on 32 cores, with the steady trace, built-in sidecars, four tokens per
chunk, even use of the URLs and data in memory. One partition ran beside each, at a quarter of the rate. The host was noisy in the first three rows.

| Placement at 1,000 requests a second | CPU per token over one partition's | Short wait p50, and one partition's |
| --- | --: | --- |
| At the key's home: no claim, but 3 of 4 streams cross partitions (chosen) | 1.12; 1.10 at 1,500 a second | 8.1 and 8.7 ms |
| In the receiving partition: 3 of 4 have a claim, and no stream crosses | 1.12; 1.07 at 1,500 a second | 10.3 and 8.1 ms |
| Every request has a claim, and 3 of 4 streams cross | 1.20 | 10.9 and 8.4 ms |
| No keys | 1.02 | 4.6 and 5.3 ms |

A claim thus costs about 0.5 ms of CPU time and 2 to 3 ms before the first token, which is one more round of commits. That is small beside the
prefill of the prompts that need it, so the two-phase design was not built. The gain of running it beside a body's upload was not measured.

A profile showed that reading all live requests for the summaries and the catalog took 6% of the CPU. The store now counts them as they change.
That gain was not timed alone, and the ratio below did not improve visibly.

**Capacity.** The same setup, with four partitions at 3.6 times the rate of one:

| Requests a second, one / four | p50, ms | p99, ms | CPU per token, µs |
| --- | --- | --- | --- |
| 275 / 990 | 6.5 / 6.1 | 45.9 / 51.2 | 17.1 / 19.9 |
| 325 / 1,170 | 8.0 / 7.4 | 52.1 / 54.7 | 15.6 / 18.1 |
| 375 / 1,350 | 10.4 / 9.2 | 65.8 / 66.0 | 14.6 / 16.8 |

The waits are nearly equal, but four partitions missed 50 ms where one met it. What stands in the way is the stream that crosses partitions:
at an equal load for each replica, a token costs about a tenth more with keys, and a fiftieth more without.

**Balance.** `burst` at scale 0.32 with times divided by 3, Zipf-distributed URLs, and half of the requests without a key. Neither run refused
or failed any of its 117,000 requests.

| Setup | Short wait p50 / p99, ms | Report slowdown mean / p99 | Slots busy while work waits |
| --- | --- | --- | --- |
| One partition of 256 servers | 3.4 / 10.1 | 1.484 / 2.000 | At least 97% |
| Four of 64 | 4.0 / 11.1 | 1.501 / 2.139 | 95.75% |

Four partitions narrowly fail those three guards. A paused report cannot use a free slot of another partition, which is the likely cause.
Both runs failed the short p99 slowdown, at 1.07. An earlier run with 12 replicas and the servers on three shared cores ran out of CPU time,
and then ended about 500 accepted requests in errors. It was not repeated with one partition.
