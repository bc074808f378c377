# A full queue timed out if the survivors' logs differed by an entry

**Found by** repeated runs of `TestFullQueueSurvivesLossOfServerAndCellHostOnSlowLinks`.

**Symptom.** In 6 of 160 runs the new cell started 600 ms later than usual, and 10 of its 112 requests ended in
`start_timeout`.

**Cause.** The lost leader's last append had reached only one follower. The other rejected the new leader's first append,
so the first commit took two round trips.

**Fix.** A pre-vote names its sender's last index. A new leader sends the entries after that index at once, without
waiting for the rejection. 200 of 200 runs then passed. The cost is one more append for each such voter. A voter that
has not campaigned, as is usual on fast links, still takes the second round trip.

**Test.** `TestLaggingVoterAddsNoRoundTripToFailover`.
