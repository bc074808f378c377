package executor

import (
	"cmp"
	"fmt"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
)

const (
	// A reply waits up to modelNameTimeout for its pool's name, which outlasts an election of the catalog's leader.
	modelNameTimeout      = 5 * time.Second
	modelNamePollInterval = 2 * time.Millisecond
)

// describeServer adds to start what the catalog knows of its server, which has the given profile.
func (job *job) describeServer(start *runner.Start, id profile.ID) {
	pool, limit := job.leader.service.options.Cells.FindPool(job.spec.Model), job.getPool().TokenLimit
	server := pool.BuildServerProfile(start.Target.Server, id)
	start.SetProfile(server)
	if limit.Minimum == 0 && server.HidesTokenLimit {
		limit = pool.FindTokenLimit(id)
	}
	start.TokenLimit = runner.EncodeTokenLimit(limit)
	if listed := pool.FindServer(start.Target.Server); listed != nil {
		start.DescribedPrefillNanoseconds = int64(listed.Process.Prefill)
		if start.NeedsModelCheck = listed.Process.Identity.Model == ""; start.NeedsModelCheck {
			start.ExpectedModel = cmp.Or(server.Model, pool.ServedModel)
		}
	}
}

// reportServerEvidence passes on what the last attempt has shown about its server, unless the catalog knows as much.
func (job *job) reportServerEvidence(end *runner.End) {
	if end.UnexpectedModel == "" && end.TokenLimit == nil {
		return
	}
	options, attempt := &job.leader.service.options, job.machine.GetView().GetLastAttempt()
	known := options.Cells.FindPool(job.spec.Model).FindTokenLimit(profile.ID(attempt.GetProfileId()))
	if limit := end.TokenLimit.Decode(); end.UnexpectedModel != "" || known.Merge(limit) != known {
		options.ReportReply(job.spec.Model, attempt.GetServer(), end.UnexpectedModel, limit)
	}
}

// replyModelCheck holds back a reply that began while its pool had no name, until the catalog has one. Of concurrent
// first replies that name different models, only those of one model thus reach their clients.
type replyModelCheck struct {
	isDecided bool
	// refusal tells why the reply's output is discarded, or is empty.
	refusal string
}

// filterUpdate may block. It returns update, or a replacement without output if the reply names another model.
func (check *replyModelCheck) filterUpdate(attempt *followedAttempt, update *runner.Update) *runner.Update {
	if name := update.ReplyModel; name != "" && !check.isDecided {
		check.isDecided = true
		if expected := attempt.waitForModelName(name); name != expected {
			check.refusal = fmt.Sprintf("the reply names another model: model=%q, expected %q", name, expected)
			attempt.job.queue.post(func() { attempt.handle.Stop() })
		}
	}
	switch end := update.End; {
	case check.refusal == "":
		return update
	case end == nil:
		return &runner.Update{}
	default:
		return &runner.Update{End: &runner.End{
			Reason: request.StopReason_SERVER_BUSY, Error: check.refusal, IsInterrupted: true,
			IsRunnerLost: end.IsRunnerLost, SupersedingTerm: end.SupersedingTerm, History: end.History,
		}}
	}
}

// waitForModelName proposes name for the attempt's pool, and returns the pool's name, or "" after modelNameTimeout.
func (attempt *followedAttempt) waitForModelName(name string) string {
	job, deadline := attempt.job, time.Now().Add(modelNameTimeout)
	options := &job.leader.service.options
	for interval := modelNamePollInterval; ; interval += modelNamePollInterval {
		options.ReportReply(job.spec.Model, attempt.server, name, profile.TokenLimitBound{})
		if pool := options.Cells.FindPool(job.spec.Model); pool != nil && pool.ServedModel != "" {
			return pool.ServedModel
		}
		if time.Now().After(deadline) || !timing.Sleep(job.ctx, interval) {
			return ""
		}
	}
}
