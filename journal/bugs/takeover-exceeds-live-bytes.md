# A takeover exceeds the successor's memory budget

**Found by** a model's reading of the documented limits.

**Symptom.** Three leaders filled their `max_live_bytes` of 1 MiB. After one was killed, the other two ran 3 MB of
requests. With the defaults, the memory bound has a reserve for one inherited budget, but not for two.

**Cause.** The budget refuses only new requests. A successor takes over every accepted request of its shards.

**Fix.** An inherited reply that needs its body from the body store waits until that fits the budget. It still counts
against new requests, so freed memory goes to it. Attaching to a running attempt needs no body, and does not wait. A model
without an active request loads one body in any case, so that a pool that is down blocks no other.

The first version waited without limit. After one crash with full budgets of 128 MiB, it paused streams for 24 s although
the memory bound has room for them. A reply may therefore use a second budget after `max_wait`.

**Cost.** With full budgets, a takeover pauses such replies for up to `max_wait`, and a second one until others end.

**Still open.** A request without a token is loaded at once, because waiting would end it in `start_timeout`. Output and
bodies in the log are loaded too, because the leader needs that state to attach, cancel or continue.

**Tests.** `TestLeadersStayWithinLiveBytesBudgetAfterTakeover`. `TestTakeoverOfRequestsWithoutTokensStaysWithinBudget` is
expected to fail. Both count request bytes, not resident memory.
