# A request timed out behind pinned replies that became slower

**Found by** a model's reading of the documented limits.

**Symptom.** A queued request ended in `start_timeout` if the pinned replies ahead of it became ten times slower.

**Cause.** Admission counted on their ends within twice the forecast time. No preemption corrects that forecast.

**Fix.** Admission does not count on such an end within the first 10 s of `max_wait`, so with the default it accepts
nothing behind pinned replies. Instead each decision waits up to 2 s for a slot. The cost is that a pool full of pinned
replies with small token limits absorbs a backlog of 2 s instead of 4.5 s, and that its 429s come up to 2 s later. Twelve
simulated workloads, three seeds each, gave unchanged figures.

**Open.** A longer `max_wait` still queues behind pinned replies, and any such queue has a slowdown that breaks it. Only
refusing would avoid that, and it would leave `policy: fcfs` and `continuation: none` without any queue.

**Tests.** `TestRequestBehindSlowedPinnedRepliesIsRefused` shows the fix.
`TestLongMaxWaitSurvivesSlowdownOfPinnedReplies` is expected to fail.
