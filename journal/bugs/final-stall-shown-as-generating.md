# A final stall was drawn as generating

**Found by** a model-run test of the dashboard.

**Symptom.** A stall of 6 s, after which the client left, was missing from the timeline.

**Cause.** Only the next output recorded a silence.

**Fix.** The end of the call records it too.

**Tests.** `TestDeliveryIncludesSilenceBeforeDisconnect`.
