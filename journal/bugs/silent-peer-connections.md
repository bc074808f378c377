# Silent connections to the peer port took all descriptors

A model-run test of the listeners opened 6,000 connections to a peer port and sent nothing. The replica ran out of
descriptors, and clients waited seconds to connect. The peer port had no limit on unfinished handshakes. The sidecar
had one, but stopped accepting at it, so 256 silent connections locked the replicas out.

Both now keep at most 256. A further connection closes the oldest one of the host that has the most. Closing the oldest
of all was rejected, because a flood would then displace every handshake that needs a round trip. Connections from a
peer's own address can still displace that peer's new ones.

`TestSilentConnectionsAreBoundedAndDisplaceNoPeer` shows it.
