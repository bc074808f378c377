# `check` merged servers that had the same address

**Found by:** a model-run benchmark on separate machines.

**Symptom:** `check` counted 20 of 800 servers, and reported 3,937% of the slots as busy.

**Cause:** a server's identity was its address, and every machine used the same loopback ports.

**Fix:** each simulated server logs a random instance ID. Instances at one address that are active one after the other
count as one restarted server. A host name would not do, because cloned machines share theirs.

**Test:** `TestServersWithOneAddressAreCountedOncePerMachine`.
