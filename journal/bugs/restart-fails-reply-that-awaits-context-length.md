# A restart failed pinned replies that awaited a context length

**Found by** a model-run test of the fix in grant-misses-longer-context.md, which caused it.

**Symptom.** Pinned streams had filled their context while a server of unknown length was down. A rolling restart then
ended them in `server_lost`, although all their tokens were committed.

**Cause.** The leader released the attempt while it waited, so only its own memory had the end of the reply.

**Fix.** The attempt of a pinned reply stays with its runner, from which the next leader reads the end.

**Cost.** A stopping replica waits for that result, for up to 90 s.

**Test.** `TestPinnedReplyThatAwaitsContextLengthSurvivesRestart`.

**Open.** A crash of that replica during the wait, or a `shutdown_grace` shorter than the wait, still ends the reply in
`server_lost`, which commit 51a94f1 completes. Not waiting would instead report a truncated reply as complete in a pool
with mixed contexts, and that is worse. `TestPinnedReplyThatAwaitsContextLengthSurvivesCrash` is expected to fail.
