# A reply that ended at a stop string was billed an estimate

**Found by:** a model-run test of clients, with llama.cpp as a `generic` server.

**Symptom:** A request of 29 input and 13 output tokens was billed 88 and 9.

**Cause:** The gateway matches the stop string and closes the connection, so a server without running counts never sends
its usage.

**Fix:** A request for one token then measures the prompt, in the same slot. It delays such a reply's end by a prefill
that is usually cached, and by at most 2 s. If it fails, the estimate stays.

**Test:** `TestPromptIsCountedAfterStopWithoutRunningCount`.

**Still open:** The output is counted as one token for each chunk, which omits the markers that a parser removes
(`TestOutputIsCountedAfterStopWithoutRunningCount`). Two designs were rejected without being built. Reading on until the
usage arrives counts the tokens after the stop string. Sending `stop` loses the name of the matched string, and makes a
vLLM behind a proxy end its chunks inside tokens.
