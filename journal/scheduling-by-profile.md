# Scheduling by profile

## Problem

A pool's servers can differ in revision, context length and the ability to continue. Each scheduler, session and runner
kept its own view of those differences, with "pending" states for what it had yet to learn. Twelve known bugs came from
that, and a rolling update spliced two revisions into one reply. Admission counted all slots of a cell, also those that
a request could not use, and paused replies without a suitable server blocked the others' slots with their retries.

## Options

| Option | Assessment |
| --- | --- |
| One scheduler, with an exclusion test for each job and server | This was the old design. Headroom, deadlines and victims are computed for the whole cell, so each needed a correction for subsets. Only admission had one, which copied the scheduler and scanned all jobs. |
| One scheduler for each profile inside a cell | Accounting is exact, and so is the choice of a profile. But the leaders would still need each cell's load by profile, so routing would exist twice. It was not built. |
| One cell for each profile | Accounting is exact, and the scheduler and the cell know nothing of profiles. The leader's existing choice of a cell also chooses the profile. This was chosen. |

The first two were judged by reading, not measured. The chosen one has two costs. A leader's view of the loads is up to
400 ms old, so a request with several profiles first asks each for a spare slot only, at one round trip each. And a
profile with few servers in a large pool is divided among the catalog's groups, which makes small cells.

`simulate --workload burst` is unchanged: no refusal, a short p99 wait of 0 ms, and a mean report slowdown of 1.436
against 1.437. In `BenchmarkShortJob` a job costs 3.9, 3.7 and 5.5 µs with 20, 200 and 8,000 servers, against 4.4, 5.5
and 96 µs. A refusal costs 1.4 against 1.2 µs, which is within the noise. Each is the best of three runs on a loaded
machine. The change added 2,518 lines of Go and deleted 1,839, without tests and generated code.

## What a binding costs

Release 0.4 moved a stream to a longer context before it filled a short one, and continued it on a shorter one if the
long servers were lost. A bound stream does neither. So a stream without a token limit prefers a context with 16,384
tokens of room, and takes a smaller one only as a fallback that the prediction allows.

Most SDK calls are unstreamed, and their output is committed like a stream's. Binding them for good would fail every
long one at the end of a rollout. Withholding their output would make them unpreemptible. Instead a `Restart` record
hides the committed output, and the API shows none of it before the result.

Two old tests contradicted each other once the longest context is down: a prompt of over half the short context must
run there if it fits, and get 429 if it does not. Only a server can tell, and no request reaches one before its
acceptance. Counting tokens on a server first would break that rule, and generic servers cannot count. So the cell
admits such prompts in a slow start, the first that is rejected waits for `max_wait`, and its like are refused. It first ended
in the server's 400, but that tells a client to shorten a valid prompt, so it now ends in `start_timeout`.

## Rollouts

Refusing every likely report on a superseded profile would let one canary server refuse nearly all reports. The rule
starts when the new profiles have a quarter of the slots. Reports need about 70% of the reference pool's slots at a
slowdown of 1, so a quarter holds them at about the default `max_slowdown` of 3. It is also Kubernetes' default surge.

## One owner for each slot

The first version had two rules: sessions reject the grants of a cell that does not own the server, and a cell waits for
all sessions' versions. The random fault test, with replicas that lag by several versions, found three holes:

1. A session with an old catalog has no link to a new cell, so that cell took it for absent. The cell now asks each
   shard's leader.
2. A server moved away and back, and a host that missed both versions kept granting it. Sessions now compare the host's
   version with the server's.
3. A session withdrew its attempts from the old cell, whose host lacked the move and offered those slots to other
   lagging sessions. 19 of about 57 seeds overfilled a server.

For the third, stopping such a host altogether was safe, but refused 45 requests in the test with a lag of 4 s. Sending
it the list of its remaining servers refuses none.

## Reclamation or a harmful prompt

Both look like a server that dies under a request. Three ideas were weighed:

- Excusing a loss if other requests share the same history fails for copies of one harmful prompt.
- Excusing it if other servers die at the same time lets two harmful prompts excuse each other.
- Counting every loss without notice, never resetting the count, and letting a reply wait out a wave before its last
  attempt keeps the bound strict. It costs that reply 8 to 45 s. This was chosen.

The rule of two crashes during prefills now applies only before a request's first token. A crash after which `/health`
passes at once, with at least 256 tokens in between, is still taken for a cut stream.
