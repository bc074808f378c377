# Messages reported a full context when the context length was unknown

**Found by** a model-run review, and reproduced in a unit test.

**Symptom.** A reply ended at a server's own token limit, and the following call of `/v1/models` failed. Messages then
reported `model_context_window_exceeded` instead of `max_tokens`. A server that reports no prompt size had the same effect.

**Cause.** The test for a full context is true in doubt, so that a longer context can continue the reply. The stop reason
used the same result.

**Fix.** The stop reason requires a known context length and prompt size. The continuation still follows in doubt.

**Cost.** If that call fails for a reply that has really filled the context, Messages reports `max_tokens`.

**Test.** `TestUnknownContextUseIsNotReportedAsFilled`.
