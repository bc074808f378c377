- name: continued-feed-waits-for-a-barrier
  rule: A feed that continues another shows no older view than the subscriber has seen.
  package: internal/router/remote
  test: TestSubscriptionSeesNoOlderViewOfLaggingReplica
  mutations:
    - file: internal/router/remote/mirror.go
      original: 'IsLinearizable: hasView,'
      replacement: ''
- name: feed-restarts-with-its-output
  rule: A feed sends the output from its start after the request has discarded its visible output.
  package: internal/router/remote
  test: TestSubscriptionFollowsCommitsThroughFaults
  mutations:
    - file: internal/router/remote/feed.go
      original: 'epoch != feed.outputEpoch {'
      replacement: 'false {'
- name: remote-call-checks-its-claim
  rule: A keyless call of another process gets no reply once another call has claimed its request.
  package: internal/router/remote
  test: TestClaimOfAnotherCallEndsSubscription
  mutations:
    - file: internal/router/remote/subscription.go
      original: 'if subscription.isDelivery &&'
      replacement: 'if false &&'
- name: ended-link-abandons-nothing
  rule: A replica hands no request to a retry because a link has ended, since its call may go on elsewhere.
  package: internal/router/remote
  test: TestHoldFollowsItsCallAndIsAbandonedOnce
  mutations:
    - file: internal/router/remote/server_session.go
      original: "range session.holds {\n\t\tsession.server.options.Replica.EndDelivery(id, true)"
      replacement: "range session.holds {\n\t\tsession.server.options.Replica.EndDelivery(id, false)"
- name: link-releases-only-its-own-holds
  rule: A release from a link leaves a request alone that another call holds on the replica.
  package: internal/router/remote
  test: TestReleaseLeavesHoldOfAnotherCallAlone
  mutations:
    - file: internal/router/remote/server_session.go
      original: 'session.holds[id]; isHeld {'
      replacement: 'session.holds[id]; isHeld || true {'
- name: lost-link-is-indeterminate
  rule: A submission whose link has ended counts as possibly stored.
  package: internal/router/remote
  test: TestSubmissionIsRepeatedWithItsID
  mutations:
    - file: internal/router/remote/backend.go
      original: 'Status: executor.ReplyStatus_INDETERMINATE}'
      replacement: 'Status: executor.ReplyStatus_REFUSED}'
- name: front-end-sends-only-client-commands
  rule: A front end cannot change settings, claim keys or skip the check of a request's caller.
  package: internal/router/remote
  test: TestServerRejectsMalformedAndReservedCalls
  mutations:
    - file: internal/router/remote/server.go
      original: 'network == transport.PartitionNetwork &&'
      replacement: ''
