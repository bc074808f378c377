# `server drain` ignored the requests of a removed pool

**Found by** a model's reading of the code.

**Symptom.** The drain of a server that two pools shared ended while the server ran a request of the removed one.

**Cause.** The status held only the configured pools.

**Fix.** The status also lists removed pools while they have requests, and the `server` commands include their servers.
A removed pool can start a request on any of its servers, so a drain waits for all its requests.

**Tests.** `TestDrainWaitsForRequestOfRemovedPool`.
