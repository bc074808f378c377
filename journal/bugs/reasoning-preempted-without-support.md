# Reasoning was preempted although no server continued it

**Found by** a model-run test of the operator's tools, on real processes.

**Symptom.** After a reload had replaced all servers with ones that continue only text, 12 of 445 requests ended in
`continuation_unsupported`, and the failures did not stop. A rolling restart that added `engine: vllm` failed 18 of 463.
The removal of the only server that continues reasoning failed replies on the others.

**Cause.** A pool never lowered its verdict on reasoning, and a restarted replica adopted that verdict from its peers.
Replicas also shared results without the options under which they had probed.

**Fix.**

- When all listed servers that continue text have failed the probe for reasoning, the pool turns that channel off. The
  executor then pins a running reply with reasoning instead of preempting it. The repeated probe turns the channel on
  again, but no longer with the result of a removed server that is finishing its replies.
- A paused reply with reasoning ends in `continuation_unsupported` in such a pool. It used to be taken for a reply with a
  grammar on an unidentified engine, and was retried without end.
- A shared result names the sender's `engine` and `reasoning_markers`. A running replica with other values ignores it
  if it confirms reasoning. See [the regression](probe-result-lost-after-option-change.md) of a stricter rule.

**Tests.** `TestReasoningIsNotPreemptedAfterAllServersFailItsProbe`,
`TestRunningReasoningSurvivesLossOfOnlyServerThatContinuesIt` and `TestReasoningIsNotTurnedOnByResultOfOtherEngineOptions`.

**Cost.** The peer message has a new optional field.

**Open.** Replies that are paused before the new servers have failed the probe still fail
(`TestNoReplyIsPreemptedBesideUnprobedServer`). Results from sidecars and from earlier releases name no options, and are
accepted as before. A model-run test showed the consequence: behind sidecars, a rolling restart to `engine: vllm` turns
reasoning on in the replicas that are still `generic`, and a few replies fail. Commit 51a94f1 fails none. Discarding the
peers' results at a start avoided that, but left a full pool without any result, and was undone.
`TestReasoningIsNotTurnedOnBySidecarWithOtherEngineOptions` is expected to fail.
