# A partition made a cell overestimate the token time, and refuse requests

**Found by:** CI, in which `TestFaultDuringHandoverCostsOnlyNewAttempts` can fail.

**Symptom:** in 6 of 1,000 runs on 51a94f1, one or two of 370 requests were refused a second after the previous leader
was cut off.

**Cause:** the product was wrong. Progress is reported every 200 ms. The partition silenced 60 streams within one
interval, so each reported 4 tokens in 200 ms and nothing afterwards. The estimate rose from 30 to over 42 ms, and with
it the forecast turn past `max_wait`.

**Fix:** a sample that lacks more than one token is learned only with the attempt's next report. A real slowdown is thus
learned one report later.

**Test:** `TestLastReportBeforeASilenceDoesNotRaiseTheTokenInterval`.
