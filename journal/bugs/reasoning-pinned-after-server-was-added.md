# Reasoning stayed pinned after its server was added again

**Found by** a model-run test of an earlier fix, on real processes. It was a regression of that fix.

**Symptom.** The only server that continued reasoning was removed and added again. Replies with reasoning were still
pinned, so a crash of that server failed 2 of 4.

**Cause.** The removal turned the channel off, and only a finished reply with reasoning on that server turned it on.

**Fix.** A replica that has turned the channel off restores it when a server is added, and tells its peers.

**Test.** The `removed` cases of `TestRunningReasoningSurvivesLossOfOnlyServerThatContinuesIt`.

**Cost.** If the added server does not continue reasoning either, replies that are paused before its probe fail, as beside
any unprobed server. If all replicas have restarted in between, the pool behaves like one that has started without that
server, and waits for the repeated probe.
