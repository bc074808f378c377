# The proxy repeated an upload on a slow link until it gave up

**Found by:** a model-run test on links of 512 kbit/s.

**Symptom:** a prompt of 60 KiB was uploaded many times, and its call could end in 503 without any fault.

**Cause:** the upload filled the link's queue and delayed the readiness check, so each replica in turn looked silent.

**Fix:** each timeout of an upload over 16 KiB doubles the failure timeout of that call's next attempt. Two real faults
in a row therefore cost such a call 0.8 s more.

**Test:** `TestUploadThatDelaysReadinessChecksSucceeds`, whose mock imitates the delay.
