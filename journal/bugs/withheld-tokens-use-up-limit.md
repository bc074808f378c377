# A stop string made a preempted reply end before its token limit

**Found by:** a model-run test with vLLM.

**Symptom:** With `stop: "<|endoftext|>"`, a reply ended with `length` after 34 of 40 tokens.

**Cause:** vLLM withholds as many characters as the stop string has. Their tokens are in its running count, so the
continuation's limit was reduced by tokens that it had to generate again. Sending more stop strings to vLLM extended
this to requests without tools.

**Fix:** A one-token request first gives the prefix's true size.

**Test:** `TestTokenLimitExcludesTokensThatStopStringWithheld`.

Without a limit, those tokens were billed once they outnumbered the prompt's, so that request is now sent there too.
`TestUsageExcludesWithheldTokensBeyondPromptSize` shows it.

The first version needed the original prompt's size, which a new leader lacks, and skipped `generic` and mixed pools. On
vLLM behind `engine: generic`, a reply ended after 36 of 46 characters. A second one-token request, without the prefix,
now gives that size, at the cost of one more prefill on a server without a prefix cache.
`TestTokenLimitExcludesWithheldTokensWithoutOriginalPromptSize` and, on the real engines,
`TestTokenLimitIsExactAfterLeaderChange` show it.

**Open.** A `generic` server is asked only if a cut attempt has reported its usage, which a new leader does not know.
Asking always gave the exact text on vLLM. It was set aside because a server that estimates its `prompt_tokens` would
then lower a correct count, and pass the client's limit after every pause.
`TestTokenLimitOnGenericServerIsExactAfterLeaderChange` is the expected failure.
