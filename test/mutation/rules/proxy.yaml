- name: no-key-for-a-keyless-resumption
  rule: The proxy adds no key to a call that resumes after an event, which would splice two generations.
  package: internal/proxy
  test: TestKeyIsAddedOnlyWhereItIsSafe
  mutations:
    - file: internal/proxy/call.go
      original: 'if !api.IsFromStart(call.source) {'
      replacement: 'if false {'
- name: broken-stream-is-aborted
  rule: A stream that the proxy cannot continue never ends cleanly.
  package: internal/proxy
  test: TestStreamThatCannotResumeIsAborted
  mutations:
    - file: internal/proxy/call.go
      original: 'panic(http.ErrAbortHandler)'
      replacement: 'return'
- name: resumption-names-the-last-event
  rule: A resumed stream continues after the last complete event.
  package: internal/proxy
  test: TestRepeatedIDAndPingsPassAndPartialEventDoesNot
  mutations:
    - file: examples/go/resuming/transport.go
      original: 'if len(stream.lastEventID) > 0 {'
      replacement: 'if false {'
- name: only-a-retry-takes-a-held-key
  rule: A first try never takes the key of another call with the same body.
  package: internal/proxy
  test: TestSDKRetryTakesOnlyTheKeyOfItsUnansweredCall
  mutations:
    - file: internal/proxy/call.go
      original: 'if retryCount > 0 {'
      replacement: 'if retryCount >= 0 {'
- name: key-is-held-after-a-doubtful-refusal
  rule: An SDK's retry after a 503 keeps the key under which the request may be stored.
  package: internal/proxy
  test: TestSDKRetryAfterAnOutageKeepsItsKey
  mutations:
    - file: internal/proxy/call.go
      original: 'if isInDoubt && (err != nil ||'
      replacement: 'if false && (err != nil ||'
- name: call-outlives-its-client-until-acceptance
  rule: A request whose client leaves before its ID is known is still cancelled.
  package: internal/proxy
  test: TestDisconnectCancelsOnlyRequestsThatNobodyCanClaim
  mutations:
    - file: internal/proxy/abandonment.go
      original: 'if call.isCancellable {'
      replacement: 'if false {'
- name: announced-address-is-verified
  rule: An announced address gets credentials only after it has answered as the announced member.
  package: internal/proxy
  test: TestCredentialsStayAwayFromProcessThatTakesOverAnAddress
  mutations:
    - file: internal/proxy/dial.go
      original: 'return errOtherMember'
      replacement: 'return nil'
- name: exposed-proxy-needs-api-keys
  rule: A proxy off loopback uses no replica that accepts calls without an API key.
  package: internal/proxy
  test: TestExposedProxyUsesOnlyReplicasThatRequireKeys
  mutations:
    - file: internal/proxy/monitor.go
      original: 'return errAnonymousCalls'
      replacement: 'return nil'
- name: directory-needs-authentication
  rule: A replica lists the members only to an authenticated caller.
  package: test/simulation
  test: TestDirectoryNeedsAnAPIKey
  mutations:
    - file: internal/api/health.go
      original: 'call.announceMemberID()'
      replacement: 'call.announceMemberID(); call.announceDirectory()'
- name: held-key-hides-the-request-id
  rule: The proxy does not reveal the ID of a request that it may cancel or give to an SDK's retry.
  package: internal/proxy
  test: TestRequestIsLeftToOneKindOfRetry
  mutations:
    - file: internal/proxy/call.go
      original: 'api.RemoveRequestID(header)'
      replacement: '_ = header'
- name: abandoned-request-hides-its-id
  rule: A replica does not reveal the ID of a request that it leaves to an SDK's retry.
  package: internal/api
  test: TestErrorRevealsIDOnlyIfNoKeylessRetryCanAttach
  mutations:
    - file: internal/api/submit.go
      original: 'if call.isDelivering && !isFinal {'
      replacement: 'if false {'
- name: no-429-after-an-attempt-in-doubt
  rule: The proxy passes on no 429 while another replica may still store the request.
  package: internal/proxy
  test: TestRefusalAfterAttemptInDoubtIs503
  mutations:
    - file: internal/proxy/call.go
      original: 'case isInDoubt && status == http.StatusTooManyRequests:'
      replacement: 'case false:'
- name: stream-does-not-announce-close
  rule: A shutdown adds no Connection header to a stream, with which Node would take an abort for the end.
  package: internal/proxy
  test: TestStreamOfDrainingProxyDoesNotAnnounceClose
  mutations:
    - file: internal/base/httpserver/server.go
      original: 'for !server.closeIdleConnections() {'
      replacement: 'for false {'
- name: only-a-last-event-ends-a-stream
  rule: A stream whose body ends before its last event is resumed.
  package: examples/go/resuming
  test: TestLargeEventIsExactAfterTwoCuts
  mutations:
    - file: examples/go/resuming/transport.go
      original: 'case stream.isComplete:'
      replacement: 'case stream.isComplete || errors.Is(err, io.EOF):'
- name: replica-without-keys-refuses-exposed-proxy
  rule: A replica without API keys serves no proxy that other hosts can reach.
  package: internal/api
  test: TestReplicaWithoutKeysRefusesExposedProxy
  mutations:
    - file: internal/api/authentication.go
      original: 'header.Get(directory.ExposedHeader) != ""'
      replacement: 'header.Get(directory.ExposedHeader) == "never"'
- name: undici-stream-has-no-connection-close
  rule: A stream to Node's fetch does not announce a close, after which that client would ignore an abort.
  package: internal/base/httpserver
  test: TestShutdownServesNextCallOfBusyConnection
  mutations:
    - file: internal/base/httpserver/connection.go
      original: 'tracked.mayBeUndici.Store(matchesUndici(request.Header))'
      replacement: 'tracked.mayBeUndici.Store(false)'
- name: release-survives-leader-change
  rule: A stream whose client has left a proxy is cancelled without a reader, also by a later leader.
  package: test/simulation
  test: TestStreamBehindProxyResumesAfterPageReload
  mutations:
    - file: internal/request/transition.go
      original: 'view.IsReleased = true'
      replacement: 'view.IsReleased = false'
