# A prompt that was accepted for a shorter context ended in `start_timeout`

**Found by** a model's reading of the fallback to shorter contexts (bug-longest-context-cell-takes-all-requests.md).

**Symptom.** The shorter servers rejected a prompt whose estimate fitted them, while the longest were down or full. Of a burst
of 150 such requests, 136 were accepted and then failed.

**Cause.** The fallback let admission count on servers that fitted only the estimate.

**Fix.** Admission counts only the servers that fit twice the estimated prompt. An admitted request may still run on a shorter
context, but counts against the longer ones until its first token. So idle servers of that cell still fill.

**Cost.** A prompt over half of the shorter context gets 429 while the longer servers are down or full of pinned replies. Such
prompts are admitted only as fast as those servers could start them, and only by their cells.

**Open.** A prompt can have more than twice its estimate. A margin of one token per byte would refuse prompts at a quarter of
the shorter context. An exact count needs a call of the engine before admission, which a `generic` server does not offer.

**Tests.** `TestUnderestimatedPromptSurvivesOutageOfLongestContext`, `TestBurstOfUnderestimatedPromptsIsServedOrRefused` and
`TestLongPromptsFillIdleServersWithShorterContext`. `TestPromptOfOverTwiceItsEstimateSurvivesOutageOfLongestContext` is
expected to fail.
