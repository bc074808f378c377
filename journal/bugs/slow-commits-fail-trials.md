# A healthy server failed every trial while commits were slow

**Found by:** simulation, in 2 of 160 seeds that had links of 300 ms in every round.

**Symptom:** A server that had recovered was ejected again and again with the cause "probe is silent", for over 90 s.

**Cause:** A trial had 1 s from its grant to its first token, unless the pool's mean prefill was longer. The grant, the
commit of the start and the report of the token alone took longer than that.

**Fix:** The request of a silent trial moves to another server. The time that it needs there beyond its prefill is added
to the timeout of the cell's next trials. A timeout that grows with the backoff was set aside, because a hung server
would then hold each trial longer on fast links too.

While commits are slow, a hung server can hold a trial for up to 3 s more.

**Test:** `TestEjectedServerReturnsWhileCommitsAreSlow`.
