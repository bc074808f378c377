# `server drain` waited for the slots of a frozen replica

**Found by:** a model-run test of the corrected scheduler.

**Symptom:** the drain of an idle server had not returned after 75 s.

**Cause:** the drain waits for held slots, and nothing tested those on a draining server before they expired after 5
minutes.

**Fix:** the health check of a draining or removed server with held slots also reads the engine's request counts. The
holds end after 10 s in which every reading was zero. A single reading is not enough, because the counts omit a request
that is being tokenized. With simulated vLLM, SGLang and llama.cpp processes, the command returned after 11 to 12 s, and
not before a frozen replica's long replies had ended.

**Still open:** a server without such counts waits for the expiry. Filling its slots with test requests would prove
nothing, because an engine may have more slots than are configured.

**Test:** `TestDrainEndsOnceASilentLeadersRepliesHaveEnded` and `TestServerIsIdleOnlyIfEveryRankSaysSo`.
`TestDrainOfServerWithoutRequestCountsEndsOnceIdle` is expected to fail.
