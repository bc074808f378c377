# A keyless retry aborted a healthy call behind a rejected link

**Found by:** a model-run test of the fix for one cut link.

**Symptom:** while a firewall rejected the connections between two followers, one retry gave 503 to 7 to 10 of 25 calls
with an equal body.

**Cause:** the retry asked the other replicas only about a peer that was silent, and took a refusal for an exit.

**Fix:** it asks about every peer that is not connected.

**Test:** `TestKeylessRetryLeavesCallBehindOneRejectedLinkAlone`.
