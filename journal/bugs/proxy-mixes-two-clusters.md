# A proxy mixed two clusters

**Found by:** a model-run trial that listed two regions in `--url`.

**Symptom:** Between 5 and 8 of 20 status calls got 404, and a stream broke after the crash of one replica.

**Cause:** Every address in `--url` was trusted to lead to the same cluster.

| Option | Result |
| --- | --- |
| Exit when two URLs disagree | Rejected. An address can be taken over at any time, and the proxy's application would then lose a working cluster. |
| Compare the cluster in the readiness checks only | Not enough. A load balancer can take the next call to another cluster. |
| Also name the cluster in every call, and let the replica refuse | Chosen. |
| Never change the cluster | Rejected. Each restart of `lengthwise dev` founds a new one, which would need a restart of the proxy. |

So another cluster takes over once every URL leads to it, and the first has not answered for 5 s. A URL that does not
answer prevents that, because an outage of a region is no evidence that its requests are gone.

**Tests:** `TestProxyRefusesReplicasOfSecondCluster`, and those of `internal/proxy/cluster_test.go`.
