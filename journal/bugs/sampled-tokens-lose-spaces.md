# A continuation lost spaces with a SentencePiece model

**Found by:** a model-run test of clients, with SGLang as a `generic` server that merges chunks.

**Symptom:** After a cut before a line feed, a line of Python was indented by two spaces instead of four. Commit 51a94f1
did not have this bug.

**Cause:** To move a cut past tokens that a parser may hide, the gateway commits text from the logprobs of a short
request. SGLang decodes each of those tokens alone, and a SentencePiece tokenizer then drops its first space. A start
with a line feed or a bracket was never compared with the message, because a parser may have removed it there.

**Fix:** The tokens are taken as they are only if they contain the whole message, so that the parser can only have
removed text. Otherwise each gets the spaces that precede it in the message, and the first token that still disagrees
ends the sample. That also covers a server that reports vocabulary entries such as `Ġa`.

**Test:** `TestSampledTokensAgreeWithMessage`.
