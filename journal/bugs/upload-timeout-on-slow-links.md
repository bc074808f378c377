# Timeouts cut an upload that makes progress (refuted)

**Found by** a model's reading of the code.

**Result.** The timeouts do cut it, but that breaks no promise. In the simulation, a keyed body of 16 MiB was sent over
links of 256 KiB/s. Each call got 503 after 16 s, before any acceptance. Chunks that have arrived are kept, so the upload's
timeout of 30 s lost no progress, and the fifth try at the leader was accepted. Through a follower, all eight tries got
503, because the body is forwarded anew each time. A call needs a bound so that its client can try another replica, and
`docs/sizing.md` now states the bandwidth that this one implies.
