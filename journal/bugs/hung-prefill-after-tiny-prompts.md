# A hung large prompt waited for 19 minutes after only tiny ones

**Found by** a model-run test on real processes.

**Symptom.** A prompt of 22,000 tokens hung on one of four working servers, and had no token after 400 s. After earlier
prompts of the same size, it moved after 225 s.

**Cause.** Two margins multiplied. The latency model scales the longest prefill of 20 tokens, which is mostly fixed cost,
in proportion to the size. The limit of a single silent stream was ten times that extrapolation.

**Fix.** Before a first move, the factor of ten applies only to measured prefills and to the allowance for a cache miss.
The extrapolation itself remains a lower bound, because an engine on a CPU can really be that slow. A request on a pool's only
server, or one that has stalled before or has only one attempt, keeps the former limit. The first version lacked part of
that, and a model-run test showed a healthy prefill ending in `start_timeout` while the other server was down.

**Cost.** On a busy server, a healthy prefill is repeated once if it exceeds the extrapolation, 10 ms per token, and ten times
the longest measured prefill. On an otherwise idle server, the extrapolation was already the limit.

**Open: slow tiny prefills.** If 20 tokens take 1 s, a hung prompt of 22,000 tokens still moves only after 19 minutes.
Samples of one size cannot separate the fixed cost from the cost per token, so the detector sees the same as on a CPU
that needs those 19 minutes. A shorter limit would abort the case "large prompt after only tiny ones on a busy CPU".

**Open: distant stalls between tokens add up.** After two of them, a reply's timeout is 20 s instead of 2 s, however
far apart they were, and it grows no further. Resetting the count on progress is unsafe: an aborted tool call is generated
again, so a call that is buffered after many tokens would reset the count and be aborted each time.

**Tests.** The cases "large prompt after only tiny ones" and "distant stalls back off only once" of `TestHangIsDetected`.
`TestHungLargePromptMovesAfterSlowTinyPrefills` and `TestDistantStallsKeepBaseTimeout` are expected to fail.
