# SGLang dropped text that shared a chunk with a tool call

**Found by:** a test with SGLang, whose case was then skipped.

**Symptom:** `Let me check that.` arrived as `Let me check`, with or without a cut.

**Cause:** The streaming tool parser of SGLang 1.0.1 discards what precedes the call's marker in its buffer. Token
counts do not show the loss, because the parser also hides the call's first tokens.

**Fix:** A request with tools asks for its output's token IDs. After a reply with a call, the server detokenizes them
and applies its parser for whole replies. If that text extends the streamed one, the gateway inserts the rest before the
withheld calls. That takes three requests without a generation, of about 3 ms each on an idle server. The text stays as
streamed if one of them fails.

A first version lost the leading space of a continuation's restored text, which `TestRestoredTextKeepsItsLeadingSpace`
covers. A cut between the finish reason and the token IDs leaves nothing to restore from, so it now counts as a cut in
the call (`TestTextBeforeCallIsRestoredWithoutTokenIDs`). A pinned reply then ends in `server_lost`. Every choice is
restored, and their finish reasons are held until then (`TestTextBeforeCallIsRestoredInEveryChoice`).

The first version also took a closing marker in a call's arguments for the end of reasoning, and added the rest of that
call to the text. A model-run test found it. Only a reply that has reasoning is now split there
(`TestClosingMarkerInCallEndsNoReasoning`).

**Test:** `TestTextThatSGLangDropsBeforeCallIsRestored`, and `TestTextInChunkWithCallIsRelayed` on the real engines.
