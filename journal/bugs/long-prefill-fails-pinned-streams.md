# A long prefill failed the pinned streams of other replicas

**Found by** a model-run test of the clients and engines.

**Symptom.** On a healthy server that suspends decoding during a prefill, pinned streams ended in `server_lost` after 20
s.

**Cause.** The ordinary streams stalled, which shortened the timeout. The minimum for the server's largest prefill
counted only the prompts of the same replica.

**Fix.** The cell, which knows all prompts, tells the leaders while a prefill explains the silence. Earlier releases
ignore that field. The cost is that a pinned stream on a server that hangs with a large prompt fails up to 10 ms per
token and 20 s later. Ordinary streams still move after 2 s, which can eject the server until its prefill ends.

**Tests.** `TestPinnedStreamsWaitForLongPrefillOfAnotherReplica`.
