# `echo` with `max_tokens: 0` gets 400 (refuted)

**Found by:** a model-run test of the client API.

**Result:** The gateway requires a limit of at least one token, as commit 51a94f1 does, and its error names the
parameter. The manual did not promise requests that only score a prompt, and now lists the range.
