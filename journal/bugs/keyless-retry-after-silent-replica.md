# A keyless retry was a second generation if the first replica was silent

**Found by** a model's reading of the documented limits.

**Symptom.** An SDK's automatic retry started a new request if the replica of its first try was paused or unreachable.

**Cause.** A retry took a request only if every replica answered or refused connections.

**Fix.** From cluster version 4 on, a silent replica counts like one that has exited: the retry commits a
[delivery claim](keyless-calls-share-reply.md), which that replica applies before the result. Below version 4 it does
not, because a replica of commit 51a94f1 ignores claims. On real processes, six equal calls were retried during each of
four pauses of 1.1 to 8 s, and no two calls shared a reply, also with a paused replica of that commit.

The first version judged silence by the local link. With one link down, a retry took a healthy call's request, whose own
retry took the next: 10 of 25 equal calls got 503. Every answering peer must now confirm the silence, as
`TestKeylessRetryLeavesCallBehindOneCutLinkAlone` checks.

**That fix dropped another call.** If the retry belonged to another call with an equal body, the call on the silent replica
got 503. The test that forbade this had been deleted with the fix. Silence is no evidence that a call has ended.

| Option | Result |
| --- | --- |
| Undo the fix | Every retry after a pause generates twice again. |
| Wait a fixed time | It proves nothing, because SDK timeouts range from seconds to 10 minutes. |
| Use the timeout that the SDK announces | Chosen. |

The OpenAI and Anthropic SDKs send `X-Stainless-Timeout` or `X-Stainless-Read-Timeout`. The request stores it, and once that
time has passed since its acceptance, its first try has ended. A retry could wait in its place, so the first retry that
takes an unfinished request commits a claim, and a claim on a silent replica's request replaces no other. Node's SDKs round
the timeout down to seconds, so a call can still lose its request in the last second before it would time out.

**What cannot be fixed.** A finished or streamed reply may have been sent. Compare two histories. In one, a replica writes
the reply to call A and falls silent, and call B, with an equal body, fails before it is stored and is retried. In the
other, the replica falls silent just before that write, and A is retried. The other replicas have the same logs in both,
because no commit is atomic with a write to a client, and they receive the same bytes, because a retry does not name its
first try. Attaching gives two calls one reply in the first history, so the gateway generates twice in the second. A leader
could narrow this by revoking the delivery of each reply that ends during a silence, but every such call would then get
503 after a short pause, without any retry. An `Idempotency-Key` avoids the problem, and `lengthwise proxy` adds one.

That a key can start twice while a replica of commit f307751 runs is that replica's own behavior, which ends with its upgrade.

**Tests.** `TestKeylessRetryAttachesToRequestOfPausedReplica`, `TestKeylessCallsShareNoRequestOfSilentReplica`,
`TestKeylessRetryLeavesCallOfUnreachableReplicaAlone` and `TestKeylessRetryLeavesRetryOfUnreachableReplicaAlone`.
`TestKeylessRetryAttachesToFinishedRequestOfPausedReplica` is
expected to fail.
