# A changed engine option left a full pool without a probe result

**Found by** a model-run test of [an earlier fix](reasoning-preempted-without-support.md), on real processes.

**Symptom.** A rolling restart added `engine: vllm` while long replies filled all slots behind sidecars. Afterwards all
replicas reported `continuation: auto`, and 6 of 6 new replies with reasoning ended in `server_lost` when their servers restarted.

**Cause.** That fix discarded every result of a peer with other options. The first restarted replica probed outside the
scheduler's slots, found none free, and gave up. The other replicas adopted its inconclusive result.

**Fix.** A starting replica adopts its peers' result again, whatever their options. Two restrictions remain for a peer with
other options. A running replica ignores its results that confirm reasoning, and no replica takes its list of negative
results, which would defer the repeated probe.

**Test.** `TestReplicasWithNewEngineOptionKeepProbeResultOfFullPool`.

**Cost.** If the new options make reasoning continuable, it stays pinned until a reply with reasoning has finished and the
repeated probe has passed.

**Open.** If the new options make reasoning uncontinuable, the adopted result is wrong until the servers have failed the
probe, and the replies that are paused before then end in `continuation_unsupported`. Probing at startup prevented that,
but caused the bug above with correct options. `TestReasoningSurvivesEngineOptionThatCannotContinueIt` is expected to
fail. By reading, a negative result under the old options can also overwrite a positive one during the rolling restart.
