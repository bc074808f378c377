# Long replies missed `max_pause` and `max_slowdown`

**Found by** a model's reading of the journal, and by simulation.

**Symptom.** On one slot that is released 2 s late, a reply paused for 60.08 s. Beside 100 closed-loop clients on 16 slots,
a reply of 400 tokens took 4.4 times its idle duration.

**Cause.** A reply became due two quanta before `max_pause`, and on fast servers that was less than one release. In a
brief overload, a reply that `max_slowdown` had made due got no slot until the queue had drained.

**Fix.** The lead is at least two release delays. Late replies keep their share in a brief overload too, which is option 4
of [late-replies.md](../late-replies.md). It was measured there to refuse 0.7 to 2.2 percentage points more of the short
requests of such an overload. A wider margin for the queued starts changed nothing, because the reply was not yet due.

**Tests.** `TestSingleSlotWithLateReleaseMeetsMaxPause`, and the replies of 400 tokens in
`TestClosedLoopDoesNotStarveLongJob`.
