# An unstreamed call took over 100 s under repeated faults (refuted)

**Found by** a model-run load test, in which faults restarted one reply eight times.

**Result.** Judged from that report, without a new run, this breaks no promise. `max_wait` bounds the start, and
`max_slowdown` is a target. An unstreamed reply that cannot be continued is generated again after each cut, and a
replica's failure does not count toward `max_attempts`, because ending the request for it would drop accepted work.
`generation_timeout` bounds the whole request.
