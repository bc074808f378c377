# A change of a model's default penalty goes unnoticed

**Found by** a model-run test of the operator's tools, with SGLang.

**Symptom.** After the server was restarted without its default penalty, every reply stayed pinned. A penalty that a
restarted server gains is not noticed either. By the code, the gateway then keeps sending the neutral value.

**Cause.** A pool has one `SamplerProfile`, which only the probe that turns continuation on sets.

**Open.** A prototype [repeated the probe](failed-probe-is-permanent.md) after the first reply of an unverified
server, and passed the test below. It was discarded because it gave wrong answers during a rolling restart: with two
mock servers, the one that still had the penalty was then sent `repetition_penalty: 1`. `CanPreempt` and the next
attempt also read the pool's current profile, so a reply could change its penalty at a cut. A fix needs a profile for each
server, and must store the one with which each reply began. Restarting all replicas makes them probe again, if the
earlier result is over an hour old or they are all stopped together.

**Test.** `TestRemovedDefaultPenaltyAllowsPreemption` is expected to fail.
