# A replica missed the result that turned continuation on

**Found by** a model's reading of the code, and reproduced in the simulation.

**Symptom.** A replica whose peer connections were closed while a repaired server passed the probe kept
`continuation: none`, unlike the others.

**Cause.** Each replica broadcasts that result once, and a message to a disconnected peer is dropped.

**Fix.** While a probe has turned a channel off, a replica asks one random peer for its result every second. It adopts
only a result that is newer than its own and less than an hour old. A sidecar whose result is lost repeats its probe
after 5 minutes, as before.

**Test.** `TestReplicaThatMissedRepeatedProbeContinuesReplies`.

**Cost.** Each such pool causes two small messages per replica and second. That includes a model whose reasoning cannot
be continued.
