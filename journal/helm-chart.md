# The Helm chart and the image

## Problem

Four kustomize directories had only been decoded into API types. A user had to keep the list of replicas, the
StatefulSet's size, the grace periods and the RBAC in step by hand, and partitions had no manifests. The Dockerfile had
never been built, because no machine of the project has a container engine.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Zones | One StatefulSet for each zone pins a pod to the `zone` in the configuration. But each rolls by itself, so three zones restart three of five replicas at once, and a disruption budget does not govern a rollout. That design needs an operator. Claims with one storage class per zone pin pods too, until a claim is replaced. | One StatefulSet for each partition, with a required spread. The configuration's `zone` is an optional second step. Replicas that report their own zone would remove it. |
| Founding | A `post-install` hook deadlocks with `--wait`, because no replica is ready before `init`. An init container would make `init` part of every start. | A plain Job that only an installation renders. It first failed whenever its pod started before the replica's name resolved, which a Job's backoff repeats only after 10 s to 6 minutes, so `init` got `--start-timeout`. |
| Secrets | Helm can generate them with `lookup`, but a tool that only renders the chart would then replace the cluster secret at every sync. | The user creates them. |
| A sidecar for a Deployment that the chart does not own | A mutating webhook is one more service with a certificate. A hook that patches needs the right to change workloads, and restarts GPU pods as a side effect of `helm upgrade`. | The chart stores a patch, and the user applies it. |
| Stopping the engine after its sidecar | A native sidecar container is stopped last, which is the wrong order. The earlier hook polled the sidecar's port with Python. It needs Python in the engine's image, and a kubelet also runs it before it restarts only the engine, where it would wait for the whole 630 s. | An `httpGet` hook for the sidecar's `/drained`, which gives up after 5 s without a drain. |
| The first partition's name | If the first entry of the list had the bare name, removing or reordering entries would hand its volumes to another partition. | The partition `main` has it. An upgrade that divides a cluster without `main` is refused. |
| The image | `ko` and `crane mutate` need a base image or a registry. | About 120 lines on go-containerregistry, from the release archives, with Mozilla's roots from a Go module instead of the build host's. |

## The test

A real kubelet and container runtime change the host's cgroups and kernel settings, so the test has about 500 lines that
play the kubelet and DNS, with namespaces and a bridge. Everything else is real: Helm, kubectl, etcd, the API server,
eleven controllers and the scheduler. The commands are read from the manual, so the recipe cannot go stale.

It found one mistake that reading and rendering had not. The patch had `$patch: replace` in the engine's `preStop`, to
remove an earlier hook. If the container has no `lifecycle`, a strategic merge drops a map with a directive, so the
engine silently got no hook at all. Explicit nulls work in both cases.
