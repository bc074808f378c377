# A resumption started a second generation

**Found by:** model-run tests of the client API and the connectors.

**Symptom:** a POST with `Last-Event-ID` and an expired key got 400, but ran, and its repetition got the tail of that
second reply. A keyless Responses call with `Last-Event-ID: 0` also started a request.

**Cause:** a resumption was submitted like a new request, and its event number was checked afterwards. Event 0 counted
as the start of every stream, although it is an event of a Response.

**Fix:** a resumption only looks its key up. One function, which the proxy uses too, decides what a resumption is in
each API.

**Test:** `TestResumptionWithUnknownKeyStoresNothing`, `TestKeylessResponseCannotResumeAfterEventZero` and
`TestEventZeroIsAResumptionOnlyInResponses`.
