# Where a reply may be cut

## Problem

A continuation starts from committed text. A chat template may trim that text's trailing whitespace, a server matches
stop strings only in its own output, and one chunk can hold several tokens. Each can double, lose or miscount text.

## Options

| Option | Result |
| --- | --- |
| Commit everything; drop repeated whitespace at the start of the continuation | By reasoning: after a committed `"two "` a trimming template may produce `","`, giving `"two ,"`. Half of a stop string reaches the client. |
| Withhold the trailing bytes | By reasoning: cuts inside tokens, so counts are inexact, and a logprobs chunk cannot be split. |
| Withhold whole chunks | Keeps token boundaries and counts. But a server that ends every word with a space would have every chunk withheld. |

## Choice

Withhold whole chunks, at most 16. A chunk with text and trailing whitespace is withheld only after the stream has shown a
leading space, as BPE tokenizers produce. Where whitespace or a partial stop string is committed anyway, the
continuation drops the repeated whitespace and matches stop strings across the cut.

## Measured

`.ci/steps/60-llamacpp`: llama.cpp b9222, SmolLM2-135M-Instruct, preempted after every event. The text equalled the uncut
reply in every case.

| Request | Attempts | Completion tokens, cut / uncut |
| --- | --: | --: |
| Chat | 10 | 9 / 9 |
| Client prefill | 53 | 70 / 70 |
| Logprobs | 17 | 20 / 20 |
| Legacy | 17 | 20 / 20 |
| Stop string | 31 | 40 / 38 |

Wrong guess: that the server's running count is always the count of delivered tokens. With a stop string it was 2 too high;
the likely cause is that it includes tokens that the server withholds. The error can only shorten a reply under
`max_tokens`, so it stays.

A reply that finishes locally has only an estimated prompt size: 135 against about 233 for this token-dense passage.
An exact figure would need the first attempt's count in the log, and the case is rare outside this test.

## Three faults in that choice

| Fault | Options | Choice |
| --- | --- | --- |
| With `stop`, vLLM withholds a fixed number of characters, so every chunk ends inside a token. A cut turned `brûlée` into `béchamel`. | Drop `stop` and match in the gateway: every stop costs a connection, and stops that span a reasoning marker are lost. Or ask for the stop string in the output. | `include_stop_str_in_output`, and `no_stop_trim` on SGLang. The gateway removes the string and reports `stop_reason`. |
| llama.cpp has no such parameter, and sends the part of a token before the stop string as an ordinary chunk. Cut there, ` Gr` + `een tea` ran on for 190 tokens. | The same, or release each chunk only when the next arrives. | The delay of one token, on llama.cpp with `stop` only. |
| Text without spaces committed `。\n`, and a following `\n` was then deleted as a repetition. | Probe whether the template trims, or avoid the ambiguity. | Chat commits only a single trailing space, and holds a run of whitespace without limit. Nothing is removed for legacy requests, SGLang or llama.cpp, which do not trim. |

The first choice was wrong. Both parameters also keep the text of a stop token, and a reasoning or tool parser turns
`skip_special_tokens` off. On vLLM 0.36.0 a plain chat with `"stop": ["ZZZ"]` ended in `long.<|im_end|>`, and with a cut at every event
it repeated that token until the context was full. No test had a stop string that does not occur. Removing the token afterwards is not
exact: a chunk can merge it with earlier ones, and the stream does not name it. So vLLM now gets no `stop`, at the cost of one connection
per match, unless a string could match markup that its parsers remove. SGLang withholds whole tokens, and uses llama.cpp's delay.

The wrong guess above was itself wrong: the count of 40 against 38 came from the cut-short token, and is exact since the second change.
