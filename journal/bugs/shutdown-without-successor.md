# SIGTERM without a successor failed pinned replies

**Found by** a model-run test of the operator's tools.

**Symptom.** The only replica, or one of a bare majority, exited at once, and its pinned replies ended in `server_lost`.

**Cause.** The shutdown waited only for attempts that a successor had attached to. It also counted learners as voters.

**Fix.** Without a successor, a replica waits for every running request from before the signal that would not survive the
loss of its attempt, whichever replica leads it. Only voters count toward the majority.

**Test.** `TestShutdownWithoutSuccessorWaitsForPinnedReply`.
