# Replacing all servers of a pool

## Problem

An added server is out of service until its first health check passes, and a removed one gets no more grants. When one reload replaced both servers of a pool,
every arrival until the next check got 429, although it could have started within 200 ms of its 10 s. All five cases of `TestReplacingAllServersRefusesNothing` failed.

## Options

Only the last was built.

- Assume that added servers are healthy. An autoscaler adds servers that load a model for minutes, so admitted requests would miss `max_wait`.
- Keep using removed servers until the new ones pass. The operator may have removed them because they give wrong answers.
- Check at once, without waiting for the tick. That shortens the gap, but any check takes time.
- Defer the decision. A request that would be refused while a first check is pending waits for the result, within the bound that deferrals already have.

No request in the test is refused now. If the new servers are absent, the refusal comes one check later, and if they hang, after 2 s.
The wait applies to any refusal and not only to an empty pool, because the first of many new servers to pass is too small for the whole load.
A waiting request does not delay those that can be admitted, so adding a hung server costs short replies nothing.
