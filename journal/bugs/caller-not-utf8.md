# A caller whose name was not UTF-8 crashed the replicas

**Found by:** a model-run test of the operator's tools.

**Symptom:** with `usage.caller_metrics` and an environment file in Windows-1252, one request made each leader panic.

**Cause:** only key files were checked for UTF-8, and the metrics library panics on such a label.

**Fix:** a replica refuses such a caller from any source. The label of a stored request is made valid.

**Test:** `TestMisreadCallerIsRefused` and `TestCallerMetricsAcceptAStoredCallerThatIsNotUTF8`.
