# A test's client copied the whole reply for every token

**Found by** CI, in which `TestClientThatDoesNotReadBlocksNobody` failed under the race detector on a loaded machine.

**Symptom.** The stream ended without `[DONE]` after 72 s, and the test did not print the read error.

**Cause.** The client of `test/cluster` appended each token to a string. For this test's 40,000 tokens it copied several
gigabytes, and with little CPU it reached its own timeout of one minute. The gateway was not at fault.

**Fix.** The client appends to a byte slice, and logs the error that ends a stream. The workload is unchanged, and
so is the timeout of one minute for a whole stream. A timeout for each event would pass a stream that only trickles.

**Test.** On one core beside eight busy loops, the old client failed two of three runs, both after 72 s. With the byte
slice alone, all three passed, in 41 to 54 s.
