# On SGLang, a cut near the end of the context loses the last tokens (open)

**Found by:** a model-run test of cuts on real engines.

**Symptom:** On SGLang 1.0.1 with a context of 256 tokens and a prompt of 230, the uncut reply had 26 tokens. Cut after
every token, it ended in `length` after 21.

**Cause:** SGLang generates up to the end of its context, but `get_request_length_limits` allows a prompt of at most
6 tokens less. A continuation's prompt includes the committed output. The gateway takes its rejection for a full context.

**Not fixed, and no fix was built.** No request can continue from such a prefix on that server. Generating again from
an earlier token could differ from the text that the client already has. Not pausing there would leave the cuts by failures.

**Test:** `TestCutNearEndOfContextLosesNoTokenOnSGLang` is expected to fail. Its mock has SGLang's limit and message.
