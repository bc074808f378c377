# Connections outlived the rotation of the cluster secret

A model-run test rotated the secret on two replicas of three. The third kept full control through its open connections,
and `status --check` passed. It also held a peer's restart token that it could never confirm, so that restart hung.

Keys were checked only in the handshake. A replica now closes each connection that its current secrets would not have
produced, 3 s after a reload, so that the reload's own replies arrive first. That includes those on which it presented
another key, so a replica that missed the first step drops out at the second, and the status shows it.

A new handshake to each peer's address, which would keep the old connections, was rejected: it says nothing about who
holds those. The first fix simply closed them, and a model-run test showed that this aborts every stream on links of
200 ms. Now one replica of each pair dials the successor first, and reads the old connection until its peer has changed
over. The old one is closed whatever the outcome, within 12 s of the reload.

The cost is one reconnection between each pair of replicas, and a running snapshot starts again.

`TestRotationClosesConnectionsOfOldSecret` shows the bug, and `TestReplacedPeerConnectionsFailNoCall` checks the cost.
