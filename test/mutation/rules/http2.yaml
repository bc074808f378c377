- name: http2-abort-is-no-end
  rule: An aborted HTTP/2 response is reset, so that a client cannot take a part of a reply for the whole.
  package: internal/base/multiplex
  test: TestAbortedResponseIsNeverEnded
  mutations:
    - file: internal/base/multiplex/stream.go
      original: 'if isComplete {'
      replacement: 'if true {'
- name: http2-short-body-is-an-error
  rule: A request body that ends before its Content-Length is not passed on as complete.
  package: internal/base/multiplex
  test: TestBodyIsReadOnlyIfComplete
  mutations:
    - file: internal/base/multiplex/request.go
      original: 'case stream.remainingByteCount > 0:'
      replacement: 'case false:'
- name: http2-starts-nothing-after-goaway
  rule: A request that follows the GOAWAY frame does not start, because its client may repeat it elsewhere.
  package: internal/base/multiplex
  test: TestShutdownEndsOpenStreamsAndStartsNoOther
  mutations:
    - file: internal/base/multiplex/input.go
      original: 'case connection.isShuttingDown:'
      replacement: 'case false:'
- name: http2-reset-streams-count
  rule: A stream counts toward its connection's limit until its handler returns, also if the client has reset it.
  package: internal/base/multiplex
  test: TestResetStreamsCountUntilTheirHandlersReturn
  mutations:
    - file: internal/base/multiplex/input.go
      original: 'case connection.handlerCount.Load() >='
      replacement: 'case int64(len(connection.streams)) >='
- name: http2-unread-answers-are-bounded
  rule: A client that does not read cannot make its connection hold unbounded acknowledgements or headers.
  package: internal/base/multiplex
  test: TestUnreadAnswersAreBounded
  mutations:
    - file: internal/base/multiplex/output.go
      original: 'if connection.controlByteCount > maxControlBytes {'
      replacement: 'if false {'
- name: http2-handlers-are-bounded
  rule: Further connections do not raise the number of HTTP/2 handlers past the replica's limit.
  package: internal/base/multiplex
  test: TestHandlersOfAllConnectionsAreBounded
  mutations:
    - file: internal/base/multiplex/input.go
      original: 'connection.server.handlerCount.Load() >= int64(connection.options.MaxHandlers):'
      replacement: 'false:'
- name: http2-discards-are-bounded
  rule: Uploads that outlast their response, which need no API key, hold a bounded number of goroutines.
  package: internal/base/multiplex
  test: TestDiscardedUploadsOfAllConnectionsAreBounded
  mutations:
    - file: internal/base/multiplex/stream.go
      original: 'if discardCount.Add(1) > maxDiscardCount {'
      replacement: 'if discardCount.Add(1) < 0 {'
