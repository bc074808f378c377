# Upgrade by restarting all replicas

## Problem

Release 0.4 ran beside replicas of cluster versions 2 and 3, and beside sidecars of protocol 1. That took 21 version
comparisons, and caused eight known issues, one of them a leaked key. Release 0.5 changes recovery, founding and the list
of servers, so running beside 0.4 would have needed both forms of each.

## Options

| Option | Result |
| --- | --- |
| A rolling upgrade from 0.4 | Not built. The old recovery rule, which can lose data, would have to stay until the finalization. |
| Require a finalized 0.4 first | Not needed. The store and the log read every earlier format anyway, so data of versions 1 to 4 opens directly. |
| Restart all replicas together | Chosen. About 420 lines of code and 830 of tests went. |

In `TestUpgrade`, five replicas under load were ready 1.2 to 1.4 s after their start, in two runs. No promise was broken
among about 900 and 1,500 accepted requests. With sidecars of 0.4, no reply lost its attempt.

## How to stop the replicas

The first test sent SIGTERM and waited, as a rolling restart does. A replica of 0.4 then serves its open streams to their
end, which took over 40 s with a burst of reports, and accepts nothing meanwhile. The manual therefore has SIGKILL follow
after a second. That costs the pinned replies on plain servers, which end in an explicit error.

## The mistaken rolling restart

An operator, or a StatefulSet's default strategy, will replace one replica first. If that replica converted its data, the
old binary would refuse the data, and the next replacement would end the majority with no way back. So a replica whose
last log record has an earlier format waits before it opens anything for writing.

| Rule | Result |
| --- | --- |
| Exit with an error if a peer is old | Rejected. In a correct upgrade, the first new replica can start before the last old one has exited. |
| Go on unless a peer answers as old | Rejected. A replica that starts during a network fault would take silence for permission. |
| Wait for all members | Rejected. One lost machine would block the upgrade, and the recovery rule already decides whom a replica needs. |
| Wait for a majority of this release, and for no old peer to answer | Chosen. |

Only the plaintext preamble of the peer protocol is exchanged, because its form has never changed. A forged one can delay
or hasten the conversion, but changes no data. Every log record now starts with the format of its release, so the check
reads one segment, and not the whole log.

## Sidecars

A sidecar of 0.4 offers protocol 1, and with it its key, until every cluster that it has seen has declared itself
finalized. Replicas therefore still send that flag and their founding ID, which a new sidecar ignores.
