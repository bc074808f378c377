# Cluster version

## Problem

New formats must deploy by rolling restart. The first release stops on an unknown entry, and discards its data on an unknown log record type.

## Options

These were compared by reasoning.

- **An entry in shard 0.** Shards are independent, so a replica could store a new entry of shard 7 before it learns the version from shard 0. An old
  leader would also drop the field at the next membership change.
- **An operator command.** It keeps rollback possible for longer, but a forgotten step would leave new features off.
- **A number that only rises, sent in every envelope.** Chosen. Any replica that hears support from all members raises it, and a recipient stores it
  ahead of the entries in the same message. It needs no consensus, and a replica with an old disk learns it from its first poll.

The stored version is the first byte of a log record, which the first release reports as incompatible and not as corrupt. The handshake carries it too, so
an old replica's own log says why it cannot join.

The restart of the last member ends the possibility of a rollback.
