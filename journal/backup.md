# Backup and restore

## Problem

A backup meant stopping one replica of each partition and copying its directory. A restore took a forced membership,
one `replica add` for every other replica and a restart. On Kubernetes neither was possible: the image has no shell,
and one pod of a StatefulSet cannot get a flag of its own.

## Options

| Option | Why not |
| --- | --- |
| Hard-link the files of a running replica | The log is overwritten in place after it is filled with zeros, and packs and bodies are erased in place, so a link is no snapshot. Every writer would need a gate, which stalls commits. |
| Store the snapshot streams in an archive | That turns a peer format, which a release may change, into a stored one that every later release must read. |
| Add a learner for the duration | It changes the membership, and needs an address that the replicas can dial. |

## Choice

The replica sends what an empty peer would get, and the command stores it with the replica's own code. So a backup is an
ordinary data directory of the current format, whose log has no entries, and taking it already proves that it loads.

- All shards' snapshots are opened after a read barrier and before anything is sent. All partitions start together.
- The chunks come from the snapshots themselves. Listing the live store's chunks before and after opening them would
  miss a file that is created and deleted in between. They are renewed during the transfer, so no sweep erases them.
- `restore` appends a new identity and the configured membership to the copied log. The other replicas then look like
  members that have lost their disks, which the recovery rule already handles. Restoring on every replica would need
  them to agree on the new cluster ID.
- It writes to `restored`, which the next start renames, so it can run beside a replica that waits for `init`. A
  restore through the admin API would not work on loopback, where empty replicas found a cluster at once.

The first version took the partitions that have a number from the status. An empty replica knows no numbers, so a backup
through it would have succeeded with nothing in it. Now every partition that has not left must supply its data.

## Measured

Two partitions of three ran on one heavily shared machine, with about 170 open streams of 60 KB prompts and three files
of 150 MiB. Six backups of 456 to 476 MiB took 6.5 to 7.9 s each, of which the rate limit accounts for 3.6 s. In the
last, one partition's source was killed, and the next replica took over. The restore took 2.4 s, and the cluster was
healthy 11 s after its start. All 660 Responses from before the backup kept their IDs and completed, and the files were
equal. The effect on latency has not been measured on a quiet machine.

The chunks are sent before the snapshots, so erasure in the state waits for both.
