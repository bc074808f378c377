# A request without a token waited far longer than `max_wait`

**Found by** a model's reading of the documented limits, and repeated on real processes. One of its two cases is open.

**Symptom.** With `max_wait: 2s`, a request had neither a token nor an error after 12 s, if its only server had crashed
during the prefill, or if it offered tools and that server hung.

**Cause.** A request whose attempt ended before the first token got a fixed extra minute. One on a hung server counts as
started until its stall timeout.

**Fix.** After a server's failure, such a request waits for another slot for `max_wait`, like a new one. The extra minute
remains where the gateway itself has ended the attempt, as in a leader change, because the server is then healthy.

**Cost.** Such a request ends in `start_timeout` even if a server would have returned within that minute.

**Why the hung server has no fix.** An engine sends nothing while it prefills or buffers a tool call, and some engines
answer no other generation meanwhile. Up to any deadline, a slow healthy server and a hung one can therefore send the same
bytes. Ending the request at `max_wait` would fail healthy requests that did start in time. An operator who knows the
engine's longest silence can set `first_token_timeout`.

**Tests.** `TestRequestWhoseServerFailsBeforeFirstTokenWaitsOnlyMaxWait`. `TestRequestOnHungServerEndsSoonAfterMaxWait` is
expected to fail.
