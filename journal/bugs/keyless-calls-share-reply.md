# Two keyless calls shared a reply behind a rejecting firewall

**Found by** a model's reading of the code, and repeated on real processes.

**Symptom.** While a replica's peer connections were rejected for 0.9 s, the retry of another call with an equal body took
the request of a call that still waited there. Both got status 200 and the same reply.

**Cause.** A refused connection counted as proof that the replica had exited.

**Fix.** The retry commits a claim to the request's shard, which applies only before the result. A replica that is still
alive therefore sees the claim no later than the result, and answers its own call with 503 and no ID. A claimed request is
not handed from one replica to another. The claim is a field of a `Stop` record that earlier releases ignore. Trusting no
refusal was not chosen, because every call on a crashed replica would then be generated twice.

**Cost.** Such a retry takes one more commit. A replica of commit 51a94f1 ignores claims until it is upgraded.

**Test.** `TestKeylessCallsShareNoRequestWhilePeerConnectionsAreRefused`.
