# On llama.cpp as a `generic` server, a Response continues the last assistant message (open)

**Found by:** a model-run review of the [fix for llama.cpp](response-continues-last-message-on-llamacpp.md).

**Symptom:** A Response whose input ends in an assistant message gets the rest of that message instead of a new turn.

**Cause:** llama.cpp takes every final assistant message for a prefill. The gateway appends an empty user message only
if it has recognized that engine.

**Not fixed, and no fix was built.** Appending that message for every `generic` server would change the correct prompts
of all other engines. A probe could tell the two behaviors apart. `engine: llamacpp` avoids the bug.

**Test:** `TestResponseStartsNewTurnOnLlamaCppAsGenericServer` is expected to fail. Its mock starts a new turn with
`engine: llamacpp`.
