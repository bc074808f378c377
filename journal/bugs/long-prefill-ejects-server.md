# A long prefill ejects a healthy server

**Found by** a model-run test of the clients and engines.

**Symptom.** On a server that suspends decoding during a prefill, ordinary streams move after 2 s and the server is
ejected. With a second server, all replies complete.

**Cause.** Each move counts as a failure, which the reply's progress on another server confirms.

**Open.** The silence looks the same as a hang. If ordinary streams waited as pinned ones do, a server that hangs with a
prompt of 100,000 tokens would hold them for 1,000 s in place of the promised 2 s.

A trial fix did not count the stalls that a running prefill explains, at 1 ms a token. It passed the test, but the
blocked server then kept getting new requests. In a simulation of 24 long replies on two servers and a prefill of 25 s,
ten short requests took 18 to 20 s instead of 0.2 s, in each of three runs. The ejection is what keeps them fast, so that
fix was discarded.

**Test.** `TestLongBlockingPrefillEjectsNoServer` is expected to fail.
