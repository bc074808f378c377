- name: keys-are-deduplicated
  rule: A submission whose idempotency key is stored returns the stored request and creates no other.
  package: test/simulation
  test: TestResultAndKeyExpireOnIdleShard
  mutations:
    - file: internal/executor/client.go
      original: 'if idempotencyKey == "" {'
      replacement: 'if idempotencyKey = ""; idempotencyKey == "" {'
