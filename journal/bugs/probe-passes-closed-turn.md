# The probe passed a server that closes the turn

**Found by:** a model-run test with llama.cpp and `--no-jinja`.

**Symptom:** A preemption truncated a reply, or restarted its JSON.

**Cause:** The server's end of a turn has two tokens, and the probe objected only to three. It also accepted an empty
continuation.

**Fix:** The probe rejects an empty continuation, and two more tokens on an engine with exact counts. If the text
differs, the count must be exact.

**Test:** `TestProbeRejectsServerThatClosesTurn`.
