# A conversation that opened with only an image changed its model

**Found by:** model-run tests of the client API and of the operator's tools.

**Symptom:** with an alias of two equal weights, 24 of 40 such conversations ran their second turn on the other model.

**Cause:** the conversation's key hashed the first user text that was not empty, which in the second turn is the second
message.

**Fix:** the key uses the first user message: its text, or without text its first media part. The keys of messages with
text are unchanged, so an upgrade moves none of those conversations.

**Test:** `TestConversationThatOpensWithoutTextKeepsItsKeys`.
