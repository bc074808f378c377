# Calls with `previous_response_id` loaded the conversation outside every budget

**Found by:** a model-run stress test.

**Symptom:** 1,000 calls of 150 bytes that continued a prompt of 30 MiB took a replica to 6 GiB.

**Cause:** a call reserved the size only after it had loaded the prompt and rendered the reply, and its other loads went
on after a refusal.

**Fix:** a call reserves twice the prompt's size first, renders a large reply within the memory for large results, and
stops at its first error.

**Test:** `TestPreviousPromptIsNotLoadedWithoutMemoryForIt`.
