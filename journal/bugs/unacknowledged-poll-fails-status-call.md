# A status call got 503 because its poll was not acknowledged

**Found by** a model's review of the [fix for lost polls](poll-lost-with-replica.md).

**Symptom.** A status call for a live keyless request failed after a successful read, if the leader was of commit 1367318
or became unreachable.

**Cause.** The call returned the error of the poll command. Commit 1367318 has cluster version 4, but answers an unknown
command with `NOT_LEADER`.

**Fix.** The call waits for the acknowledgement, and returns the state that it has read either way. The poll is now a field
of a command that cancels no request, which every earlier leader acknowledges after it has received the preceding report.
Treating `NOT_LEADER` as success would have lost the polls that arrive just after an election.

**Cost.** A status call can wait 4 s for the acknowledgement. If its replica is cut off between the read and the poll, the
client is not told that this call has not extended `abandon_after`.

**Tests.** `TestUnacknowledgedPollFailsNoStatusCall`, `TestLeaderThatIgnoresPollFieldAcknowledgesCommand`, and
`TestOldLeaderFailsNoStatusCallDuringUpgrade` with a build of commit 1367318 as `-old-binary`.
