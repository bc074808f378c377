# A test assumed that 600 requests always eject a faulty server

**Found by:** CI, in which `TestEjectedServerReturnsWhileAnotherCellLeases` failed in about one run of 20.

**Symptom:** the test counted 50 healthy servers during the fault instead of 49.

**Cause:** the test was wrong. An ejection takes two failures. After the first, the scheduler avoids the server on
purpose, so it gets a second request only when random load overflows a home.

**Fix:** the load continues until the ejection, for at most 6,000 requests. Both assertions are unchanged, and the rule
`probe-gets-a-request` still fails the test when it is mutated.

**Test:** the test itself, 1,000 times in a row.
