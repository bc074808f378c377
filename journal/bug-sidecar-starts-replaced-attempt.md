# A runner started an attempt just after its successor

**Found by** simulation seeds 40760 and 40796, under a check that forbade every late attempt.

**Symptom.** An attempt reached its server up to 607 ms after the leader had run the request elsewhere. Its output was
discarded, so the client got one reply, but the server did needless work. A deposed leader did the same on a plain server.

**Cause.** The checks of bug-late-start.md were made once, before the dial, the TLS handshake, the health check, the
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
refused while its process lives ends a confirmation early, and so can a round trip that exceeds its duration. Only the
server could refuse such a request, and no engine has a field for that.

**Tests.** `TestSidecarStartsNoAttemptAfterItsSuccessor`, `TestDeposedLeaderStartsNoAttemptAfterSlowDial` and
`TestLeaderDispatchesNoReplacedAttemptAfterInboundPartition` fail without the fix.
`TestDelayedLinkDeliversNoAttemptAfterItsSuccessor` shows what remains, and is expected to fail.
