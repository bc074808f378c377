# The usage log

## Problem

A successful request logged nothing, and token metrics had no caller, so an operator could not bill, find or erase one end user's requests.
`simulate` read only a CSV file that nothing produced.

## Who writes a line

| Option | Result |
| --- | --- |
| The replica that serves the call | Rejected without building it. A background request has no call, a retry has two, and a crash loses the line. |
| The shard's leader, as for the metrics | Rejected without building it. It writes each line once, but a result that commits during an election is applied by replicas that do not lead yet, and the line is lost without a trace. |
| Every replica, when it applies the result | Chosen. It costs one copy of the log per replica, and a reader must remove duplicates. It needs no coordination, and a line survives unless all replicas miss it. |

## Making a missing line visible

The first plan had marker lines for a start, a stop, a full queue and a snapshot. Markers only say that something may be missing, each new cause needs
a new one, and they do not tell whether another replica's file fills the gap.

The second plan logged the request's serial number, which is consecutive in a shard. It follows the order of acceptance, though, so a long reply leaves a
hole that looks like a loss at both ends of every file.

The number of accepted requests less the number of live ones is the number of finished ones. Both are already in checkpoints and snapshots, also in the previous
release's, so every replica computes the same consecutive `sequence` with one subtraction and no new format. It also makes removing duplicates cheap: `lengthwise usage`
keeps a 4-byte checksum of the ID for each number. It summed 72,000 lines in 0.4 s on a busy machine.

## Never blocking

Applying a result builds a small record (1.5 µs and 480 bytes in `BenchmarkNewLine`, on a busy machine) and puts it into a bounded queue. Waiting for the disk would make the log complete on each replica, but a slow log volume would then stall
the replica's streams. Dropping is visible and the other replicas have the line, so the queue drops.

## Rotation

Reopening on a signal needs logrotate, which containers lack, and without it the log fills the disk that the replica needs. The replica therefore starts new files by itself and
bounds their total size. Never reopening a file also confines a torn line to the end of one. The price is that a log which nobody collects loses its oldest lines, with a warning.

## Why both switches are off

The log stores end users' identifiers, with each request and in files that `DELETE` does not reach. The counters by caller add three series for each caller and pool.
With both off, a request stores no more than before, and applying its result tests two nil pointers.

## Reading it in `simulate`

On a synthetic log of 72,000 requests in 30 minutes, with 5% long replies and one minute of 25%, `--compare` found 34 servers with the scheduler and 64 behind a least-loaded balancer,
in 44 s on a busy machine. The search starts at the pool that the mean load fills, because the former start of 800 servers wasted several runs.

Trying rewritten forms of the input found one silent misreading. A file whose lines end in a lone carriage return is one unterminated, invalid line, which was skipped as a
torn tail, so the sums were empty and the exit status 0. A line now counts as torn only if it is the beginning of a single object.
