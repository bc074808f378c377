# A new turn after an assistant's message failed or changed when it was preempted

**Found by:** a model-run test with vLLM and SGLang.

**Symptom:** A template that requires alternating roles rejected the continuation. SGLang rendered the client's last
message as the user's in the first attempt, and as the assistant's in the second.

**Cause:** The prefix became a second assistant message in a row, which the probe does not try.

**Fix:** Such a reply is pinned, or withheld if it is not streamed. llama.cpp always continues a final assistant
message, so it is exempt.

**Test:** `TestNewTurnAfterAssistantMessageIsPinned`.
