# The diagnosis asked for more servers when all were hung or slow

**Found by** a model-run test of the dashboard.

**Symptom.** Eight hung servers counted as healthy, and a slowdown by 20 asked for dozens more. A past hang was blamed
on long prompts.

**Cause.** A server is ejected only if another serves its requests. Speeds came only from completed replies.

**Fix.** A cell reports servers that hold requests without a token, and the diagnosis names them after about 5 s. While
slots are scarce it also judges the speed of running replies. It cannot tell a past stall from a long prompt, and now
names both.

**Tests.** `TestStatusNamesHungServers` and `TestDiagnosisBlamesActualCause`.
