# The checker excused an error by an outage that had ended before the request arrived

**Found by** a model-run review of the checker.

**Symptom.** An outage that ended up to 250 ms before the arrival excused a replayed `attempts_exhausted` or
`resume_timeout` of a request without attempts.

**Cause.** The clock tolerance was also subtracted from the request's arrival time.

**Fix.** The period in which an outage counts starts no earlier than the arrival.

**Test.** `TestOutageBeforeArrivalExcusesNoError`.
