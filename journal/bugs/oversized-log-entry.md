# One large reply ended every term of its shard

**Found by** four independent model-run tests on real processes.

**Symptom.** A reply with over 60 MiB of withheld output, such as 8 choices of 6,000 tokens with `top_logprobs: 20`, stayed
`running`. Its shard's term ended three times a second, and a cancellation got 503. From 40 MiB on, such a reply also
aborted unrelated streams on links of 30 MB/s.

**Cause.** All withheld output, or a whole run of whitespace, became one log entry. An entry over the limit ends the term,
and the next leader attached to the runner and proposed it again. A smaller one still blocked the heartbeats.

**Fix.** A runner divides output over 4 MiB into parts of 512 KiB, at whose ends a new leader can attach, and sends
at most 8 MiB without an acknowledgement. A leader divides the large updates of an older sidecar itself, so a stuck
request ends after the replicas' upgrade. Each replica keeps at most 2 MiB of large updates uncommitted, or one
larger update, and proposes them at 24 MiB/s at most.

A reply of 220 MiB still failed on a busy machine after that. Go cannot preempt a copy, so each growth of its buffer
silenced the sidecar for over 800 ms. Large buffers now grow in steps, and the runner does not copy the final output.

**Cost.** 256 MiB take 11 s to commit. The parts first made the reply [fail with its runner](crash-between-output-parts.md).

**Tests.** `TestLargeWithheldOutputSurvivesLeaderChangeBetweenParts`, `TestLargeWithheldOutputAbortsNoOtherStream` and
those of `internal/runner/large_output_test.go`.
