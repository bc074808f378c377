# Credentials crossed the network in clear text by default

**Found by:** a model's reading of the manual.

**Symptom:** a replica off loopback served its client and admin addresses over HTTP, so API keys and the cluster secret
were readable on the network. An API key could have one character.

**Cause:** TLS was optional, and only the cluster secret and the read token had a minimum length.

**Fix:** a replica, the proxy and the operator's commands refuse clear text off loopback unless
`LENGTHWISE_ALLOW_PLAINTEXT` is `true`. Older builds ignore that variable, so a rollback works. Off loopback an API key
needs 16 characters. An installation without TLS, or with short keys, needs a step before its upgrade.

**Test:** `TestCredentialsDoNotLeaveTheHostInClearTextByDefault` and `TestSecretsAreRequiredOffLoopback`.
