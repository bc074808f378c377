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

## An explicit finalization

That turned out to be the wrong trade. The version rose as soon as the last replica had started, before it was even ready, so an operator had no time to
watch the new release, and no way back. From version 3 on, only `lengthwise upgrade finalize` raises it. The mechanism is unchanged: one replica raises the
number once it hears support from all members. Against a forgotten step, `lengthwise status` names it on every call. A new cluster starts at the latest version.

The price is that each release must run well at the previous version, and must leave files that the previous release can open. The upgrade test therefore rolls a
majority back before it finalizes.
