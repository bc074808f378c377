# A start on a full disk ends with a stack trace (no bug)

**Found by:** a model-run test of the operator's tools.

**Symptom:** a replica that is started on a full disk can exit with a Go panic instead of a plain error.

**Cause:** Pebble calls `Fatalf` on a goroutine of its own when it cannot write its manifest, and that call must not
return.

**Fix:** none. The manual says that a replica exits if a write fails. The status is not 0, the panic's first line names
the cause, and the data is intact once the volume has grown.

**Test:** none.
