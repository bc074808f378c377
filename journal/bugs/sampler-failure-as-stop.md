# A failure of SGLang's sampler completed the reply

**Found by:** a model-run test with mock servers, after public reports about other gateways.

**Symptom:** A reply ended as completed after 4 of 10 tokens, with a stop sequence that the client had not sent.

**Cause:** SGLang reports a token outside the vocabulary as `stop`, with `matched_stop: "NaN happened"`.

**Fix:** That chunk fails the attempt, so the reply is continued.

**Test:** `TestSamplerFailureIsNotStop`.
