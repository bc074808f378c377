# One Response blocked the application of its shard's log

**Found by:** a model-run test of the client API.

**Symptom:** a streamed Response with 4,000 tools in one namespace made every replica answer 503 to other callers of
that shard for over 25 s.

**Cause:** the renderer looked up the namespace's name once for each tool, and each lookup scanned the namespace. It did
so on the goroutine that applies the log, whose bound covered only the new output.

**Fix:** the name is read once, and so is each text item's position among many tool calls. A request whose parameters
and output exceed 128 KiB is rendered by its own goroutine, which costs it a wake-up for each update.

**Test:** `TestLargeResponseIsNotRenderedInline`.
