# On SGLang the rest of an answer arrived as reasoning

**Found by:** a model-run test with SGLang, and a model's reading of its parser.

**Symptom:** After a cut, `content` ended and the remainder was in `reasoning_content`.

**Cause:** An empty reasoning block leaves no event, so the prefix lacked the closing marker that ends the parser's
reasoning state. The parser also takes the first opening marker of each attempt for the real one, although the answer
may only quote it.

**Fix:** If a continued answer starts as reasoning, the gateway discards it and sends the prefix after an empty block.
If that does not help, the attempt fails. Reasoning later in a continued answer is relayed as text, with its markers. A
reply with an empty block costs one more request for each cut.

**Test:** `TestContinuedAnswerIsNeverReasoning`, and `TestParserStateSurvivesCutAtEveryEvent` on the real engines.

Relabelling lost a marker in the reasoning, and those of an empty block in the answer. A continuation therefore has the
opening marker as a stop string. After that stop in reasoning, the gateway commits the marker and continues. In the
answer or a call, it continues with `separate_reasoning: false`. Sending that in every continuation would pass the
reasoning through the tool parser.

No request can follow a stop inside a grammar or a streamed call, so those replies were at first only relabelled. On
SGLang, `Lyon<think>` in a call then became `Lyon`. Such a continuation now withholds its calls, also with
`stream_tool_calls`. SGLang starts a grammar only after a closing marker that it has generated, so a withheld answer
under one is generated again from the open reasoning, without the parser, and the gateway separates the channels. A
[later fix](quoted-marker-fails-json-answer.md) extends that to streams and logprobs.

`TestMarkerQuotedInReasoningSurvivesCut`, `TestEmptyBlockQuotedInAnswerSurvivesCut`,
`TestMarkerQuotedUnderGrammarSurvivesCut` and
`TestCallThatQuotesMarkerIsNotStreamedAfterCut` show the fix. On SGLang, so do `TestQuotedMarkerSurvivesCut` and
`TestQuotedMarkerSurvivesCutBeforePinnedOutput`.
