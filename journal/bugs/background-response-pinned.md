# An unstreamed background Response ended in `server_lost`

**Found by** a model-run test of the client API.

**Symptom.** A Response with `background: true` and a JSON schema failed after one broken server connection. Without
`background` it was generated again.

**Cause.** A background request lost `TraitUnstreamed`, so its output was stored at once and pinned it.

**Fix.** It gets `TraitUnstreamedBackground`, with which such output is withheld. Keeping the first trait would let a keyless
retry take a Response that its client already has.

**Cost.** A client that follows such a Response later gets the withheld output at its end.

**Test.** `TestUnstreamedBackgroundResponseUnderSchemaSurvivesCut`.
