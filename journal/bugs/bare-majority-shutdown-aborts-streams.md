# Stopping one replica of a bare majority aborted the others' streams

**Found by:** `TestDrainingReplicasThatLeadAgainFinishTheirStreams`, which failed in 1 of 60 runs, and in every run once
a replica noticed the end of its last call sooner.

**Symptom:** a stream on one replica was aborted when another replica finished its orderly stop.

**Cause:** a replica whose exit ends the majority waited only for its own calls and for pinned replies.

**Fix:** while another voter is connected, it also waits for the running foreground requests that were accepted before
the signal. Such a stop takes longer, within `shutdown_grace`.

**Test:** `TestShutdownOfBareMajorityWaitsForStreamOfOtherReplica`.
