# On SGLang, a cut at a quoted marker adds a second empty block of reasoning

**Found by:** a model-run test with SGLang.

**Symptom:** After one cut, a Messages reply without `thinking` continued differently after its quoted `<think>`. The prompt
had 22 tokens instead of 20.

**Cause:** SGLang labels the continuation's first output as reasoning. The remedy for `errReasoningAfterAnswer` puts an empty
block before the prefix, although the template has already written one.

**Open.** No fix was run. Sending only `separate_reasoning: false` should repair this case. However, a model whose template
ignores the switch and opens the reasoning gives the same first output, and it needs the block: without it, the prefix
would be continued as reasoning and shown as text. The gateway does not know which kind of template a server has.

**Test:** `TestMessagesWithoutThinkingKeepsPromptAfterCutAtQuotedMarker` is expected to fail.
