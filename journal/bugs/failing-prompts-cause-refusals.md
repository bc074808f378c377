# Requests that fail everywhere make a small pool refuse others (open)

**Found by:** a model-run test of the clients and connectors.

**Symptom:** 12 clients sent images to a text model on llama.cpp, which answers 500. An almost idle pool of 8 slots then
refused half of the ordinary requests.

**Cause:** each such request takes about 4 s for its five attempts, and admission counts it as needing a slot for all
that time. Until it has failed, it looks like a good request whose servers have crashed.

**Fix:** none. Two were tried in a simulation in which 18 of 27 ordinary requests were refused. Not counting a waiting
request after its second failure left 4 of 19 refused, but the others then waited for about 2.5 s, and a pool that
failed everything accepted more requests. Also freeing the slot of a failed attempt at once brought the refusals back.

**Test:** `TestFailingPromptsCauseNoRefusalOfOthers` is expected to fail.
