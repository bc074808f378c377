# A healthy request that is silent for long is generated twice (partly open)

**Found by:** a model's reading of the code.

**Symptom:** A tool call that the server buffers for over 18 s, or an unexpectedly slow prefill, is aborted and
repeated. The client gets one correct reply.

**Cause:** A hung request and a working one send the same bytes until the latter ends, and a busy server's token counter
moves in both cases.

**Fix:** On vLLM, a request with tools gets `return_token_ids`. The server then sends an event for each token that its
parser withholds, and the gateway removes the IDs. The first event has the IDs of the whole prompt, and these streams
need the full JSON parser for each chunk.

No fix can exist for a prefill, or for a server that sends no such events: any finite timeout repeats some healthy
request, and no timeout lets a hung one wait for ever.

**Test:** `TestLongBufferedCallOnBusyServerRunsOnce`, and the expected failure
`TestLongBufferedCallWithoutProgressEventsRunsOnce`.
