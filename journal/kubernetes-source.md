# Kubernetes as a source of servers

A headless Service's DNS name gives only addresses. It cannot tell that an address has passed to another pod, that a pod
is terminating, or in which zone it runs. EndpointSlices have all three.

## Which part of client-go

Every sidecar runs the same binary, so each import costs memory on every server. These programs each add one import to
an HTTP server (client-go 0.37.4, unstripped, `GODEBUG=inittrace=1`):

| Import | Packages | Binary | Allocated by `init` |
| --- | --- | --- | --- |
| None | 186 | 8.4 MB | 0.04 MB |
| `transport` only, with our own list and watch | 235 | 11.4 MB | 0.17 MB |
| `rest` | 313 | 15.8 MB | 0.47 MB |
| `dynamic`, `clientcmd` and `tools/cache` | 336 | 15.9 MB | 0.55 MB |

The guess was that `tools/cache` would bring in the generated API types. It does not, and beyond `rest` the last row is
nearly free, so it was chosen: it has kubeconfig files, token rotation, pages and the resumption of a watch. The typed
clientset was not measured. Objects are decoded into small structs with the fields that are used.

The effect on the product, built as for a release:

| | Before | After |
| --- | --- | --- |
| Stripped binary | 39.3 MB | 44.5 MB |
| Packages | 583 | 695 |
| CPU time of a build with an empty cache (one run, on a loaded machine) | 322 s | 47 s more |
| An idle sidecar's resident memory (three runs, alternately) | 28.9 to 29.2 MiB | 33.3 to 34.2 MiB |
| Its private part | 4.9 to 5.0 MiB | 5.8 to 6.2 MiB |

## What the Reflector does by default

- It retries a refused watch without returning, so the failure would never be reported. The watch function records it.
- Its first list allows any old version. A new leader could then undo its predecessor's changes, so each list asks for
  the current one.
- It holds all pages of a list at once. Each page is reduced to the used fields when it arrives.

## Decisions

- **A kubeconfig is always required.** A fallback to the pod's credentials would be a second path, which no test outside
  a pod can run. `deploy/kubernetes` has a kubeconfig for the pod, and the test uses that very file.
- **A Service without any EndpointSlice is an error, not an empty list.** One without pods has an empty slice, so absence
  means a misspelled name, or a Service that is being created again.
- **The whole list is rebuilt after a change,** at most five times a second. A pod may be in two slices, and an address
  may belong to a terminating and a new pod at once, which is simple to resolve only on the whole list.

With a real API server and EndpointSlice controller, on a loaded machine, 0.94 s passed in one run from the creation of a
ready pod until three replicas showed it in service.
