# A reload kept a pool's old client certificate

**Found by** a model-run test of the operator's tools.

**Symptom.** `reload` succeeded after the files were replaced at their paths, but new connections presented the old
certificate.

**Cause.** A pool read its files once, and a reload compared only the paths.

**Fix.** Each handshake uses the certificate that was loaded last. That alone failed, because a resumed TLS session
keeps its first certificate. A pool with a client certificate therefore resumes none, at the cost of a full handshake
for each new connection. Changed content of `tls.ca_file` or `predictor_model` is reported as needing a restart.

**Tests.** `TestReloadReadsFilesOfPoolAgain`.
