# Text replies waited for a dead server beside one that continued text

**Found by** a model-run test of an earlier fix, on real processes. It was a regression of commits cfd6fce and 2827f84.

**Symptom.** One server continued text and reasoning, and the other only text. When the first died, its replies without
reasoning stayed paused beside free slots, and ended in `resume_timeout`.

**Cause.** A cell has one `continuationTime` for each server, which a failed probe for reasoning also sets. The cell kept all
continuations from such a server while a continuing one was down or drained.

**Fix.** That wait is undone: the cell excludes a server only while a continuing one is in service, as in commit e33c474.

**Test.** `TestTextReplyContinuesOnServerThatDropsReasoning`.

**Cost.** Replies that no server in service continues block slots again, which is the open part of
`paused-without-continuing-server.md`.
