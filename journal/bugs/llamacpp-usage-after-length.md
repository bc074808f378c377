# On llama.cpp, a cut just before the usage billed too few tokens

**Found by:** a model-run test with llama.cpp.

**Symptom:** A reply reached its limit of 26 tokens inside a call, and was cut after its `finish_reason`. It was billed 23.

**Cause:** llama.cpp sends no chunk for some tokens of a call, so its last running count precedes them.

**Open.** The token limit is no substitute for the lost count, because `length` also reports a full context or the server's
own limit. It could then bill thousands of tokens too many. Failing the attempt would generate a complete reply again.

**Test:** `TestUsageIsExactAfterCutBehindLengthOnLlamaCpp` is expected to fail.
