# The durability of a large body rested on timers

**Found by** a model's reading of the code, and reproduced in virtual time.

**Symptom.** A request could be accepted with its body on a minority, or be logged with its body on no replica.

**Causes.**

- A leader trusted a confirmation for 2 s, and a replica with a new disk waited for the same 2 s. A leader whose clock
  stood still counted the lost copy.
- That replica did not wait at all for a leader whose port refused connections, as a firewall also does.
- During a commit of minutes, sweeps erased the chunks. The leader stored them again, unless it failed first.

**Fix.** A majority always confirms the body again after the commit. A replica that loses its disk later finds the
request in its repair, so an accepted request depends on no clock. The confirmation before the proposal now lasts 1.5 s,
and a refused connection no longer shortens the wait. The leader renews the chunks of a pending commit on every voter.

**Cost.** The acceptance of a body over 16 KiB takes one more round trip between the replicas, which overlaps the
server's prefill. A replica that starts while a voter is down is ready after 2 s at the earliest.

That round trip at first made submissions time out on links of 350 ms and more, as a model-run test of the fix showed. A
submission with an upload therefore has 4 s more, which `TestLargeBodyIsAcceptedOverSlowLinks` checks.

**Tests.** `TestLeaderWithStoppedClockCountsNoLostCopy`, `TestRefusedConnectionRevokesNoConfirmation` and
`TestChunksOutlastSlowCommit`.
