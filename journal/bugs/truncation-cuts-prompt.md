# On vLLM, a cut in the reasoning removed the end of the prompt

**Found by:** a model-run test with vLLM.

**Symptom:** In a conversation with earlier reasoning, a continued reply repeated text, or answered without the user's
last message.

**Cause:** The gateway reopens reasoning by truncating the prompt to a count from `/tokenize`. That endpoint ignores
`reasoning_content`, `tool_choice` and `parallel_tool_calls`, while the chat endpoint renders them.

**Fix:** The counted messages have both names of the reasoning field. With the other two parameters, a one-token reply
gives the count, at the cost of a second prefill on a server without a prefix cache. The first attempt's prompt size
would not do, because a new leader does not know it exactly.

**Test:** `TestTruncationCountsWhatChatEndpointRenders`.
