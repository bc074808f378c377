# A refused peer connection freed slots that were in use

**Found by** a model's reading of the code.

**Symptom.** While a firewall rejected a live replica's connections, its cell granted that replica's slots again, and
requests reached full servers.

**Cause.** The cell took a refused connection as proof that the replica had exited.

**Fix.** The cell frees the slots only if the replica has also lost the shard. A replica that most peers refuse preempts its
attempts at once, so the slots are then free whether it has exited or not. The next leader keeps those of pinned replies.

**Test.** `TestRefusedPeerConnectionsOverfillNoServer`.
