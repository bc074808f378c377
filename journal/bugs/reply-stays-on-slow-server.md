# A reply can stay on a very slow server (partly open)

**Found by:** simulation seeds 41800 and 42860, in 2 of 7 and 3 of 87 runs.

**Symptom:** A reply took 5 to 10 minutes on a server that had become 100 times slower, beside idle servers. It
completed correctly.

**Cause:** There are two. A cell judges a server by the others' speed, and a new cell without other traffic has no
sample of them. And an ejection cannot move a tool call that has over 64 withheld tokens or was discarded once, because
its runner refuses every preemption.

**Fix:** While a cell knows no other server's speed, it compares a reply with its own earlier speed, and moves it once.
The reply's age and token count give that speed, so it survives a failover, and late reports cannot raise it. The cost
is one needless pause if the whole pool has slowed down.

**Open:** A reply that was slow from its start has no such reference until another server gets a request. No fix was
built for the tool call. It needs a preemption that names a slow server as its reason, which is a new message to
sidecars. The existing stop message would fail a reply whose call has just been released. A wrong ejection would also
generate a long call twice.

**Test:** `TestOnlyReplyOfNewCellLeavesSlowServer` and `TestReplyLeavesServerThatSlowedDownBeforeFailover`.
`TestLongToolCallLeavesSlowServer` and `TestReplyThatIsSlowFromItsStartLeavesServer` are expected to fail.
