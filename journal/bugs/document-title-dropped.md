# A document's title and context, and a tool's examples, were dropped

**Found by:** a model-run trial of public reports about other gateways.

**Symptom:** a Messages request with `title`, `context` or `input_examples` got 200, and the server received none of
them.

**Cause:** chat requests have no such fields, and the translation did not read them.

**Fix:** they become text before the document, and at the end of the tool's description.

**Test:** `TestTitleContextAndExamplesReachTheServer`.
