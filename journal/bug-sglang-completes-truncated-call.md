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
invalid arguments from vLLM's `hermes` if they precede the name. Not streaming such requests would end their preemption
and stall detection, and was not tried. `TestUnstreamedCallHasNoDefectOfStreamingParser` is the expected failure.

A later model-run test found two more cases, for which no fix has been tried. A forced call counts as truncated only
after a stop string, and not after a stop token. Calls that quote the marker are not replaced if there are several
choices. `TestStopTokenInsideForcedCallEndsWithLength` and `TestOpeningMarkerInCallOfSeveralChoicesKeepsItsArguments` are
the expected failures.
