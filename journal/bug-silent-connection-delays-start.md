# A request on a silent connection starts after 20 s

**Found by** a model's reading of the stall detector, for [another bug](bug-interrupted-connection-reused.md).

**Symptom.** If one connection to a healthy server delivers nothing, its request moves after 20 s, although `max_wait`
is 10 s.

**Cause.** The server answers the detector's probe on another connection. The detector concludes that the earlier
request has a slot, and allows for a long prefill.

**Open.** No fix has been tried. A shorter timeout would also abort real prefills of that length, which send nothing
either.

**Test.** `TestRequestOnSilentConnectionMovesWithinMaxWait` is expected to fail.
