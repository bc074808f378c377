# A sidecar keeps the pinned attempt of a failed request

**Found by** a model's reading of the code, and then reproduced on real processes.

**Symptom.** A sidecar was cut off until its pinned reply ended in `server_lost`. The leader was killed, and the link was
repaired. The engine still generated 20 s later. With a live leader it stopped.

**Cause.** Only the leader's memory holds the pending release, and its successor visits only unfinished requests. A
sidecar has no log, so it keeps a pinned attempt for up to 10 minutes, as it must during a loss of the majority.

**Fix.** Every 5 s, a sidecar names each attempt without a leader to all connected replicas. A replica releases it if its
log has reached a later term than the attempt's, and does not show it as open. Without the first condition, a lagging
replica would end an attempt that it has not applied yet. A shorter timeout was not chosen, because it could end replies
whose leader attaches late. A replica of commit 51a94f1 ignores the message.

A model-run test of the restore procedure found the same cause: the lost cluster's pinned replies filled the slots, and new
requests ended in `start_timeout`. Terms of another cluster ID cannot be compared, so only the shard's leader releases such
an attempt, in its own term. An attempt that the restored log shows as open is attached to as before. The first version
released at once, which ended the replies of a second live cluster during its outage. It now waits until a start lacks a slot.

`server drain` does not wait for such an attempt if the restored log lacks it. That is no bug: the drain protects this
cluster's requests, and none of them can read that output. It does wait for an attempt that the log shows as open, which
`TestDrainWaitsForPinnedReplyThatSurvivesForcedMembership` checks.

**Tests.** `TestSidecarStopsFailedPinnedAttemptAfterLeaderCrash`, `TestSidecarStopsPinnedAttemptOfLostCluster` and
`TestLaggingReplicaTakesNoAttemptForClosed`.
