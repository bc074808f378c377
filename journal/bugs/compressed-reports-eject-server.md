# A new cell ejected a healthy server as slow

**Found by:** simulation seed 41541, in 1 of 11 runs.

**Symptom:** Three seconds after a cell had started on slow links, it ejected a server for its normal 13 ms a token. The
server then stayed in `trial` while requests came one at a time.

**Cause:** The median of the servers' speeds can rest on one sample, from two reports that arrive together. Every later
request was a trial of the ejected server, so nothing corrected the median. The seed's log does not show the samples; a
scripted case gives the same ejection.

**Fix:** An ejection also requires a server that is six times faster over at least eight reports. Leaving servers with
fewer samples out of the median was tried first, and delayed the ejection of a slow server by a second.

**Test:** `internal/scheduling/cell/testdata/compressed_reports` (`TestScenarios`).
