- name: early-refusal-spares-stored-key
  rule: A refusal before net/http is sent only for a key that is known to be unused.
  package: internal/api
  test: TestEarlyRefusalSparesStoredKeysAndOtherErrors
  mutations:
    - file: internal/api/early_refusal.go
      original: 'if head.idempotencyKey != nil {'
      replacement: 'if false {'
- name: early-refusal-consumes-one-request
  rule: A refusal before net/http discards exactly one request, and no data that follows it.
  package: internal/api
  test: TestEarlyRefusalsKeepConnection
  mutations:
    - file: internal/api/early_refusal.go
      original: 'return head, len(conn.held) == head.size+head.bodySize'
      replacement: 'return head, true'
