# A leader with a stopped clock counted a forgotten acknowledgement

A model's reading of the code found it, and `TestLeaderWithStoppedClockDiscardsAcknowledgementsOfLostEntries` shows it.
A follower acknowledges an entry, and the leader's machine is suspended. The follower loses its disk and recovers
without the leader. The leader resumes, gets a further acknowledgement, and commits an entry that two of five hold.

Acknowledgements expired only on the leader's monotonic clock, which a suspension stops. A wider margin cannot fix
that, and neither can the wall clock, which a paused virtual machine stops too.

Every majority includes a witness of the recovery. A witness that acknowledged before its report has put the entry
under the vote floor. One that acknowledges later now first tells the leader which incarnations it has met. Those need
no order: a leader that hears of an unknown one discards what that peer has sent, and counts the peer again once it
echoes a later time. A candidacy that has counted that peer's vote counts no further one. A witness repeats the notice
before each message until the recipient echoes one of them, so a lost connection cannot lose it.

The cost is a few small messages after each restart. Expiry stays, because earlier releases drop the notice, and
because a witness that restarts knows only the incarnations that it meets again.
