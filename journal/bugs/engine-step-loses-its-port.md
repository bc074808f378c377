# The vLLM step of CI tested another server

**Found by:** a run of CI on a busy machine.

**Symptom:** vLLM exited with "Address already in use", and its tests ran against a llama.cpp server that had taken the
port.

**Cause:** the step chose a port from the kernel's range, and vLLM binds it only after a long start.

**Fix:** each engine has a range of ports that nothing else in CI uses.

**Test:** the engine steps themselves. The race was not reproduced.
