# A full queue timed out after the loss of a replica and a server

**Found by** simulation, with links of 300 ms between the replicas.

**Symptom.** 88 of 144 accepted requests ended in `start_timeout`, while the new cell used at most 3 of 12 free slots.

**Cause.** The cell withheld the lost leader's slots, and tested one on each server after a backoff. It took a test for
queued after 400 ms, before the attempt had even committed, and then backed off for longer. Also, one quick preemption
ended the new cell's wider margin, although those of the other replicas' leaders took a round trip.

**Fix.** If requests without slack find nothing to preempt, the cell offers as many blocked slots at once, unless the
server has just queued an attempt. An attempt is overdue only after its expected first token. A new cell keeps the wider
margin for the queue that it inherits. The cost is that more attempts can land in an engine's own queue if the orphans do
still run.

Over 48 combinations of shards, fault, reply length, link delay and engine, the timeouts fell from 689 in 24 combinations
to 176 in 8, in one run each.

**Open.** Those 8 are of two kinds.

- With five shards on slow links, a start holds a slot for three round trips, and a queue of nine short replies a slot
  cannot drain in time. Counting each turn as at least a second longer lowered the timeouts from about 37 to 12, and
  halved the queue that a healthy pool may use. That was not kept.
- The orphans of a machine without power can fill all slots for longer than `max_wait`. No replica can close their
  connections, so no queued request can start. Sidecars have no orphans.

**Tests.** `TestFullQueueSurvivesLossOfServerAndCellHostOnSlowLinks` shows the fix.
`TestFullQueueOfSeveralShardsSurvivesFailoverOnSlowLinks` and `TestQueueSurvivesOrphansInAllSlots` are expected to fail.

Simulation seed 64923 ends requests in `start_timeout` in about half of its runs, when a replica's disk fails while the
links have a delay of 300 ms. That resembles this bug, but its cause has not been traced.
