# Behind the proxy, a request ran after its 429

**Found by:** a model's reading of the manual, which listed it as a limit. A model-run test then showed it on real
processes.

**Symptom:** the proxy left a paused replica, and passed on another replica's 429. The first replica then stored and ran
the request. Likewise, a repeated `DELETE` answered 410 although it had succeeded.

**Cause:** the proxy passed on the last attempt's answer as if it covered all attempts. It also missed the repetition
that net/http makes when a reused connection breaks, and the kernel kept retransmitting the call of a closed connection
through a partition.

**Fix:** after any transmission with an unknown effect, a 429 becomes 503 with the same `Retry-After`, and the 410 of a
`DELETE` becomes its success. Connections to replicas close with a reset, which discards unsent data. The cost is that
overload during a failover is reported as 503.

**Test:** `TestRefusalAfterAttemptInDoubtIs503`, `TestAbandonedCallDoesNotArriveAfterAPartition` and
`TestRepeatedDeleteSucceeds`.

**Load balancers:** the shipped files leave the proxy's retries to the proxy (`TestProxyLeavesRetriesToLengthwiseProxy`).
After they have repeated another client's keyed call, they turn a 429 into 503 too. HAProxy reads its count of retries,
which includes refused connections, and nginx replays in a location of its own. `TestProxyPassesOnNo429AfterReplay`
shows it.
