package mutation

import (
	"slices"
	"testing"
)

func insertBefore(path, anchor, code string) patch { return patch{path, anchor, code + "\n" + anchor} }

// idBeforeCommit makes a shard leader apply and confirm an acceptance when it proposes it.
var idBeforeCommit = []patch{
	insertBefore("internal/executor/job_log.go", `if err := leader.commit(leader.ctx, record, job.getReader()); err != nil {`, `
		if record != nil {
			leader.state.ApplyUncommitted(record, func() {
				leader.proposer.addRecords([]*request.Record{record}, job.getReader(), urgent, func() {})
			})
			return job.resumeAfterAcceptance(accept, proposalTime)
		}`),
	{path: "internal/cluster/store/mutant.go", replacement: `package store
		import ("sync"; "time"; "lengthwise/internal/request")
		var proposalOrder sync.Mutex
		func (shard *Shard) ApplyUncommitted(record *request.Record, propose func()) {
			proposalOrder.Lock()
			defer proposalOrder.Unlock()
			shard.mutex.Lock()
			shard.applyRecord(&request.Entry{WallTime: time.Now().UnixMicro(), Clock: shard.clock}, record)
			shard.mutex.Unlock()
			propose()
		}`},
}

const fragmentProposal = `fragment := request.Fragment{`

// tokenBeforeCommit makes a shard leader show its own clients each token when it proposes it.
var tokenBeforeCommit = []patch{
	insertBefore("internal/executor/job_attempt.go", fragmentProposal, `attempt.publishUncommitted(update.Events)`),
	{"internal/router/readers.go", `*clientSubscription) Read(`, `*clientSubscription) readCommitted(`},
	{path: "internal/executor/mutant.go", replacement: `package executor
		import ("slices"; "sync"; "lengthwise/internal/request")
		var outputsByAttempt, OutputsByID sync.Map
		func (attempt *followedAttempt) publishUncommitted(events request.Output) {
			view, _ := attempt.subscription.Read()
			previous, _ := outputsByAttempt.LoadOrStore(attempt, view.Output)
			output := slices.Concat(previous.(request.Output), events)
			outputsByAttempt.Store(attempt, output)
			OutputsByID.Store(attempt.job.id, output)
			attempt.job.leader.state.WakeSubscribers()
		}`},
	{path: "internal/router/mutant.go", replacement: `package router
		import ("lengthwise/internal/executor"; "lengthwise/internal/request")
		func (subscription *clientSubscription) Read() (request.View, error) {
			view, err := subscription.readCommitted()
			if output, ok := executor.OutputsByID.Load(subscription.id); ok && len(output.(request.Output)) > len(view.Output) {
				view.Output = output.(request.Output)
			}
			return view, err
		}`},
}

// noDeduplication ignores idempotency keys.
var noDeduplication = []patch{
	insertBefore("internal/router/submitter.go", `if idempotencyKey == "" {`, `idempotencyKey = ""`),
}

// staleAttempts also proposes a continuation's tokens as the previous attempt's. Fencing keeps those out of the reply.
var staleAttempts = []patch{
	insertBefore("internal/executor/job_attempt.go", fragmentProposal, `
		if stale := (request.Fragment{Serial: attempt.serial, Attempt: attempt.number - 1}); stale.Attempt > 0 {
			stale.TokenCount, stale.Events = int(update.TokenCount), update.Events
			job.leader.proposer.addFragment(stale, job.getReader(), urgency)
		}`),
}

// noFencing applies the tokens of stale attempts.
var noFencing = slices.Concat(staleAttempts, []patch{
	{"internal/request/transition.go", `Status_RUNNING && attempt == view.AttemptCount`, `Status_RUNNING`},
})

// noAdmissionControl accepts every request, so those that miss max_wait end in an error.
var noAdmissionControl = []patch{{
	"internal/executor/commands.go",
	`leader.session.Reserve(ctx, slotRequest, job)`, `leader.session.Enqueue(slotRequest, job), error(nil)`,
}}

// noDeadline accepts every request and lets it wait for an hour.
var noDeadline = slices.Concat(noAdmissionControl, []patch{
	{"internal/executor/commands.go", `spec.MaxWait = pool.MaxWait.Microseconds()`, `spec.MaxWait = 3600e6`},
})

func TestGatewayMutantsMatchSources(t *testing.T) {
	for _, patches := range [][]patch{idBeforeCommit, tokenBeforeCommit, noDeduplication, noFencing, noDeadline} {
		applyPatches(t, patches)
	}
}
