# `status --check` passed for a drained and dead server

**Found by** a model-run test of the operator's tools.

**Symptom.** The check passed while a pool had no usable server and refused every request.

**Cause.** The state `draining` hid `down`, and counted as available.

**Fix.** A cell reports that a draining server is down. The check fails for that, and for a pool without an available
server.

**Tests.** `TestDrainingServerIsProblemIfDownOrLast` and `TestStatusShowsThatDrainedServerIsDown`.
