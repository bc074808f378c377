# Format fixture

A later release must read the first release's data directories, and no round-trip test shows that: the writer and the reader change together.
The fixture is therefore the whole data of three killed replicas, read back through the client API. Golden files per record type were
not built, because they would miss the directory layout, Pebble's own format and the hashes behind idempotency keys.

The first generator stored requests, restarted the replicas gracefully, stored more and killed them. The guess that a graceful stop
writes a checkpoint was wrong: the state database was empty and everything came from log replay. Deliberately incompatible binaries
(`go build -overlay`, passed in `LENGTHWISE_BINARY`) exposed it. The generator now waits for a checkpoint before the second set of requests.

| Incompatible change | Without the wait (74 KB) | With it (95 KB) |
| --- | --- | --- |
| Another prefix for key records | missed | caught: a retry gets a new ID |
| Another segment number for request bodies | missed | caught: a live request fails |
| State format version 2 | missed | caught: the replica refuses to start |
| Log format version 2 | not tried | caught: the replica refuses to start |

Format 2 has its own fixture, with live requests whose prompts are only in the body store. A binary that looks for them in another
directory is caught: the requests end in `prompt_lost`.

## Replayed streams

The fixture compared texts and event numbers, and only of chat completions. So it missed that the second release changed the last event of a cancelled Response.
A second kind of fixture now holds the exact bytes of the streams of 18 finished requests in all four APIs. The file for format 2 was written by the released binary.

A replica now repairs a record that it cannot read, which would hide a misread format just as a discarded directory does. Both tests therefore also require that no replica reports damage.
