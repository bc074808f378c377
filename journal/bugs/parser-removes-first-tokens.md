# A cut before a bracket deleted text on vLLM

**Found by:** a model-run test with vLLM's Llama tool parsers.

**Symptom:** `\frac{1}{2}` became `\frac{2}` with `llama3_json`. With `pythonic`, the reply ended before `[0]` and was
reported as completed.

**Cause:** These parsers, and `xlam`, take a bracket at the start of an attempt's output for a call, and drop it if it
is none. Granite's reasoning parser likewise removes leading line feeds. The gateway judged a cut only by the text
before it.

**Fix:** A continuation's first chunk must account for the server's running token count. If it does not, nothing is
committed. The gateway samples the next tokens with logprobs, which bypass the parsers, commits them as text, and
continues after them. Without logprobs it continues from one event earlier, which works only if the server repeats that
event. Holding each event until the next is known would delay every token, and would not help when the continuation
samples a bracket anew.

No reply is pinned for this. A cut before a tool call or a character of several tokens costs two more short requests. A
`generic` server without running counts cannot be checked.

**Test:** `TestCutBeforeTokenThatParserRemovesKeepsText`, and `TestParserStateSurvivesCutAtEveryEvent` on the real
engines.

The sample first had only a fixed timeout, so a hung server held a long prompt for minutes. Stall detection now
supervises it, which `TestHungSampleStalls` checks.
