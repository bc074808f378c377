# The load balancer files used no TLS

**Found by:** a model-run test of the fix that requires TLS off loopback.

**Symptom:** through `deploy/nginx`, every call to replicas that were installed from `deploy/` got 400.

**Cause:** the nginx and HAProxy files used clear text on both sides, which also exposed API keys.

**Fix:** both listen with TLS, and verify that a replica's certificate has the name `lengthwise`. The name is shared
because nginx verifies one name for all servers of an upstream. Users must install a certificate, or remove TLS from
their copy.

**Test:** `TestProxyServesClusterWithTLS`, `TestProxyVerifiesCertificateOfReplica` and `TestProxyPassesDisconnectWithTLS`.
