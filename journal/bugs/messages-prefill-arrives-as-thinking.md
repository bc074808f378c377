# On SGLang, the rest of a Messages prefill arrived as thinking

**Found by:** a model-run test of Anthropic's SDK with real engines.

**Symptom:** With `thinking` enabled, the continuation of a final assistant message was a thinking block without text,
and the model did not see the reasoning that was sent back. `count_tokens` was an estimate for every prefill on SGLang.
On llama.cpp, an empty final assistant message returned the reasoning and `</think>` as text.

**Cause:** SGLang appends only that message's content to the generation prompt, and its parser starts in reasoning unless
the content has the closing marker. Its `/tokenize` rejects `add_generation_prompt: false` in a prefill. The translation
counted an empty text as a prefill.

**Fix:** For SGLang, the gateway writes the message's reasoning and markers before its text, in the encoding that the
probe has verified. Without such an encoding, it switches thinking off. A count uses the same body, without
`add_generation_prompt`. An empty final message is omitted on every engine.

Switching thinking off for every prefill would drop the reasoning on SGLang, change correct prompts on the other engines,
and not help a model that always reasons. A request with its own `chat_template_kwargs`, like a chat request, is sent as
it is.

**Cost:** None was found.

**Test:** `TestMessagesPrefillFollowsClosedReasoningOnSGLang`, `TestPrefillIsCountedAsSentOnSGLang` and
`TestParseRequestTranslatesToChat` fail without the fix. `TestMessagesPrefillWithThinkingContinuesAsText` runs on the real
engines.
