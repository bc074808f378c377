# Founding

## Problem

Up to release 0.4, the configured replicas founded a cluster as soon as all of them ran and were empty. The list can be
outdated, as on the founder of a cluster that has grown. If such replicas lost their disks and could not hear the
others, they founded a second cluster, and answered 404 for accepted requests. Their disks, files and messages equal
those of a new cluster, so no rule can tell the two apart (`bugs/empty-founder-runs-alone.md`).

## Options

These were compared by reasoning. Only the first and the last were built.

| Option | Result |
| --- | --- |
| Wait 0.7 s for former peers, and stop once one appears | It narrows the window, and leaves it open for as long as a partition lasts. |
| A flag of `serve` | It stays on the command line, and is then in effect at the start that matters. |
| A Kubernetes Job or an `ExecStartPost` that founds | The same: it runs again. The shipped files have none. |
| One admin call | Chosen. Nothing is stored until the cluster exists, and the request ends with the call. |

## Decisions

- **Any replica takes the call, and the first by name founds.** The request travels in the reports that empty replicas
  exchange anyway. Concurrent calls thus give one cluster, without a further protocol.
- **Every configured replica must answer.** A silent one may have data. Empty founders could not serve without it
  either, because none of them is a witness.
- **A repetition and a mistake get different answers.** An empty replica beside a cluster joins it within a round trip,
  so both calls find an identity. The first guess was to refuse if the identity came from a peer with entries. That is a
  race, because a majority can elect a leader before the last founder has adopted it. The identity now lists the runs
  that were empty at the founding, and a run that started empty and is not among them refuses.
- **Loopback still founds by itself,** so that `lengthwise dev`, tests and a first trial need no step. All such replicas
  are on one machine, where no partition hides a running peer.
- **The wait of 0.7 s and the later detection stay.** They protect loopback clusters, and they are how `init` on a
  replica with an outdated list finds the peers that have data.

## What remains

An `init` on empty replicas with an outdated list, while the real members are unreachable, founds a second cluster. So
does a start of such replicas on loopback while the real members are stopped or paused.
