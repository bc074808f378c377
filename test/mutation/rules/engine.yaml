- name: translation-is-bounded
  rule: A translation stops with 413 before it expands its input beyond a fixed factor.
  package: internal/api/translation
  test: TestRepeatedNamespaceIsRefusedBeforeItIsExpanded
  mutations:
    - file: internal/api/translation/size_limit.go
      original: 'builder.getSize() > maxBytes {'
      replacement: 'builder.getSize() > 20*maxBytes {'
- name: default-penalty-survives-preemption
  rule: A model's default penalty prevents preemption unless the engine restores it.
  package: internal/engine/interruption
  test: TestObstaclesRuleOutPreemption
  mutations:
    - file: internal/engine/interruption/obstacle.go
      original: 'case listDefaultPenalties(server)&^exactTraits != 0:'
      replacement: 'case false:'
- name: unknown-field-rules-out-cut
  rule: A request with a field of unknown effect is cut only if the operator vouches for it.
  package: internal/engine/interruption
  test: TestObstaclesRuleOutPreemption
  mutations:
    - file: internal/engine/interruption/obstacle.go
      original: '!= 0 && !server.IsOptedIn:'
      replacement: '!= 0 && false:'
- name: unrecognized-server-is-not-cut
  rule: No reply of a server whose profile does not continue text is cut.
  package: internal/engine
  test: TestDefaultPenaltyOfGenericServerSurvivesPause
  mutations:
    - file: internal/engine/interruption/obstacle.go
      original: 'case !server.ContinuesText:'
      replacement: 'case false:'
- name: preemption-discards-no-held-token
  rule: A preemption waits for the tokens that the gateway or the server's parser holds.
  package: internal/runner
  test: TestPreemptionDiscardsNoTokenForItsContent
  mutations:
    - file: internal/engine/preemption.go
      original: 'if !isPolled && !preemption.mayHoldTokens.Load() {'
      replacement: 'if !isPolled {'
- name: preemption-reads-the-batch-first
  rule: A preemption drops no token that is still unread for its content.
  package: internal/engine
  test: TestPreemptionOfBatchedReplyIsPromptAndDropsNoToken
  mutations:
    - file: internal/engine/preemption.go
      original: 'if !isPolled && !preemption.mayHoldTokens.Load() {'
      replacement: 'if !preemption.mayHoldTokens.Load() {'
- name: frequency-penalty-is-restored
  rule: A continuation biases the tokens of its prefix by their frequency penalty.
  package: internal/engine
  test: TestContinuationRestoresFrequencyPenalty
  mutations:
    - file: internal/engine/adapter/body.go
      original: 'if input.RestoresFrequencyPenalty && '
      replacement: 'if false && '
- name: marked-text-is-pinned
  rule: Text with a reasoning marker is not continued where a parser or a template would act on that marker.
  package: internal/engine
  test: TestTextThatStartsWithReasoningMarkerIsPinned
  mutations:
    - file: internal/engine/cut_tracker.go
      original: 'newMarkerMatcher(parsesMarkers,'
      replacement: 'newMarkerMatcher(false,'
    - file: internal/engine/cut_tracker.go
      original: 'newMarkerMatcher(parsesMarkers || plan.adapter.MayTrimPrefix,'
      replacement: 'newMarkerMatcher(parsesMarkers && false,'
- name: truncated-call-ends-with-length
  rule: A reply that ends inside a call's arguments is not reported as a complete call.
  package: internal/engine
  test: TestFinishReasonAgreesWithReply
  mutations:
    - file: internal/engine/finish_reason.go
      original: 'case calls.EndsInsideArguments():'
      replacement: 'case false:'
- name: silent-stream-with-tools-moves
  rule: A stream with tools that hangs on a server that serves others moves within 20 s.
  package: internal/engine/stall
  test: TestSilentStreamWithToolsMovesOnceFromBusyServer
  mutations:
    - file: internal/engine/stall/timeout.go
      original: 'case stream.shouldMoveEarly() && '
      replacement: 'case false && '
- name: short-context-ends-no-unseen-reply
  rule: A reply that no client has seen starts again if it fills a shorter context than others.
  package: internal/executor/lifecycle
  test: TestScenarios/profile
  mutations:
    - file: internal/executor/lifecycle/binding.go
      original: "return !event.HasOutput || fit.CanRestart(view.Spec)"
      replacement: "return !event.HasOutput"
- name: reply-has-one-profile
  rule: No attempt continues the output of a profile with another text.
  package: internal/executor/lifecycle
  test: TestRandomEventOrders
  mutations:
    - file: internal/executor/lifecycle/binding.go
      original: "(!isKnown || !own.HasSameText(candidate))"
      replacement: "!isKnown && own.ContinuesText"
- name: server-losses-are-never-reset
  rule: A request that crashes servers ends at max_attempts, whatever it generates in between.
  package: internal/executor/lifecycle
  test: TestScenarios/server_loss
  mutations:
    - file: internal/executor/lifecycle/server_loss.go
      original: "int(view.LossCount)"
      replacement: "0"
- name: quoted-input-classifies-no-error
  rule: A client's text in a server's error message does not make it an overflow.
  package: internal/engine
  test: TestQuotedInputDoesNotClassifyError
  mutations:
    - file: internal/engine/adapter/adapter.go
      original: 'return summaryPattern.FindString(message)'
      replacement: 'return message'
- name: hidden-first-tokens-are-recovered
  rule: A continuation whose first tokens a parser has removed commits nothing, and the cut moves past those tokens.
  package: internal/engine
  test: TestCutBeforeTokenThatParserRemovesKeepsText
  mutations:
    - file: internal/engine/start_check.go
      original: 'case filter.checksTokenCount && mayHideTokens:'
      replacement: 'case false:'
    - file: internal/engine/stream_outcome.go
      original: '&& stream.start.hasHiddenAllTokens(stream):'
      replacement: '&& false:'
- name: continued-answer-stays-text
  rule: The remainder of an answer is never relayed as reasoning because of a cut.
  package: internal/engine
  test: TestContinuedAnswerIsNeverReasoning
  mutations:
    - file: internal/engine/start_check.go
      original: 'plan.checksChannel = plan.prefix.HasAnswer()'
      replacement: 'plan.checksChannel = false'
    - file: internal/engine/stream.go
      original: 'stream.quotedMarkers.filterPayload(payload)'
      replacement: ''
- name: replaced-server-is-probed
  rule: A continuation that looks like a new turn is committed only after another probe of its server.
  package: internal/engine
  test: TestReplacedServerIsProbedAgain
  mutations:
    - file: internal/engine/continuation.go
      original: 'case !attempt.Profile.IsProbed:'
      replacement: 'case true:'
- name: lost-sampler-state-pins
  rule: A stream whose penalty a cut would reset is pinned.
  package: internal/engine
  test: TestStreamIsPinnedIfCutWouldResetSampler
  mutations:
    - file: internal/engine/interruption/obstacle.go
      original: 'case inexactTraits&openai.HistoryTraits != 0 &&'
      replacement: 'case false &&'
- name: server-limit-covers-attempts
  rule: A continuation reduces the server's token limit by its prefix.
  package: internal/engine
  test: TestDefaultTokenLimitCoversAllAttempts
  mutations:
    - file: internal/engine/adapter/token_limits.go
      original: 'if limit == requested ||'
      replacement: 'if true ||'
- name: discarded-start-is-repeated
  rule: The requests that replace a discarded start draw the same sample.
  package: internal/engine
  test: TestStartCheckKeepsProbabilityOfCall
  mutations:
    - file: internal/engine/start_check.go
      original: 'plan.seed = 1 + int'
      replacement: 'plan.seed = 0 * int'
- name: outage-gives-no-profile
  rule: A failure is part of a profile only if the server answers a plain request meanwhile.
  package: internal/engine/probe
  test: TestUnusableServerHasNoProfile
  mutations:
    - file: internal/engine/probe/session.go
      original: 'session.err = session.checkPlainRequest(isGeneration); session.err == nil && tryCount'
      replacement: 'tryCount'
- name: successor-gets-no-request
  rule: A request is written only to a connection that has shown the fingerprint of the attempt's profile.
  package: internal/engine
  test: TestServerOfAnotherModelGetsNoRequest
  mutations:
    - file: internal/engine/generate.go
      original: 'RequireFingerprint(ctx, attempt.Profile.Fingerprint)'
      replacement: 'RequireFingerprint(ctx, "")'
- name: callers-share-no-cache
  rule: A request from a replica that knows several callers runs only on a server that separates their caches.
  package: test/simulation
  test: TestCallerThatOnlyOneReplicaKnowsGetsNoSharedCache
  mutations:
    - file: internal/scheduling/fit/fit.go
      original: '!option.IsolatesCallers() && openai.HasTrait(candidate.Spec, openai.TraitIsolated):'
      replacement: 'false:'
- name: last-attempt-awaits-end-of-losses
  rule: A reply does not spend its last attempt during a wave of lost servers.
  package: internal/executor/lifecycle
  test: TestScenarios/server_loss
  mutations:
    - file: internal/executor/lifecycle/server_loss.go
      original: "return machine.history.isServerLost && "
      replacement: "return false && "
- name: forwarded-result-names-pool-model
  rule: An embedding call gets no vectors from an unlisted server that has changed its model.
  package: test/simulation
  test: TestEmbeddingPoolReturnsNoVectorsOfAnotherModel
  mutations:
    - file: internal/executor/forwarding/forwarding.go
      original: 'if name == "" || name == call.Spec.Adapter ||'
      replacement: 'if true ||'
