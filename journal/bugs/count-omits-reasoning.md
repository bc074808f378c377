# `count_tokens` omitted earlier reasoning on vLLM

**Found by:** a model-run test with vLLM.

**Symptom:** The count was 25 for a conversation of 86 input tokens.

**Cause:** vLLM renames `reasoning_content` to `reasoning` for a generation, but not for `/tokenize`.

**Fix:** The counted messages have both fields.

**Test:** `TestCountedMessagesHaveBothReasoningFields`.
