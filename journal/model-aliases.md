# Model aliases and adapters

## Problem

A pool had one name. Coding agents got 404 for their default model names, and each LoRA adapter needed a pool with a fixed share of the slots.
The only way to try a new version was to mix it into a pool, where 9 of 60 long replies were written partly by each version.

## Where a name is resolved

The receiving replica resolves it, and stores a request whose `model` is the pool and whose body has the server's name. Leaders, cells and sidecars know nothing of aliases.
That alone keeps a reply on its version, and lets a replica of the previous release run it. The fingerprint is taken before the rewrite, so a retry under other weights still matches.
The rewrite copies the body once, and only if the name changes. Resolving at the leader would save that copy, but an old leader could not do it.

Only the adapter's name in responses depends on the cluster version: an old replica would render the pool's name, and one stream would differ between replicas.

## Keeping a conversation on one version

These options were compared by reasoning, not by measurement.

| Option | Outcome |
| --- | --- |
| A random draw | Each turn can change the version, and loses the prefix cache. |
| A replicated table of conversations | It survives a change of the weights, but a rollback must move conversations anyway, and every request would need a lookup. |
| The affinity key | It includes the system prompt, which a Response does not inherit from the previous one, and a shared `prompt_cache_key` replaces all else. |
| The `user` alone | It survives a shortened history, but a few busy users, or one constant value, defeat the weights. |
| Caller, `user`, `prompt_cache_key` and first user message | Chosen. A client that drops its first message can change its version. |

Cumulative intervals of the weights would move conversations between two unchanged targets when a third changes. Weighted rendezvous hashing does not, which a test checks on 20,000 keys.

A refused request does not spill over to another target, because that would change a conversation's version exactly when the canary is in trouble, and hide the trouble.
