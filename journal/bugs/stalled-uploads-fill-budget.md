# Uploads without any data filled the memory for bodies

**Found by:** a model-run test of the clients and connectors.

**Symptom:** 4,200 uploads that sent only headers made every small request get 429. On the proxy they needed no API key.

**Cause:** each reserved 64 KiB at once, and so counted as a small body whatever it declared.

**Fix:** an upload starts with 4 KiB, and one that declares over 64 KiB never uses the share of small bodies. Off
loopback, the proxy has a replica check unknown credentials before it reads a body of 4 KiB or more, which costs one
call for each key.

**Test:** `TestStalledUploadsCannotStarveSmallOnes` and `TestUploadWithInvalidKeyHoldsNoMemory`.
