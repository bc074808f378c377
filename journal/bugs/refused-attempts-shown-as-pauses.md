# Refused attempts were shown as pauses

**Found by** a model-run test of the dashboard.

**Symptom.** A queued request read "paused 331 times", and a rejected one "It failed ()".

**Cause.** Every attempt counted as a start, and a server's error may have no code.

**Fix.** Attempts before the start belong to the time in the queue. The HTTP status replaces a missing code.

**Tests.** `TestTimelineOfUnservedRequestHasNoPause`.
