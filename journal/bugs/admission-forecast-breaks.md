# An accepted request times out without a fault (open)

**Found by** a model's reading of the documented limits.

**Symptom.** A queued request ends in `start_timeout` if prefills become much slower after its acceptance, or if the
replies in all slots then become pinned. In the test, a queue survives prefills of 2.4 s instead of 0.3 s, but not of 3 s.

**Cause.** Admission forecasts each turn from the observed speed, with a factor of two to spare, and counts on pausing
every reply that can be continued so far. A preemption makes up for neither change.

**Not fixed.** No fix was built. Every queue has a slowdown that breaks it, and the request does not tell whether its reply
will have output that cannot be continued. Only accepting no request without a free slot would exclude both.

**Tests.** `TestQueueSurvivesSlowdownOfPrefills` and `TestQueueSurvivesRepliesThatBecomePinned` are expected to fail.
