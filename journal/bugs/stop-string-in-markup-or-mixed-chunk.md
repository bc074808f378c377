# Stop strings were missed in special tokens, and misapplied in merged chunks

**Found by:** a model-run test with vLLM.

**Symptom:** Without tools, `<|im_start|>` did not stop a reply. In a chunk with several kinds of output, a stop string
left the following call runnable, removed the preceding reasoning, or was missed in that reasoning.

**Cause:** vLLM's parsers remove special tokens also without tools. A structured chunk was one event, with one channel.

**Fix:** vLLM receives every stop string with `<`, `>` or `[`. A mixed chunk that completes a stop string becomes
separate events without its call. That chunk loses its logprobs.

**Test:** `TestVLLMReceivesStopStringThatMayBeMarkup` and `TestStopStringEndsReplyInsideMixedChunk`.

**Open.** A `generic` server that removes special tokens still misses such a stop string. Sending it the same strings as
vLLM was tried on vLLM behind `engine: generic`. Ordinary tags such as `</answer>` are among them, and with those the
server [withholds tokens](withheld-tokens-use-up-limit.md): without a recount, a paused reply ended after 30 of 46
characters. OpenAI's format also does not say which string has matched, so a Message would lose its `stop_sequence`.
`TestGenericServerStopsAtSpecialToken` is the expected failure.
