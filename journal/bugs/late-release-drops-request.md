# A burst lost requests on engines that release slots late

**Found by** the checker, once it no longer passed every `start_timeout` in a run with faults.

**Symptom.** On engines that free a slot 0.5 to 3 s after a disconnect and answer 429 until then, up to 24 of 64 accepted
requests of a burst ended in `start_timeout`.

**Cause.** The slots were free in time, but the queued requests did not get them. The refusals had blocked all slots of a
server but one for a backoff of 3 s. Each refused slot then waited for a second release delay, a request waited for a slot
under release while another was free, and a preempted reply could take the first one that became free.

**Fix.** While a queued request has no slack, the cell offers again at each tick the slots that produced tokens before a
recent disconnect. It retries a refused one after a token interval, and gives none to a reply with slack meanwhile.

A first version offered every blocked slot of such a server. Beside another client that held half of the slots, it lost a
request in about one run of three, because that request tried the other client's slots until its deadline.

**Cost.** Such an engine gets more attempts to refuse, for up to 3.5 s after a disconnect.

**Tests.** `TestBurstSurvivesLateReleaseOnRefusingEngine` and `TestBurstStartsInTimeOnEngineWithUnknownReleaseDelay`.
