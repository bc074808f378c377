# A request on a reused connection was never sent, and started after 20 s

**Found by** `TestSaturatedReplicasRefuseTheExcess`, in which one accepted request once started after 21.5 s, with a
`max_wait` of 10 s and no fault. The logs of that run were not kept, so the cause below comes from reading the code. It
explains the duration, but nothing proves that it was the cause in that run.

**Cause.** A context closes its `Done` channel before it begins the functions of `context.AfterFunc`. `Response.Close`
took a successful stop of that function as proof that nothing had interrupted the connection. But the end watcher
interrupts it too, as soon as it sees the context end. If the cancelling goroutine lost its CPU between its two steps,
and the response was complete, the connection returned to the pool with an expired write deadline.

A saturated replica often cancels at the end of a complete response, because the 250 ms timer for `[DONE]` fires while
the stream's goroutine waits for a CPU. A preemption or a client's cancellation can do the same.

The next request on that connection failed to write, and then waited for an answer, as it must for a server that refuses
a large body early. The stall detector's probe was answered on another connection. The detector concluded that the
request had a slot, and moved it only at the limit for buffered output, which is 20 s.

**Fix.** The end watcher waits until the context's function has run, so `Close` closes the connection. No other code
interrupts a pooled connection.

**Tests.** `TestCancellationAtEndOfResponseBlocksNoLaterRequest` delays that function, and hangs without the fix. A loop
that cancelled ordinary contexts at the end of each response lost 3 of 116,060 requests before the fix, and none of
118,204 after it. The overload test now logs its slowest request as the client, the servers and the replicas recorded it.

**Cost.** None was measured. The wait occurs only after a cancellation.
