# A slow server stayed down for 200 s after a period of 503

**Found by:** a model-run test of the generation check.

**Symptom:** after 35 s of 503, a recovered server whose check took over 2 s stayed `down` for over three minutes.

**Cause:** a refusal ended the check's only request with a long timeout. The check also asked for 65 tokens because of a
failure that had been refuted long before.

**Fix:** that request is repeated after a refusal, and only unrefuted failures raise the number of tokens.

**Test:** `TestSlowServerReturnsSoonAfterItsRefusals`.
