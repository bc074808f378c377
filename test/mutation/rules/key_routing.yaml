- name: request-outside-its-home-needs-a-claim
  rule: A request is stored outside its key's home only after that has committed a claim.
  package: test/simulation
  test: TestClaimOutlastsTheKeyOfALongRequest
  mutations:
    - file: internal/executor/key_claims.go
      original: 'if route == nil || route.Home == uint32(own) {'
      replacement: 'if route == nil || route.Home < 256 {'
- name: claim-of-live-request-is-renewed
  rule: A claim lasts as long as the key of its request.
  package: test/simulation
  test: TestClaimOutlastsTheKeyOfALongRequest
  mutations:
    - file: internal/executor/key_claims.go
      original: 'if home != own && !hasFailed[home] {'
      replacement: 'if home == own && !hasFailed[home] {'
- name: failed-claim-stores-no-request
  rule: A submission whose claim fails is not stored.
  package: test/simulation
  test: TestConcurrentCopiesInTwoPartitionsStartOnce
  mutations:
    - file: internal/executor/key_claims.go
      original: 'if <-result != nil {'
      replacement: 'if <-result != nil && own > 200 {'
- name: only-void-claim-is-replaced
  rule: A claim is replaced only by a route that names it as void.
  package: internal/cluster/store
  test: TestOnlyARouteThatNamesAClaimAsVoidReplacesIt
  mutations:
    - file: internal/request/key_layout.go
      original: 'return claim != nil && slices.Contains(route.GetVoidNonces(), claim.Nonce)'
      replacement: 'return claim != nil'
- name: seal-is-enforced-at-apply
  rule: A shard stores no key whose route has an older layout than its own.
  package: internal/cluster/store
  test: TestSealedShardStoresNoKeyOfAnOlderLayout
  mutations:
    - file: internal/cluster/store/key_seal.go
      original: 'if !request.KeyLayout(route.GetLayout()).Covers(shard.keySeal.layout) {'
      replacement: 'if false {'
- name: previous-homes-are-searched
  rule: A new home takes a key only after the previous ones have been asked for it.
  package: internal/partition/routing
  test: TestKeysHoldWhilePartitionsJoinDrainAndFail
  mutations:
    - file: internal/partition/routing/keys.go
      original: 'homes := lookup.plan.PreviousHomes'
      replacement: 'homes := []uint8(nil)'
- name: member-settles-after-older-keys
  rule: The previous homes of a new partition's keys are asked until their older keys have expired.
  package: internal/partition/routing
  test: TestKeysHoldWhilePartitionsJoinDrainAndFail
  mutations:
    - file: internal/partition/routing/layouts.go
      original: 'progress.IsSettled && request.KeyLayout(progress.Layout).GetState(member) >= state'
      replacement: 'progress != nil'
- name: lost-claims-are-replaced-by-a-search
  rule: A key whose home is fenced is searched in all other partitions.
  package: internal/request
  test: TestKeyOfLostHomeIsSearchedInEveryOtherMember
  mutations:
    - file: internal/request/key_layout.go
      original: 'isClaimLost = true'
      replacement: 'isClaimLost = false'
- name: lost-member-retires-after-older-keys
  rule: That search lasts until the keys from before the fence have expired.
  package: internal/request
  test: TestOnlyNewOrNewlyLostMemberDisplacesKeys
  mutations:
    - file: internal/request/key_layout.go
      original: '== MemberLost && !older.HasLeft(uint8(partition)) {'
      replacement: '== MemberLost && older == "" {'
- name: refusal-outside-home-needs-a-lookup
  rule: A key gets another partition's refusal only after its home has found no request.
  package: internal/partition/routing
  test: TestKeysHoldWhilePartitionsJoinDrainAndFail
  mutations:
    - file: internal/partition/routing/submit.go
      original: 'if selectionError != nil && isHomeChecked {'
      replacement: 'if selectionError != nil {'
