# A cut fell inside a token or a character

**Found by:** model-run tests with vLLM and SGLang.

**Symptom:** A reply had 73 logprobs for 72 tokens. With a stop string that resembles markup, vLLM continued a split
word differently.

**Cause:** An event without text counted as a safe position, although it had the logprobs of a token that the prefix
lacks. vLLM withholds a fixed number of characters while it has stop strings.

**Fix:** An event is held while its last token is missing from its text. Where vLLM has the stop strings, text is
released at the ends of words. Both holds end after 16 events.

**Test:** `TestTokenWithoutTextIsNotCommitted`, `TestChunksThatSplitTokensAreCutBetweenWords`, and
`TestCutRepeatsNoLogprobs` on the real engines.

The sweep then found a third case. Nemotron's and Granite's parsers on vLLM withhold the line feed of a token such as
`.\n` in the reasoning, and the test model ended its reply after the bare `.`. Reasoning that ends in punctuation is
therefore held for one more event on vLLM, which `TestReasoningIsNotCutBeforeWithheldLineFeed` checks.
