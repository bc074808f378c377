# A refused connection ended the pinned replies of a live sidecar

**Found by** a model-run test that rejected a sidecar's connections for 0.3 s.

**Symptom.** Pinned streams ended in `server_lost` at once, while the engine went on generating in slots that counted as free.

**Cause.** The link took `ECONNREFUSED` as proof that the runner had exited, failed all its streams and dropped their
releases. A new leader likewise did not attach to a replica that was not connected at that moment.

**Fix.** A refusal only moves the replies that another server can continue, and their releases wait for the next
connection. A pinned reply ends after a greeting with another incarnation, or after 5 s of silence.

**Cost.** After a real crash without a restart, `server_lost` arrives up to 5 s later.

**Tests.** `TestRefusedConnectionsMoveOnlyContinuableReplies` and
`TestPinnedReplyOnPlainServerSurvivesShortLossOfItsReplica`.
