# A preempted reply called its tool less often

**Found by:** a model-run test with vLLM.

**Symptom:** Where the model calls a tool in half of its replies, 10 of 80 preempted ones did.

**Cause:** The check for hidden first tokens discards a continuation that starts with several tokens in one chunk, as
every call does. The requests that followed drew new samples, while a start with a plain word was kept at once.

**Fix:** Those requests share one `seed`, unless the client has set its own, so they repeat the discarded sample.
Accepting every call instead would let a parser turn a bracket in the text into one. The cost is seeded sampling for
continued answers on vLLM, which was not measured on a GPU.

The seed is a hash of the request's ID and the prefix. With a random one for each attempt, further preemptions inside the
call still drew again. The first cut inside a call always does, because no seed reproduces the middle of a sequence.

A server that rejected `seed` at first got no sample, and lost text before a bracket. The sample's request now drops a
rejected field too, which `TestCutBeforeBracketKeepsTextOnStrictServer` shows.

**Test:** `TestStartCheckKeepsProbabilityOfCall`.

Sending a seed to `generic` servers was undone, because a strict mock then rejected every continuation.
`TestGenericServerKeepsProbabilityOfCall` is the expected failure.

Without a seed, the gateway can only keep the first draw or replace it. A real call and text that `llama3_json` has taken
for one arrive as the same bytes, so keeping it makes quoted JSON runnable. Drawing until the start is again a call or a
bracket has no bias, but no bound on its requests either.
