# `server list` omitted a busy server without notice

**Found by:** a model-run test of the operator's tools.

**Symptom:** while the cell's host was paused, the list lacked a server that had left the file but still generated, and
the command succeeded.

**Cause:** it ignored the flag for an incomplete status, which `server drain` respects.

**Fix:** it prints what it has, and then fails.

**Test:** `TestIncompleteServerListFails`.
