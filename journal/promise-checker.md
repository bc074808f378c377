# Checking the promises from outside

A checker that reads the gateway's log would share its bugs. This one joins client histories to the simulated
servers' logs by a nonce in the request body, which also works when no ID came back.

## Second generation or legitimate attempt

Counting attempts cannot work, because preemption and failover create them. Forbidding overlap cannot either: a
paused leader's connection stays open while its successor continues. Two rules replace both.

1. Ordered by attempt number, prefixes never shrink, and no number generates tokens twice.
2. An attempt's prefix covers what any client already had, unless a higher number arrived first, which marks a deposed leader's late attempt.

A client records its token count only at the first token and at the end of each exchange, so rule 2 uses a lower
bound. That keeps a history near 100 bytes a request. The self-verifying text catches the splices that the bound misses.

Requests are independent, so no linearizability search is needed. A million requests with two attempts each take
3.5 s, excluding file parsing (`go test -bench Million ./internal/checker`).

## Broken gateways

`go test -tags faults -v ./test/mutation`, one run each. The same scenarios show no violation on a correct gateway.

| Mutant | Scenario | Requests | Violations by promise |
| --- | --- | --- | --- |
| ID before commit | A leader proposes without a majority, then loses its disk | 400 | 1: 23; 3: 3 |
| Token before commit | The same | 400 | 1: 6; 2: 16; 3: 17 |
| No fencing | Preemption | 24 | 2: 7; 4: 5 |
| No deduplication | Duplicates on every replica | 40 | 2: 40; 3: 40 |
| No admission control | Overload, nothing preemptible | 24 | 4: 8 |
| No deadline | The same | 24 | 5: 12 |

The executor closes an attempt before it starts the next, so removing the attempt fence alone would change nothing.
The mutant therefore also lets a preempted attempt run on. Its control keeps those stale attempts and restores the
fence: 16 continuations, no violation. Likewise admission control hides a missing deadline, so that mutant removes both.

The patches are string replacements given to `go build -overlay`. Hooks would survive refactoring better, but would
ship switches that break the promises. A patch that no longer matches fails the test and names the file.
