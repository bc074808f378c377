# A new cell restarted a pause

**Symptom.** In a full-size `burst`, one report had 87.8 s between two tokens, against a `max_pause` of 60 s. Three requests
reached a full server in the same run.

**Cause.** The report had resumed after 44 s, and its cell moved 0.2 s into the prefill. A new cell knew only the token
count of a running job, so it took the attempt for an old one, preempted it, and counted a new pause from then. It also knew
nothing of the slots that had just been closed, which their servers still held.

**Fix.** A snapshot carries the token count at which each attempt began, and the session's recently closed slots. The
scheduler treats an adopted attempt like its own. A new leader takes that count from the attempt's record.

**Remains.** The closed slots of the shard that moves with the cell are lost with its session.
