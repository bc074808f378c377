# A restart failed pinned replies that awaited a context length

**Found by** a model-run test of the fix in bug-grant-misses-longer-context.md, which caused it.

**Symptom.** Pinned streams had filled their context while a server of unknown length was down. A rolling restart then
ended them in `server_lost`, although all their tokens were committed.

**Cause.** The leader released the attempt while it waited, so only its own memory had the end of the reply.

**Fix.** The attempt of a pinned reply stays with its runner, from which the next leader reads the end.

**Cost.** A stopping replica waits for that result, for up to 90 s.

**Test.** `TestPinnedReplyThatAwaitsContextLengthSurvivesRestart`.
