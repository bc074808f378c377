# Messages reported the wrong `stop_reason`

**Found by:** a model-run test of clients, with vLLM and llama.cpp.

**Symptom:** A reply that filled vLLM's context ended with `max_tokens`. On llama.cpp, a matched stop sequence gave
`end_turn`.

**Cause:** The end of the context was marked only after the server had rejected the token limit, but vLLM accepts any
limit below its context length. llama.cpp's chat stream does not name a stop string that the server has matched.

**Fix:** A reply is also marked if the server's own count shows that it ended below its limit, at the end of the listed
context length.

**Test:** `TestAcceptedLenientLimitEndsAtContext`.

**Still open:** The case on llama.cpp (`TestStopStringThatLlamaCppMatchesIsNamed`). A request with `"verbose": true` was
tried on build 9222, and its final chunk did not name the match either. The gateway cannot match these strings itself,
because they can lie in markup that the server's parser removes.
