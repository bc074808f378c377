# Embedding and rerank calls

## Problem

`/v1/embeddings` answered 404, so an application needed a second gateway for one base URL. Such a call has no tokens to
resume, its result can have tens of megabytes, and repeating it is harmless. It needs the keys, the catalog and the
slots, and none of the log.

## Where a call runs

These options were compared by reasoning.

| Option | Outcome |
| --- | --- |
| As a stored request | Every replica would write and keep 11 MB for a batch of 2,048 vectors. |
| The receiving process picks a server and counts its own calls | Twenty processes would each fill the same server, and a front end has neither routes nor keys for the servers. |
| The receiving process borrows a slot from a leader | The result would travel once, but the loss of the borrower needs a lease protocol of its own. |
| A command to any shard's leader | Chosen. The leader already has a session with every cell, whose slots return when its term ends, and the router already repeats a command after a crash and reaches other partitions. |

A replica prefers a shard that it leads, so its calls usually make no hop. A call with three or more inputs uses the
bulk connections, because its result would delay the tokens behind it. A result counts as one token for the cell, which
keeps the circuit breakers and the attribution of failures unchanged.

## What the first version missed

- llama.cpp answers an input that is too long, empty or of a wrong type with status 500. Each such call took five
  attempts and 3.8 s, and three of them made the diagnosis critical. Those messages now become 400, in 10 ms.
- The cell's own check of a suspect server is a generation, which an embedding server never passes. It now uses the
  pool's endpoint.
- A batch's estimated size can exceed vLLM's KV cache, although its inputs run one after another. These pools read no load.

The vectors of another model look as valid as the right ones. So a server that lists no model is identified by the name in
each result, and an alias for such a pool may have only one model.

## Cost

Three replicas, a front end, an instant server and the client shared three cores of a busy machine. Each cell has the
range of three runs' medians, and the CPU time of all gateway processes per call.

| Call | Direct | Through a replica | Through a front end |
| --- | --- | --- | --- |
| One vector of 5 KB | 0.1 to 0.4 ms | 0.9 to 1.2 ms; 0.6 to 0.9 ms of CPU | 1.6 to 3.4 ms; 1.4 to 2.5 ms of CPU |
| The same, 32 at once | 1.8 to 3.2 ms | 11 to 26 ms; 0.3 to 0.6 ms of CPU | 13 to 29 ms; 0.5 to 0.8 ms of CPU |
| 2 MB in, 11 MB out | 16 to 23 ms | 79 to 115 ms; 64 to 87 ms of CPU | 120 to 208 ms; 108 to 139 ms of CPU |

Reading `model`, `usage` and `error` in one pass instead of three made no difference that these runs could show. The
result is held whole, so that a broken one can be repeated. Streaming it would remove that retry.
