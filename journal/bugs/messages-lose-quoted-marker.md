# On SGLang, a Messages reply lost the text after a quoted opening marker

**Found by:** model-run tests with SGLang.

**Symptom:** Without `thinking`, "Models write<think> when they begin." arrived as "Models write". After a prefill with
`thinking`, the rest arrived as thinking. A prefill without a thinking block got an empty answer from the tiny model.

**Cause:** SGLang takes the first opening marker of each request for the start of reasoning, and in these requests the real
one is in the prompt. The gateway's empty block also lacked the line feeds that the model's template writes.

**Fix:** A prefill with `thinking` is sent with `separate_reasoning: false`, and its empty block has those line feeds.
Without `thinking`, reasoning that follows text is relabeled as text, with its markers.

**Cost:** None was found.

**Test:** `TestMessagesPrefillDisablesReasoningParserOfSGLang`, `TestMessagesPrefillWithoutReasoningFollowsEmptyBlock` and
`TestMessagesWithoutThinkingKeepsQuotedMarker` fail without the fix.

**Open.** SGLang sends nothing for a quoted empty block (`TestMessagesWithoutThinkingKeepsQuotedEmptyBlock`). Disabling its
parser without `thinking` too would show the whole reasoning of a model that ignores the switch.
