# `dev --dir` hung with another number of gateways

**Found by** a model-run test of the operator's tools.

**Symptom.** The start failed after 60 s with "gw1 is not ready".

**Cause.** The configuration was rewritten, but the data kept the earlier membership.

**Fix.** The start is refused at once, before anything is overwritten, and names the stored count.

**Tests.** `TestDirectoryWithAnotherGatewayCountIsRefused`.
