# A client that kept reading a large result was disconnected

**Found by:** model-run tests of the client API and under stress.

**Symptom:** every read of a result or event that took over 31 s ended there.

**Cause:** one write deadline covered the whole transfer.

**Fix:** the deadline is renewed after each 256 KiB, in results and streams, over HTTP/1 and HTTP/2. That size also sets
a minimum rate, so no client holds memory indefinitely.

**Test:** `TestSteadyReaderGetsDataOfAnySize`.
