# A hidden answer was lost if the client set return_token_ids

**Found by:** a model-run test with vLLM's `llama3_json` parser.

**Symptom:** A streamed [hidden answer](tool-parser-hides-answer.md) ended in `server_lost`.

**Cause:** The gateway read only the token IDs for which it had asked itself, and never asked if the request had that
parameter, whatever its value.

**Fix:** It also reads the client's token IDs, and replaces `false` and `null`. A review of that code found two more
mistakes with mocks. Merged reasoning of several choices counted as a hidden answer although the token IDs showed none.
Hidden markup in a chat without tools became an empty answer, and is now requested again without a stream.

**Test:** `TestHiddenAnswerIsRestoredWithClientsTokenIDParameter`, `TestMergedReasoningOfSeveralChoicesIsNoHiddenAnswer`
and `TestHiddenMarkupOfPlainChatIsNoEmptyAnswer`.
