# A reply in a leased slot ended at a shorter context

**Found by** a model's reading of the code.

**Symptom.** While the length of the longest context was unknown, a reply that had started on a lease ended with `length`.

**Cause.** Only the grant of a cell told that a longer context may exist.

**Fix.** A leader compares the reported context lengths when it uses a lease.

**Test.** `TestLeasedReplyAwaitsUnknownContextLength`.
