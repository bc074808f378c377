# SGLang made a truncated call runnable (partly open)

**Found by:** a model-run test with SGLang.

**Symptom:** With `stop: "France"`, `Lyon in France` became `Lyon in`, with `tool_calls`. Without reasoning, arguments
ended at a quoted `<think>`. Malformed arguments became `{}`.

**Cause:** SGLang's streaming parser closes partial JSON itself, so the gateway's check for open brackets passed.

**Fix:** The gateway compares the calls with those of SGLang's parser for whole replies, which it already fetched. If one
is missing there, the choice ends with `length` after a client's stop, or if a required argument is missing. Other
differences are ignored, because a format that the gateway splits wrongly would fail every call. Without that parser's
verdict, any stop string that is not markup gives `length`. Withheld calls with a quoted marker are replaced by the
parser's, without their logprobs, and relayed ones end with `length`.

**Test:** `TestCallThatSGLangClosesAtStopEndsWithLength`, `TestOpeningMarkerInCallKeepsItsArguments`,
`TestMalformedCallThatSGLangCompletesEndsWithLength`, and `TestStopStringInsideCallLeavesItNotRunnable` on the real engines.

**Open.** An unstreamed client still gets the other defects of a streaming parser for a call in an unusual form, such as
invalid arguments from vLLM's `hermes` if they precede the name. `TestUnstreamedCallHasNoDefectOfStreamingParser` is the expected
failure. It passed with a three-line trial that sends unstreamed requests with tools without a stream, but the trial was
not kept. Such an attempt shows no progress, so a preemption would discard all of its tokens, and a hung server would
hold it for 2,000 s. That would affect every agent, for a defect of rare replies. Repeating only a reply with invalid
arguments was not tried, because that detects neither markup in the text nor arguments that the parser has closed.

**Two more cases,** from a later model-run test, are fixed:

- A forced call counted as truncated only after a stop string that is not markup, so `stop_token_ids` left it runnable.
  It now gets the parser's verdict too. In SGLang's JSON form, which that parser cannot read, the array must be complete.
- Calls that cannot be replaced ended with `length` only if reasoning followed them. That missed an empty block, and
  hidden reasoning of several choices, which was all attributed to the first. The gateway now counts the markers in the
  raw calls and in the streamed arguments. That costs three short requests for a reply without reasoning that has text
  after a call. The reported reply, with text between its markers, already ended with `length` on SGLang.

`TestStopTokenInsideForcedCallEndsWithLength`, `TestRelayedCallThatLostMarkerEndsWithLength` and
`TestCallThatLostMarkerEndsWithLengthAmongSeveralChoices` fail without these fixes. Both need `/detokenize`. Without it, a
stop token cannot be told from the model's final token, which clients often list in `stop_token_ids`. Giving `length`
there would fail all of their calls, so `TestStopTokenInsideCallEndsWithLengthWithoutDetokenize` is expected to fail.
