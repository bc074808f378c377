# On vLLM, an answer that starts with a brace arrived empty

**Found by:** a model-run test with vLLM's `llama3_json` parser.

**Symptom:** A JSON answer had no text, the finish reason `stop` and its full usage, with or without tools or a schema.

**Cause:** The streaming parser takes a leading `{` for a call, and sends nothing if it is none. The gateway streams every
request, and looked for hidden tokens only after a cut.

**Fix:** `tool_choice: "none"` was tried, and changes nothing without tools. A request with tools, logprobs, a grammar or
several choices now asks for token IDs, and the server detokenizes a hidden answer. Other requests keep the fast parser
for chunks, and are sent again without a stream, also on `generic` servers. If their reasoning is already committed, the
attempt fails first; a `generic` server's counts cannot show that case.

**Cost:** Such an answer arrives at once. Without token IDs it is generated twice, and a long one is silent and can be
taken for a hang. Streams with a schema need the full JSON parser for each chunk on vLLM.

**Test:** `TestAnswerThatToolParserHidesIsRestored`, `TestHiddenAnswerAfterCommittedReasoningFailsAttempt`,
`TestEmptyAnswerIsGeneratedOnce`, and `TestParserStateHidesNoAnswer` on the real engines.
