# On SGLang, a JSON answer that quotes the opening marker failed after a cut

**Found by:** a model-run test with SGLang.

**Symptom:** After a cut in its reasoning, such an answer ended in `server_lost` if it was streamed or had logprobs. Commit
1367318 completed the same replies, so this was a regression of 729acce.

**Cause:** The continuation stops at the marker, and its answer must then be generated again. That is impossible once the
client has seen part of it. `separateReasoning` also accepted only events without logprobs.

**Fix:** A continuation of reasoning under a grammar withholds its answer, also from a stream. `separateReasoning`
relabels chunks too.

Undoing 729acce would silently drop markers again. Disabling SGLang's parser for all such continuations would keep the
answer streamed, but every one of them would then depend on the gateway's imitation of that parser.

**Cost:** On SGLang, a streamed answer under a grammar arrives at once if its server has failed during the reasoning.
Such replies are never preempted. In return the answer survives a second failure.

**Test:** `TestMarkerQuotedUnderGrammarSurvivesCut` and `TestMarkerQuotedUnderGrammarKeepsLogprobs` fail without the fix.
`TestQuotedMarkerSurvivesCutBeforePinnedOutput` covers it on SGLang.
