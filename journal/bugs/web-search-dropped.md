# `web_search` was dropped without notice

**Found by:** a model's reading of the code.

**Symptom:** a request that offered only `web_search` got an answer without a search, in a Response that listed the
tool.

**Cause:** the tool is left out on purpose, because Codex offers it to every provider beside its own tools.

**Fix:** a request with no other tool gets 400. Otherwise the Response lists only the tools that the model was offered.
Refusing every such request would break Codex with its default settings.

**Test:** `TestResponseDoesNotClaimWebSearch`.

**Later:** only Codex's requests keep the exception. Refusing just a live search was rejected: Codex 0.182 sends the same
`external_web_access: true` for `web_search = "live"` and, unasked, for `--sandbox danger-full-access`. Its prompt does
not mention the tool. vLLM's `/v1/responses` leaves it out too, and so does SGLang's except for gpt-oss.
