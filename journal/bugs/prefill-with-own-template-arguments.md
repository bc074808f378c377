# On SGLang, a Messages prefill with its own `chat_template_kwargs` arrives as thinking (open)

**Found by:** a model-run review of the [fix for prefills](messages-prefill-arrives-as-thinking.md).

**Symptom:** If the request enables thinking through its own `chat_template_kwargs`, the rest of its final assistant
message arrives as thinking instead of text.

**Cause:** SGLang's parser starts in reasoning unless that message has the closing marker. The gateway writes the markers
only under its own template arguments.

**Not fixed, and no fix was built.** The gateway does not know what other arguments mean to the model's template. Markers
would corrupt the prompt if those arguments switch thinking off. Sending `thinking` instead avoids the bug.

**Test:** `TestMessagesPrefillWithOwnTemplateArgumentsContinuesAsText` is expected to fail, with a mock of that parser.
