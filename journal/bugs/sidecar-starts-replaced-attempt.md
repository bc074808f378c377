# A runner started an attempt just after its successor

**Found by** simulation seeds 40760 and 40796, under a check that forbade every late attempt.

**Symptom.** An attempt reached its server up to 607 ms after the leader had run the request elsewhere. Its output was
discarded, so the client got one reply, but the server did needless work. A deposed leader did the same on a plain server.

**Cause.** The checks of late-start.md were made once, before the dial, the TLS handshake, the health check, the
probe and the token counts. The leader could give up the attempt, or be replaced, during any of those.

**Fix.** A confirmation now expires, and the runner tests it directly before each write of a generation request. In a
sidecar it lasts 300 ms from the clock value that the leader has echoed, and a leader gives up after at least 400 ms of
silence. In a replica it lasts 700 ms from the proposal or read barrier that a majority has answered, which is the
silence after which that majority elects another leader. After the expiry, the runner asks again and waits. The wait is
no stall of the server. A pinned reply does not wait, because it has no successor. No message has changed.

Without any allowance for late attempts, seeds 54094 and 54300 of the next 800 still failed. A leader that hears nobody
still gets its entries stored, until the followers replace it. If the partition heals just then, their acknowledgements
are less than 700 ms old. A commit therefore confirms nothing if the leader has lacked connections to a majority since
its proposal.

**Cost.** A request whose preparation outlasts the confirmation takes one more round trip.

**What no gateway can exclude.** A pause or a partition can hold the bytes after the test. A connection that is reset or
refused while its process lives ends a confirmation early, and so does a new leader that cannot hear the sidecar. Only the
server could refuse such a request, and no engine has a field for that.

**Tests.** `TestSidecarStartsNoAttemptAfterItsSuccessor`, `TestDeposedLeaderStartsNoAttemptAfterSlowDial` and
`TestLeaderDispatchesNoReplacedAttemptAfterInboundPartition` fail without the fix.
`TestDelayedLinkDeliversNoAttemptAfterItsSuccessor` shows what remains, and is expected to fail.

## On a congested link

**Found by** the production workload on separate machines with a saturated network: 37 late attempts among 2.7 million
requests, and 4 violations of promise 3. The first attempt reached its server 2 to 4.5 s after the request was sent.

**Causes.** Two windows remained, and both reproduce in virtual time.

- A sidecar doubled the 300 ms after each answer that came too late, so that a long round trip could not delay an attempt
  for ever. Its leader did not know that, and still gave up after 800 ms of silence.
- The clock in a connection's greeting began a confirmation, although a greeting does not end the link's silence.

**Fix.** The confirmation is a lease that the leader grants. The sidecar asks for the doubled duration, the leader's answer
carries it, and no silence ends the stream until it is over. The leader also backdates a greeting's clock by the silence so
far, which protects sidecars of 0.4 too. Those keep the first window. A usual start has no further message or field.

**Rejected.** A limit of 700 ms in the sidecar needs no new field, but nothing would start on a link with a longer round
trip. Counting the requests in the leader would cover old sidecars, but calls that are already in flight double the age too.

**Cost.** If a sidecar dies during an extended lease, its attempt moves up to 5 s after the grant instead of 0.8 s after the
last report. Nothing starts while the round trip exceeds 4.8 s.

**Not known.** The run was not repeated. Its simulated servers, which shared a process with their sidecars, were up to 3.7 s
late, so some of the 37 may have been held after the test.

**Tests.** `TestCongestedLinkStartsNoAttemptThatItsLeaderHasGivenUp` and
`TestLateGreetingStartsNoAttemptThatItsLeaderHasGivenUp`.
