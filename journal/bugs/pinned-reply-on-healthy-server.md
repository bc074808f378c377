# A pinned reply ended although its server was healthy

**Found by** a model's reading of the documented limits, and repeated on real processes.

**Symptom.** A pinned stream ended in `server_lost` after 5 s without a leader, 25 s after its sidecar's SIGTERM, and on a
plain server when the replica that held its connection failed.

**Cause.** A runner stopped every attempt without a leader after the same few seconds, although only a continuable reply
survives that. The sidecar's default grace period was shorter than a long reply.

**Fix.** A runner keeps a pinned attempt for 10 minutes without a leader, or in a replica until the log has closed it. The
first version left such attempts behind whenever a release was lost with its connection, which
`TestRandomReconnectsEndEveryStreamWithExactOutput` showed. A replica therefore repeats a release until the runner confirms
it. The sidecar's default grace period is 10 minutes, like a replica's.

**Cost.** If a leader gives up a pinned reply and fails before it reaches the sidecar again, that reply holds its slot
until [another replica releases it](sidecar-keeps-failed-pinned-attempt.md).

**What cannot be fixed.** When a replica is killed, the kernel closes its connection to a plain server, and the engine
aborts that generation. The client has already received text that the engine cannot continue, and a new generation
would differ from it. Only another process that holds the connection avoids this, and that is what a sidecar is.

A remainder can only come from a continuation or from a new generation with the same start. Withholding the reply until
it ends would avoid both, but it would no longer be a stream. So no fix exists for a reply that the engine neither
continues nor reproduces. That left two cases.

- **Generating a reply with `temperature: 0` or a `seed` again** was tried on llama.cpp, with SmolLM2-135M at 8 bits, four
  slots, no prompt cache, and six prompts with up to 80 tokens. An idle server repeated all 6 greedy and all 6 seeded
  replies, and none of 6 without a seed. Beside three other requests, it repeated 3 greedy replies and no seeded one,
  because the logits depend on the batch. A replay thus rescues only some replies on a server in use, at the price of a
  second generation. vLLM and SGLang were not measured.
- **Several choices without a grammar** can be fixed in principle, by continuing each choice as a request of its own.
  This was not built. The prefix, the held-back text, the stop strings, the token limit, the checks of a continuation's
  start and the usage all exist once for a request, and each would be needed for every choice. A mistake there would turn
  an explicit error into a wrong answer. The expected-failure test uses this case.

**Tests.** `TestPinnedReplyWaitsForALeaderThroughAnOutage` and `TestDrainingSidecarFinishesLongPinnedReply`.
`TestPinnedReplyOnPlainServerSurvivesCrashOfItsReplica` is expected to fail.
