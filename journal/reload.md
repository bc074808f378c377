# Reloading files and rotating secrets

Adding a model or changing a key took a rolling restart, and changing the cluster secret an outage. Prometheus held the secret that
gives full control, and a secret of one character was accepted.

## What reloads

[Live settings](live-changes.md) rejected reloading, because replicas disagree for as long as a deployment takes. That still holds for
urgent changes, but a pool needs local files and variables (certificates, keys, a predictor), which do not belong in the log.

| Option | Outcome |
| --- | --- |
| Replicate new pools through the log | Rejected without a prototype: secrets would be stored on every disk, or referred to by names that a replica may lack. |
| Watch the files | Rejected: a change to several files would apply halfway. |
| SIGHUP only | The container image has no `kill`, and a signal returns no error. |
| SIGHUP, and a command that asks every replica | Chosen. The command also shortens the disagreement to one round trip. |

A key is fixed unless `config/reload.go` lists it, so a new key cannot be ignored silently. A fixed key that changed keeps its value
while the rest applies. Refusing the whole file instead would block a key rotation behind an unrelated edit that waits for a restart.

An empty key file is an error even on loopback: a file is briefly empty while it is rewritten, and no keys would mean no authentication.

At first a replica failed an inherited request for a model that it did not know, and the manual said to reload everywhere first.
It now [leaves such a request to its peers](bugs/replica-without-model.md).

## From a short secret to a long one

Refusing a short secret would have left such a cluster no rolling upgrade, because replicas with different secrets cannot connect.
An override flag would have stayed on for good. Instead a replica presents one secret and accepts a second, and a short secret is
tolerated only beside a long one. The first step, (old, new), is compatible with the previous release, so it rides on the upgrade.
Run with three replicas of that release and the secret `abc`: upgrade, swap and removal logged no rejected handshake.

A reload leaves peer connections open. Closing those of the old key would drop every link of the cluster in the last step.

The minimum is 16 characters, and 8 on loopback, where a secret is optional. Clients' keys have no minimum: they can only be guessed
online, and a refusal would lock out deployed clients.
