# A request on a silent connection starts after 20 s

**Found by** a model's reading of the stall detector, for [another bug](interrupted-connection-reused.md).

**Symptom.** If one connection to a healthy server delivers nothing, its request moves after 20 s, although `max_wait`
is 10 s.

**Cause.** The server answers the detector's probe on another connection. The detector concludes that the earlier
request has a slot, and allows for a long prefill.

**Fix.** A shorter timeout would also abort real prefills, which send nothing either. TCP can tell the two apart, so
connections to servers have a `TCP_USER_TIMEOUT` of 5 s. It also ends a request whose large body the server does not
read for that long.

**Open.** A proxy that acknowledges a request and then drops it still looks like a prefill.

**Tests.** `TestOnlyUnacknowledgedRequestTimesOut`. `TestRequestOnSilentConnectionMovesWithinMaxWait` has the open case,
and is expected to fail.
