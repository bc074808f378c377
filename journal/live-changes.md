# Changing a running cluster

## Settings

Live changes are a small JSON document in shard 0 that holds only differences from the configuration file and discovery. Reloading
the file was rejected: replicas would disagree for as long as a deployment tool takes. Replicating the whole configuration was rejected
too, because edits of the file would then silently stop working.

No change may fail an accepted request. There were four ways for that to happen:

| change | failure | fix |
| --- | --- | --- |
| Lower `max_wait`, then a leader change | The new leader applies the new bound to a request that has already waited longer. | The accept record stores the bound that admitted it. |
| Raise `max_wait` | A cell may schedule by the new bound while the executor enforces the old one. | The executor enforces the greater of the stored and the current bound. |
| Lower `max_wait` while the cell's replica lags | The cell admits by the old bound and the leader stores the new one. | Leaders store the old bound for 4 s more. |
| `gittins` to `fcfs` | Admission counted on a preemption that is no longer allowed. | A job that was live under a preemptive policy stays preemptible. |

All four were found by reading. The last was then reproduced with real processes: one slot, `max_wait: 6s`, and a 504 for the queued
request. The first and the last have tests.

## Shutdown

The first version waited until its shards were safe to transfer, transferred them, and waited for open streams. It had these defects:

- Non-streaming calls were not counted, so they were aborted as soon as leadership had moved.
- It accepted calls until the exit, so the last ones could be cut off before they had an ID. The listener now closes halfway, and
  responses close their connections from the start.
- It kept admitting generations that cannot be continued, and then failed them by the transfer. They now get 429.
- It took an election in progress for a finished transfer.

The first rolling-restart test passed but proved too little: on a loaded machine 20 restarts took 180 s, and arrivals had ended after
120 s. It now counts only restarts during arrivals and repeats the workload if necessary. With `shutdown_grace: 2s`, 20 replicas and 16
servers at four times real speed, 25 restarts left all 8,103 requests completed, with no refusal and no broken promise. The longest
stall was 864 ms. Its latencies say little, because the load generator itself lagged 198 ms at p99. A transfer closes running attempts,
which the checker cannot tell from a preemption; it counted 47 such short replies.
