# Three kinds of damage ended a replica whose peers were intact

**Found by** a model-run test of storage.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A second damaged index ended the process. | `Run` replaced the data only once. | It repeats that, at most every 10 s. | `TestDataIsReplacedTwiceInOneProcess` |
| Without Pebble's format marker, every start failed. | That error did not count as damage. | It does now. | `TestStartWithDamagedIndexChangesNoFile` |
| A missing log file ended the process when it was due for removal. | The removal's error was fatal. | A missing file counts as removed. | `TestDeletionIgnoresMissingFile` |
