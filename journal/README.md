# Design journal

Each file records one decision: the problem, the options with their numbers, the wrong guesses and the choice. It describes
the code of its time, so the [manual](../README.md#manual) is the reference for today's behavior. [bugs/](bugs/) has one
report for each bug, with its cause and its fix.

The commits between releases 0.4 and 0.5 were squashed. The hashes that the journal gives for those builds only tell them
apart, and cannot be checked out.

## Replication and storage

- [Replication: structure, elections and membership](replication.md)
- [Replication in rounds](replication-rounds.md)
- [Rounds, wake-ups and processors](wake-ups.md)
- [Replication messages](replication-batching.md)
- [Paced replication](paced-replication.md)
- [How many replicas lead](leader-count.md)
- [Leadership under gray failures and uneven load](leadership.md)
- [Elections at long link delays](election-link-delay.md)
- [Peer transport](peer-transport.md)
- [Log layout](log-layout.md)
- [The state store](state-store.md)
- [What a follower pays per token](follower-cost.md)
- [The body store](body-store.md)
- [Large request bodies](large-request-bodies.md)
- [Reading large results](large-results.md)
- [The cost of a turn](turn-cost.md)
- [Recovery rule](recovery-rule.md)
- [Backup and restore](backup.md)
- [The sync marker](sync-marker.md)
- [Founding](founding.md)
- [Damaged data](damaged-data.md)
- [Cluster version](cluster-version.md)
- [Upgrade by restarting all replicas](upgrade-by-restart.md)
- [Format fixture](format-fixture.md)

## Scaling out

- [Partitions and the division of servers](partitions.md)
- [Routing requests and keys among partitions](key-routing.md)
- [Reaching a partition from outside](remote-backend.md)
- [From one machine to ten times the peak](scale.md)

## The life of a request

- [The request lifecycle as a state machine](request-lifecycle.md)
- [Dispatch follows the commit](dispatch-order.md)
- [Committing tokens before delivery](token-commit.md)
- [A generation that outlives its leader](runner.md)
- [Replies that outlive their leader's term](handover.md)
- [Retries and disconnects without a key](keyless-retries.md)
- [Late replies](late-replies.md)
- [The Batch API](batch-api.md)

## Scheduling and admission

- [One scheduling model](scheduling-model.md)
- [Scheduling policy](scheduling-policy.md)
- [Victims, quantum, headroom and slot release](preemption.md)
- [Admission](admission.md)
- [Waiting before the acceptance](waiting-before-acceptance.md)
- [No standing queue](standing-queue.md)
- [Brief overloads](brief-overload.md)
- [Low priority always yields](low-priority.md)
- [The guards in small pools](small-pools.md)
- [Slot ownership](slot-ownership.md)
- [Slot leases](slot-leases.md)
- [The constants of the cells](cell-constants.md)
- [Herding and prefix affinity](placement.md)
- [Scheduling for the prefix cache](prefix-cache.md)
- [Home servers](home-servers.md)
- [Placement by speed](placement-by-speed.md)
- [Starting on a server that is already connected](connection-placement.md)
- [One latency model](latency-model.md)
- [The length predictor](length-predictor.md)
- [Calibration on unfamiliar traffic](predictor-calibration.md)
- [Scheduling by profile](scheduling-by-profile.md)

## Servers and engines

- [One replicated catalog of servers](catalog.md)
- [Kubernetes as a source of servers](kubernetes-source.md)
- [The Helm chart and the image](helm-chart.md)
- [Self-registration of sidecars](registration.md)
- [Chunks that depend on the engine's load](merged-chunks.md)
- [The last servers of a revision](leaving-servers.md)
- [Binding a revision label to a process](revision-labels.md)
- [Describing one server](server-description.md)
- [Server health](server-health.md)
- [A takeover that caused the next one](takeover-feedback.md)
- [Replacing all servers of a pool](server-replacement.md)
- [Detecting a stalled generation](stall-detection.md)
- [Cut a reply only where that is known to be exact](interruption-policy.md)
- [Where a reply may be cut](continuation-cut-points.md)
- [Probing whether an engine continues a reply](continuation-probe.md)
- [Continuing a reply's reasoning](reasoning-continuation.md)
- [Output that no engine can continue](withheld-output.md)
- [Penalties across a cut](penalties.md)
- [A token limit that SGLang hides](hidden-token-limit.md)
- [A reply equals the engine's own](replies-equal-direct-calls.md)

## Clients and operators

- [Responses and Messages on top of chat](client-protocols.md)
- [Coding agents on the translated APIs](coding-agents.md)
- [Model aliases and adapters](model-aliases.md)
- [Fallbacks, deadlines and the priority tier](fallbacks.md)
- [Embedding and rerank calls](forwarded-calls.md)
- [Browsers, and the retention of Responses](browser-clients.md)
- [A proxy beside the application](proxy.md)
- [Load balancers and autoscaling](load-balancers.md)
- [Changing a running cluster](live-changes.md)
- [Reloading files and rotating secrets](reload.md)
- [Telling the operator why](diagnosis.md)
- [A stable number of servers](servers-needed.md)
- [Timelines from the log, and the cost of a status](timeline-and-status.md)
- [Dashboard and demo](dashboard.md)
- [Telemetry](telemetry.md)
- [The usage log](usage-log.md)

## Overload of the replicas

- [Refusing instead of collapsing](overload.md)
- [Admitting long replies by the CPU of their whole life](stream-admission.md)
- [Retry storms, and what a refusal may cost](retry-storm.md)
- [Priorities on a saturated replica](overload-priorities.md)
- [Overload on a machine that stalls](overload-stalls.md)

## Speed

- [Where the time goes](time-breakdown.md)
- [Ten times the peak](ten-times-the-peak.md)
- [The first token's path at full size](first-token-path.md)
- [The first token through sidecars, on separate machines](sidecar-latency.md)
- [The tail of the short wait](latency-tail.md)
- [One budget for the time between chunks](token-budget.md)
- [Moving tokens in batches](token-waves.md)
- [The cost of an update](update-cost.md)
- [CPU per token on the server side](upstream-token-path.md)
- [Writing tokens to clients](stream-write-path.md)
- [HTTP/2 toward clients](http2.md)
- [Parsing a request in one pass](request-parsing.md)
- [Fitting the Go runtime to a mostly idle process](runtime-tuning.md)
- [Where the stall after a kill goes](failover-stall.md)
- [Where the stall after a silent zone loss goes](silent-zone-loss.md)

## Measurement and testing

- [Benchmarks of releases and of builds between them](release-benchmarks.md)
- [The baseline, and the gain over it](baseline.md)
- [Comparison with HAProxy, the SGLang router and LiteLLM](peer-comparison.md)
- [A load generator that can measure 10 ms](load-generator.md)
- [Timing every feature at ten times its size](feature-timing.md)
- [A workload with today's prompts](production-workload.md)
- [A server model in which placement matters](caching-server-model.md)
- [Self-verifying text and the simulated server](self-verifying-text.md)
- [Checking the promises from outside](promise-checker.md)
- [Whole-cluster simulation](cluster-simulation.md)
- [Faults that the simulation could not inject, and tests that could not fail](simulated-faults.md)
- [The real-process fault suite](fault-suite.md)
- [A shorter and more reliable CI](continuous-integration.md)
- [Tests that failed by chance](flaky-tests.md)
- [Testing against real engines without a GPU](engines-on-cpu.md)
- [Independent check of the five promises](promise-check.md)
- [The record check of commit 5846e29](final-record-check.md)
- [A check of partitions and front ends](partition-check.md)
- [The check of release 0.5](release-check.md)
