# On vLLM, an answer that starts with a brace arrived empty

**Found by:** a model-run test with vLLM's `llama3_json` parser.

**Symptom:** A JSON answer had no text, the finish reason `stop` and its full usage, with or without tools or a schema.

**Cause:** The streaming parser takes a leading `{` for a call, and sends nothing if it is none. The gateway streams every
request, and looked for hidden tokens only after a cut.

**Fix:** `tool_choice: "none"` was tried, and changes nothing without tools. Every chat on vLLM now asks for token IDs
unless it continues an answer, and the server detokenizes a hidden answer. A first version exempted plain chats, which
were then generated twice or taken for a hang. Without token IDs, the request is sent again without a stream. If its
reasoning is already committed, the attempt fails first.

**Cost:** Such an answer arrives at once. Chats on vLLM need the full JSON parser for each chunk, and their first chunk
holds the prompt's token IDs.

**Test:** `TestAnswerThatToolParserHidesIsRestored`, `TestHiddenAnswerAfterCommittedReasoningFailsAttempt`,
`TestEmptyAnswerIsGeneratedOnce`, `TestHiddenAnswerOfPlainChatIsGeneratedOnce`,
`TestLongHiddenAnswerOfPlainChatIsNoStall`, and `TestParserStateHidesNoAnswer` on the real engines.

A later model-run test found the answer empty with `max_tokens: 1`, which the gateway took for a final token. On a
`generic` server it was also empty after reasoning, and in both choices of `n: 2`. Comparing the final usage with the
number of chunks was tried, but fails a correct reply with merged chunks (`TestMergedReasoningIsNoHiddenAnswer`). The
gateway now compares it with the running count, for which it asks whenever the pool continues replies. With several
choices, it acts only if none has output. `TestHiddenAnswerIsNotEmptyOnGenericServer` and
`TestHiddenAnswerOfOneTokenIsRestoredOnGenericServer` show this. As a cost, a `generic` server's one-token reply without
output is requested twice, and a truly empty answer after more than three tokens of markup counts as hidden.

**Open.** OpenAI's API has no token IDs, so on a `generic` server a hidden answer is as silent as a hang, and only a second
generation recovers it. A pinned stream cannot have one, and ends in an error. The counts do not show an answer after
reasoning without a running count or with several choices, nor one that is as short as the markup around it. The expected
failures are `TestHiddenAnswerAfterReasoningIsNotEmptyWithoutRunningCount`,
`TestHiddenAnswersAfterReasoningOfSeveralChoicesAreNotEmpty`, `TestHiddenAnswerOfPinnedStreamOnGenericServerCompletes`,
`TestLongHiddenAnswerOnGenericServerIsNoStall` and `TestHiddenAnswerOnGenericServerIsGeneratedOnce`.
