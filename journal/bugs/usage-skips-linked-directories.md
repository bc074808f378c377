# `lengthwise usage` skipped linked directories

**Found by** a model's reading of the code.

**Symptom.** The logs below a symbolic link to a directory were missing from the sums.

**Cause.** `fs.WalkDir` follows no links.

**Fix.** Links are followed, and each directory is listed once. A broken link is an error.

**Tests.** `TestLinkedDirectoriesAreListedOnce`.
