# Chunks that depend on the engine's load

## Problem

With the machine at a load of 65, three tests on real engines found a reply that differed from another generation of the
same request. They passed on an idle machine. Either the gateway gave a wrong answer under load, or the engines did.

## Cause

Both engines merge a request's outputs when their HTTP process falls behind: vLLM in `RequestOutputCollector.put`, and
SGLang in `TokenizerManager._stream_one_response`. Their streaming parsers then see other pieces. Each engine's
`serve.py` in `test/engine` turns that off, and merges only by sizes that a request names. Ten lists of sizes and eight
requests were then sent directly, and through the gateway without a cut, with one and with a cut after every event.

| Engine | Sizes | The direct stream | Through the gateway |
| --- | --- | --- | --- |
| vLLM, with the stop string `\n<tool_call>Z` | 2 | Has a second line feed before the call | The same |
| The same | 2, 7 | Has `<too` as text | The same |
| SGLang | 3, 5, 100 | Lacks the text before a call | Repaired |
| SGLang | 2 | Has a line feed between two calls | The same |
| SGLang, with `<think>` in arguments | 2, 7 | Has the preceding `</tool_call>` as reasoning | The same |

These rows include all three failures. No reply without tools depended on the sizes. An uncut stream through the gateway
was always the direct one or its repair. A cut shifts the chunks, so it can bring such a defect about or avoid it. All 56
unstreamed requests with tools on each engine equalled the direct call, because the gateway sends them without a stream.

## Choice

The defects are the engines', and are on their page. Accepting any of several replies, or repeating a failed comparison,
would have hidden real differences too. With fixed chunks the comparisons stay exact, and one test covers the merges.

Two tests on llama.cpp acted after a number of the client's chunks, which a busy replica merges and a busy client reads
late. They now act in a proxy, at a fixed event of the attempt.

Running the three engines at once on four busy cores showed three more races:

- The tests' connections hid from the pool that an engine had closed them after 5 idle seconds, so any slower step
  failed the next request. They now test that before a write, and vLLM and SGLang keep idle connections.
- A preemption could reach the sidecar after the last cut of a tiny reply. The first events are now read slowly.
- A proxy reused the connections that llama.cpp closes after a stream, and answered 502 to all three tries of one probe
  request, each of which followed a successful check at once. That was the gateway's fault, because it changed a
  profile. The probe now waits before it repeats after a 502.
