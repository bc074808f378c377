# An empty opening marker matched every text

**Found by:** a model-run test with SGLang and `reasoning_markers: ["", "</think>"]`, and a review of its cause.

**Symptom:** An intact call after an empty block of reasoning ended with `length` if it was relayed or one of several
choices. This was a regression of 83e4139. With the same markers, a hidden answer without reasoning stayed empty on vLLM,
and a Messages prefill was sent to SGLang without its closing marker.

**Cause:** These checks searched for the opening marker, and every text contains the empty string.

**Fix:** They ignore an empty marker.

**Cost:** None was found.

**Test:** `TestEmptyOpeningMarkerIsNotLostInCall` and `TestHiddenAnswerIsRestoredWithoutOpeningMarker` fail without the fix.
