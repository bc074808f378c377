# The request lifecycle as a state machine

## Problem
A request's live state was implicit. `job` had 41 methods, 15 Booleans, 13 atomics and two mutexes, and seven kinds of goroutine used it.
Six of its safety conditions could be disabled together without failing a default test, and the package's own tests covered 14% of it.
The runner was about to add another source of events.

## Options
| Option | Verdict |
| --- | --- |
| Keep the goroutine per request, and name its states | Not built. The order of a preemption, a pin and an end would still be decided by locks, which no test can enumerate. |
| One event loop per shard | Not built. A read from disk, or one shard's 5,000 streams, would delay every first token. |
| A pure `Step(now, event)` per request, run on a serial queue that has a goroutine only while it has work | Chosen. |

We had planned a step that changes no behavior, followed by the runner. We did both at once, because half of the old states existed only for the
handover and the early dispatch, and would have been modelled in order to be deleted. The existing simulation was the check instead: of its scripted
tests, five failed at first. Three needed the attach to a peer's runner, which did not exist yet, and one asserted that an unread keyed request yields, which
had been found to starve background requests. One was a real fault, described below.

Tokens do not pass through the machine. The runner delivers updates in order and its end last, and the machine proposes an attempt's end only after
that, so no lock orders output against records. The one decision that must be atomic with output, whether a reply pins or is preempted, moved to the
runner, which alone knows what is in flight.

`testdata` has 41 scenarios. `TestRandomEventOrders` plays the log, the cell and the runner, checks each effect against their contracts, and changes the leader at any
point, with or without the record in flight. 20,000 orders take 3 s and reach 95% of the statements. It found no fault in the machine as first written, so we
checked that it can: it fails on each of four mutations in `test/mutation/rules/lifecycle.yaml`.

## Wrong guess
An attempt that can be attached needs no wait for the continuation probe. But a restarted replica can "attach" to its own earlier runner, learn that the
attempt is unknown, and then start the next one before the probe has a result, which pins a reasoning reply. Every inherited request without a token now waits.

## Slots
A cell used to withhold all slots of a deposed leader, leases included, because that leader might have dispatched anything. With dispatch after the commit,
the log shows every connection. A successor reports each open attempt as running, if it can attach, or as an orphan of the replica that started it, and
only orphans are withheld. A replica states that its connections are closed only when its runner has no detached attempt. Before, the slots of attempts
that an old leader kept were granted twice if nobody adopted them.

## Rules that changed
| Case | Before | Now | Rejected alternative |
| --- | --- | --- | --- |
| A server answers 400 | Final, so one misconfigured server of two failed 33 of 40 valid requests | Final once a second server agrees | Asking again only after an unproven server: one with a smaller context rejects only some requests |
| A prompt crashes each server | All four died | It fails after two crashes without a token | Counting any two failures: the 15 other replies of each crashed server, and any request in a lost zone, would fail too |
| The body store is still indexing | `prompt_lost` after 60 s | The request waits without a slot | A longer timeout |
