# A keyless retry could not follow a claim or a handover

**Found by** a model-run test with OpenAI's Python SDK, and by reading the code.

**Symptom.** A call's replica failed, retry 1 claimed the request and timed out, and retry 2 on a third replica started a
second generation. So did a retry after the crash of a replica that had received the request in a handover.

**Cause.** A claim named a replica, so no other could deliver the request. A replica that had handed a request over also
vetoed every later claim.

**Fix.** A claim is the replica's name with a random suffix, and a handover passes it on. A call delivers only if it holds
the last claim in the log. A retry that receives a revoked claim discards it and searches again. From cluster version 4
on, a past handover vetoes no claim, because that claim also revokes a handover in flight.

Committing a new claim for each handover fails once the request has ended. Passing on only the name lets two calls share
a reply if that replica claims the request again.

**Cost.** A command has one more field. A claim that overtakes a handover costs the other retry a 503.

**Open.** Below cluster version 4, the veto stays. A recipient of commit 51a94f1 ignores claims, and reports the same state
after a restart as during a handover in flight, so lifting the veto could give one reply to two calls.
`TestRetryTakesRequestOfRestartedRecipientBeforeUpgradeIsFinalized` is expected to fail.

A leader of commit 1367318 omits the suffix, and such a claim is not passed on, because the same replica's next claim would
not revoke it. A retry on another replica must then claim the request again, which it cannot do after the request's end or
below cluster version 4. `TestRetryTakesRequestThatWasClaimedUnderOldLeader` is expected to fail. Passing the claim on
after the end would be safe, but would serve only that commit, whose own replicas pass on no claim, so it was not built.
Commit 51a94f1 commits no claims.

**Tests.** `TestKeylessRetryAttachesToClaimedRequest` and `TestKeylessRetryAttachesAfterRestartOfHandoverRecipient` fail
without the fix. `TestSecondClaimOfOneReplicaRevokesItsHandover` fails with a constant suffix.
`TestClaimWithoutSuffixIsNotHandedOver` covers the earlier leader.
