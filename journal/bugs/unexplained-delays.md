# Events that were seen once

**Found by** a model's reading of the journal, and by simulation. The logs of the first four were not kept, so a
reproduction shows a sufficient cause, and not that it was the cause then.

| Observation | Attempt to reproduce it | Conclusion |
| --- | --- | --- |
| A short request waited 30 s in a run that killed a replica (scale.md). | In virtual time, the longest gap after a kill was 0.2 to 0.3 s in three runs. When the host's resets were lost, it was 30.05 s in all three. | That is the load generator's silence timeout on a connection whose reset never arrived. A dead replica cannot prevent it. The run on separate machines was not repeated. |
| Interrupted short replies waited 2.2 to 5.2 s for their next attempt (fault-suite.md). | The same command on real processes had 239 such waits under 34 faults. The longest was 1.7 s. The twelve longest were all on a leader that was cut off from the servers and had not noticed yet. | It did not recur. |
| About 370 replies on plain servers were continued without a fault. | In virtual time, 259 long replies had no continuation. With 10 ms more on the leader's network, it transferred its shard, and they had 167. The longest gap was 0.29 s. | This is by design. After any transfer, the old leader preempts the replies that are past their quantum. No promise broke. |
| A replica exited while idle (runtime-tuning.md). | Three clusters of 5 replicas and 8 sidecars each ran idle for 33 minutes on a busy machine. No process exited. | It did not recur. The simulated servers had exited too, which suggests a cause outside the replica. |
| Simulation seed 8577 ended a reply in `attempts_exhausted`. | It failed 8 of 150 runs. A leader that was cut off from all sidecars counted five silent links in 2.4 s as server failures. | Such failures now count once, and 90 of 90 runs pass. |
| Simulation seed 20203 did the same. | It failed 2 of 430 runs, after 1 of 518. A request failed five times beside one server that cut its streams, while the cell moved twice in 2 s. | The last cell had not inherited that server's ejection, and a new cell also forgot a request's failure. That is [fixed](new-cell-forgets-failures.md). |
