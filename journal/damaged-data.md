# Damaged data

## Problem

A replica answered any failed checksum by moving all its data aside. A test damaged one byte on each of three replicas, in three different
finished results. One read then emptied the whole cluster in 56 ms of virtual time: the first replica asked for a snapshot, the snapshot read the
leader's damaged record, and so on. Every record had had two intact copies.

## Repairing a record

| Option | Verdict |
| --- | --- |
| Copy the same file range from a peer | Impossible. Replicas checkpoint at different times, so neither their files nor their segments correspond. |
| Rebuild the bytes and overwrite them in place | It works for outputs, but not for the summary of a past checkpoint, which no peer has. |
| Install a snapshot of the shard | It moves an hour of results for one byte, and needs a peer without any damage in that shard. |
| **Fetch the request, and write its segments again** | Chosen. |

The peer's copy can be ahead of or behind the local one, so a repair takes only what never changes: the spec, a byte range of the output, and a final
summary. The current summary of a live request does change. It comes from memory, in the same checkpoint. We first planned to collapse a repaired request into one
segment, until we noticed that a reader in flight asks for the first *k* segments and would have received text twice. So the boundaries stay, and a
compressed segment now records its plain size. An older segment has none; its size is derived from the total once the request has finished.

The test that removes every file under a running store found a fault in the writer: it created the current file again without a sync of the directory,
so a power loss took the repaired records with it.

A snapshot that cannot get a record sends a location that never exists. The recipient then sees ordinary damage and needs no second mechanism.
The previous release would crash on such a segment, so this waits for cluster version 3.

The scrub reads files in sequence, and goes through the index only if a file is not clean. Verifying through the index would cost one system call for each
record of a few hundred bytes. Neither variant was timed.

## Discarding a log or an index

A replica discards its data once recovered peers without damage intersect every majority. By the invariant of
`sync-marker.md`, one of them then has every committed entry. After a full outage this waits: of three replicas, the two
undamaged ones recover only when the third has reported, and it cannot. `lengthwise replica release` ends that wait.

| Peers that count | Result |
| --- | --- |
| All that have data, also recovering ones | Release 0.4, which chose it to avoid the wait. A lagging peer and an old snapshot let the third replica discard the only copy of a request, which then answered 404. |
| Those, unless the sync marker shows an old copy | A reboot deletes the marker, so the same request was lost (`TestOldCopyPermitsNoDiscardOfDamagedData/reboot`). |
| Recovering ones whose log continues their marker | Not built. A marker proves nothing until recovered peers confirm it, and a power loss leaves none. |
| Recovered ones, while a replica with a damaged index reports from its intact log | Not built. It would avoid the wait if the peers reach that log's end, but needs a replica that runs without its state, and does not help a damaged log. |
| **Recovered ones** | Chosen. |

A replica reports its own damage before it asks, so the last of several damaged replicas to ask sees all the others as damaged.

The question goes over a transport that only dials. A listening one would have looked alive to the peers, and delayed their elections.

The price is availability. With damaged logs on two of three replicas the cluster used to restart from the third, and silently lost what that one lacked.
Now it waits for an operator.

## The body store

- A file that could not be read at the start counted as indexed and empty, so the replica told its peers that it lacked the chunks, and a sweep then removed the file. The read is now repeated.
- A damaged record header hid the rest of its file. A file that is not clean is now searched at every offset.
- A replica could confirm a body, lose its disk, and be ready again before the request was committed. A lifetime for confirmations is not enough, because a replica restarts in less time than any lifetime that
  slow links allow. Comparing incarnations when the majority is complete is not enough either, because the disk can go between then and the commit. A starting replica now revokes its confirmations on every
  voter, or waits out their 2 s, before its first repair. The leader checks them after the commit, and sends the digests again if they are void.

## Files that a live request keeps

Only a prefix of a shard's files was removed, so one paused request kept all later ones: 66,513 bytes in the test, against under 8 KiB without it.
One hold per file fixed that test. It does not fix a pool without servers that receives a keyed request every minute, since each then keeps another file.
So a live request also moves to the current files every 10 minutes, by the code that repairs one, if it alone keeps an old file.

The holds keep their encoding. The previous release reads each as covering all later files too, which is safe, so a rollback needs no conversion.

## A failed sync

Linux marks pages clean after a failed `fdatasync`, and a restarted process can read from them what is not on the disk. A scan now syncs a file and
drops its pages first. The state store never needed that: it zeroes whatever follows its last durable checkpoint.
