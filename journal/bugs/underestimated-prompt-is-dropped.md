# A prompt that was accepted for a shorter context ended in `start_timeout`

**Found by** a model's reading of the fallback to shorter contexts (longest-context-cell-takes-all-requests.md).

**Symptom.** The shorter servers rejected a prompt whose estimate fitted them, while the longest were down or full. Of a burst
of 150 such requests, 136 were accepted and then failed.

**Cause.** The fallback let admission count on servers that fitted only the estimate.

**Fix.** Admission counts only the servers that fit twice the estimated prompt. An admitted request may still run on a shorter
context, but counts against the longer ones until its first token. So idle servers of that cell still fill.

**Cost, an open bug.** A prompt over half of the shorter context gets 429 while the longer servers are down or full of pinned replies. Such
prompts are admitted only as fast as those servers could start them, and only by their cells. With 24 idle slots, two of
them on the longest context, 2 of 24 such prompts were served at intervals of 1 ms, 12 at 50 ms, and all at 100 ms.

The fix lowered the prompts of two tests from 600 to 300 tokens, and its new test sent one prompt every 150 ms. A second
model read that as weaker, and restored 600 tokens and 50 ms as `TestPromptOfOverHalfTheShorterContextFallsBack` and
`TestBurstOfLongPromptsFillsIdleServersWithShorterContext`, which are expected to fail. Admission without the margin was
the previous state, and broke a promise. The first of these tests and `TestUnderestimatedPromptSurvivesOutageOfLongestContext`
send the same prompt to servers that list the same lengths, and need opposite answers. So no rule on the estimate passes both.

**Open.** A prompt can have more than twice its estimate. A margin of one token per byte would refuse prompts at a quarter of
the shorter context. An exact count needs a call of the engine before admission, which a `generic` server does not offer.

**Tests.** `TestUnderestimatedPromptSurvivesOutageOfLongestContext`, `TestBurstOfUnderestimatedPromptsIsServedOrRefused` and
`TestLongPromptsFillIdleServersWithShorterContext`. `TestPromptOfOverTwiceItsEstimateSurvivesOutageOfLongestContext` is
expected to fail.
