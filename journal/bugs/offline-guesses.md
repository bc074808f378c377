# The peer port allowed offline guesses of the cluster secret

A model's reading of the documented limits found it. The peer key is derived from the secret, and a TLS server shows
its certificate to any client. One connection thus gave a stranger a public key against which to test guesses.

A password-authenticated key exchange would need a new dependency, and a proof in the ClientHello would give the same
test to anyone who can read the network. Instead the TLS roles are reversed: the dialer is the server, and the acceptor
sends its certificate only after it has verified the dialer's. That takes no further round trip.

Earlier releases cannot do that, and an acceptor that still served them would gain nothing, so it starts with cluster
version 4. The acceptor's version in the preamble decides, because replicas learn of a version at different times. The
cost is a finalization after the upgrade. A replica that has not yet met its cluster, and a dial to an address that a
stranger has taken over, still show their keys, so the minimum length of secrets stays.

A sidecar's port had the same flaw, and version 2 of its protocol reverses the roles too. Refusing version 1 from the
start would break the promise that sidecars and replicas are upgraded and rolled back separately, and a stranger looks
like an earlier replica until it has the key. So a sidecar refuses version 1 once an authenticated replica has said that
its cluster is finalized. It has no disk, so it shows its key from each start until that first connection.

`TestStrangerObtainsNoKey`, `TestStrangerObtainsNoKeyFromSidecar` and `TestFinalizedReplicaConnectsToSidecarOfVersion1`
show it. `TestStrangerObtainsNoKeyFromNewSidecar` is expected to fail.
