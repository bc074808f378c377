# Requests that an engine answers only without a stream got 400

**Found by:** a model-run test with all three engines.

**Symptom:** An unstreamed request with `prompt_logprobs`, `return_token_ids`, or tools and `logprobs` got the engine's
error about streams.

**Cause:** Every attempt asked for a stream.

**Fix:** After such a rejection the attempt repeats the request without `stream`. Nothing shows its progress, so it
counts as started when it is sent, and as stalled only after 2,000 s, or 20 s on a server that is out of service.

**Test:** `TestParameterThatNeedsNoStreamIsServed`.
