# A client's words in a server's error changed its meaning

**Found by:** model-run tests with vLLM and SGLang.

**Symptom:** If the conversation contained "context window", any rejected continuation ended as completed with `length`,
and a validation error got the code `context_length_exceeded`.

**Cause:** The gateway searched the whole message, and engines quote the request in it.

**Fix:** Only the message's start is searched, up to the first colon, bracket, quotation mark or line feed. The same
holds for the search for `chat_template`.

**Test:** `TestQuotedInputDoesNotClassifyError`.
