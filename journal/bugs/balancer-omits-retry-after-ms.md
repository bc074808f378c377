# The load balancers' own 503 lacked `Retry-After-Ms`

**Found by:** a model's reading of the nginx file. HAProxy's had the same omission.

**Symptom:** The 503 that replaces a 429 after a replay had only `Retry-After`, although the manual promises both headers.

**Cause:** Both files build that response themselves, and copied one header.

**Fix:** They copy both.

**Test:** `TestProxyPassesOnNo429AfterReplay`.
