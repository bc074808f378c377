# A non-streaming result lost the logprobs of the token `index`

**Found by:** a model-run test of the client API.

**Symptom:** a result of `/v1/completions` had 7 entries of `top_logprobs` for 8 tokens, and each later entry belonged
to the wrong token.

**Cause:** the merger joined any array elements with an equal numeric member `index`. In that format the members' names
are tokens.

**Fix:** only the elements of `choices` and of arrays inside a delta are joined.

**Test:** `TestLogprobsOfTheTokenIndexAreNotMerged`.
