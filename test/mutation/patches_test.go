//go:build faults

package mutation

import "slices"

func insertBefore(path, anchor, code string) patch { return patch{path, anchor, code + "\n" + anchor} }

// idBeforeCommit makes a shard leader apply and confirm an acceptance when it proposes it.
var idBeforeCommit = []patch{
	{"internal/executor/acceptance.go", `applied := leader.proposer.addRecord(&request.Record{Operation: &request.Record_Accept{Accept: accept}}, job.reader, urgency)`, `
		record, applied := &request.Record{Operation: &request.Record_Accept{Accept: accept}}, make(chan struct{})
		leader.state.ApplyUncommitted(record, func() { leader.proposer.addRecord(record, job.reader, urgency) })
		close(applied)`},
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

// tokenBeforeCommit makes a shard leader show its own clients each token when it proposes it.
var tokenBeforeCommit = []patch{
	insertBefore("internal/executor/attempt.go", `job.proposeFragment(fragment, sink.isFirstOutput)`, `sink.publishUncommitted(events)`),
	{"internal/executor/readers.go", `*clientSubscription) Read(`, `*clientSubscription) readCommitted(`},
	{path: "internal/executor/mutant.go", replacement: `package executor
		import ("slices"; "sync"; "lengthwise/internal/request")
		var outputsBySink, outputsByID sync.Map
		func (sink *attemptSink) publishUncommitted(events request.Output) {
			previous, _ := outputsBySink.LoadOrStore(sink, sink.job.view.Output)
			output := slices.Concat(previous.(request.Output), events)
			outputsBySink.Store(sink, output)
			outputsByID.Store(sink.job.id, output)
			sink.job.leader.state.WakeSubscribers()
		}
		func (subscription *clientSubscription) Read() (request.View, error) {
			view, err := subscription.readCommitted()
			if output, ok := outputsByID.Load(subscription.id); ok && len(output.(request.Output)) > len(view.Output) {
				view.Output = output.(request.Output)
			}
			return view, err
		}`},
}

// noDeduplication ignores idempotency keys.
var noDeduplication = []patch{
	insertBefore("internal/executor/client.go", `if idempotencyKey == "" {`, `idempotencyKey = ""`),
}

// staleAttempts lets a preempted attempt go on proposing tokens. Fencing alone then keeps them out of the reply.
var staleAttempts = []patch{
	{"internal/executor/attempt.go", `job.pool.EnginePool.Generate(`, `job.generateWithoutStopping(`},
	{path: "internal/executor/mutant.go", replacement: `package executor
		import ("context"; "lengthwise/internal/request"; "lengthwise/internal/engine")
		func (job *job) generateWithoutStopping(ctx context.Context, attempt engine.Attempt, sink engine.Sink) engine.Outcome {
			outcomes := make(chan engine.Outcome, 1)
			go func() { outcomes <- job.pool.EnginePool.Generate(job.ctx, attempt, sink) }()
			select {
			case outcome := <-outcomes:
				return outcome
			case <-ctx.Done():
				return engine.Outcome{Reason: request.StopReason_PREEMPTED}
			}
		}`},
}

// noFencing applies the tokens of stale attempts.
var noFencing = slices.Concat(staleAttempts, []patch{
	{"internal/request/transition.go", `Status_RUNNING && attempt == view.AttemptCount`, `Status_RUNNING`},
})

// noAdmissionControl accepts every request, so those that miss max_wait end in an error.
var noAdmissionControl = []patch{
	{"internal/executor/commands.go", `leader.session.Reserve(ctx, job.describe(view), job)`, `leader.session.Enqueue(job.describe(view), job), nil`},
}

// noDeadline accepts every request and lets it wait without bound.
var noDeadline = slices.Concat(noAdmissionControl, []patch{
	{"internal/executor/start.go", `if job.view.StartTime == 0 {`, `if false {`},
	{"internal/executor/start.go", `if job.view.FirstTokenTime == 0 {`, `if false {`},
})
