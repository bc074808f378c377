// Package usage records who used how many tokens: as a log with one JSON line per finished request, and as
// counters by caller. It never reads a prompt or a reply.
//
// Every replica applies every result, and logs every one, so the log does not depend on who leads. A line is a
// function of replicated state alone, and has a number that counts the finished requests of its shard. Copies are
// therefore equal, and a missing line is visible, whatever its cause.
package usage

import (
	"cmp"
	"net/http"
	"regexp"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/batch"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// Line is one finished request. docs/usage.md describes its fields.
type Line struct {
	ID       string `json:"id"`
	Shard    int    `json:"shard"`
	Sequence uint64 `json:"sequence"`

	Caller         string `json:"caller"`
	User           string `json:"user,omitempty"`
	Model          string `json:"model"`
	Pool           string `json:"pool"`
	RequestedModel string `json:"requested_model"`

	// Batch is the ID of the batch of which the request is a line.
	Batch string `json:"batch,omitempty"`

	Status       int    `json:"status"`
	FinishReason string `json:"finish_reason,omitempty"`
	ErrorCode    string `json:"error_code,omitempty"`

	TokenCounts
	IsInputEstimated  bool `json:"input_estimated,omitempty"`
	IsCachedEstimated bool `json:"cached_estimated,omitempty"`
	IsOutputEstimated bool `json:"output_estimated,omitempty"`

	AcceptTime time.Time `json:"accept_time"`
	FinishTime time.Time `json:"finish_time"`
	// The durations count from AcceptTime. They are nil if the event did not happen.
	SlotWaitMilliseconds   *float64 `json:"slot_wait_ms,omitempty"`
	FirstTokenMilliseconds *float64 `json:"first_token_ms,omitempty"`
	DurationMilliseconds   *float64 `json:"duration_ms,omitempty"`
	AttemptCount           uint32   `json:"attempts"`
	PreemptionCount        uint32   `json:"preemptions"`
}

// TokenCounts counts each token once, however many attempts read it. CachedTokenCount is part of InputTokenCount.
type TokenCounts struct {
	InputTokenCount  int64 `json:"input_tokens"`
	CachedTokenCount int64 `json:"cached_tokens"`
	OutputTokenCount int64 `json:"output_tokens"`
}

// codePattern keeps out whatever else a server may put into a code, such as a quotation from the prompt.
var codePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{0,64}$`)

func sanitizeCode(code string) string {
	if codePattern.MatchString(code) {
		return code
	}
	return "other"
}

// NewLine describes a request that ended with tokenCount committed tokens, as number sequence of its shard.
// The line keeps no large part of summary in memory.
func NewLine(summary *request.Summary, tokenCount int, sequence uint64) *Line {
	id, spec, failure := request.ID(summary.Id), summary.Spec, summary.Result.GetFailure()
	measureMilliseconds := func(eventTime int64) *float64 {
		if eventTime == 0 {
			return nil
		}
		return new(float64(max(0, eventTime-summary.AcceptTime)) / 1000) // Two leaders' clocks can differ.
	}
	usage := getBilledUsage(summary, tokenCount)
	return &Line{
		ID: id.String(), Shard: id.ClusterShard(), Sequence: sequence,
		Caller: spec.Caller, User: spec.EndUser, Batch: formatBatchID(spec.BatchId),
		Model: spec.GetServedModel(), Pool: spec.Model, RequestedModel: cmp.Or(spec.RequestedModel, spec.Model),
		Status:       cmp.Or(int(failure.GetHttpStatus()), http.StatusOK),
		FinishReason: sanitizeCode(summary.Result.GetFinishReason()), ErrorCode: sanitizeCode(failure.GetCode()),
		TokenCounts: countTokens(usage), IsInputEstimated: usage.IsInputEstimated,
		IsCachedEstimated: usage.IsCachedEstimated, IsOutputEstimated: usage.IsOutputEstimated,
		AcceptTime: time.UnixMicro(summary.AcceptTime).UTC(), FinishTime: time.UnixMicro(summary.FinishTime).UTC(),
		SlotWaitMilliseconds:   measureMilliseconds(summary.StartTime),
		FirstTokenMilliseconds: measureMilliseconds(summary.FirstTokenTime),
		DurationMilliseconds:   measureMilliseconds(summary.FinishTime),
		AttemptCount:           summary.AttemptCount, PreemptionCount: summary.PreemptionCount,
	}
}

func formatBatchID(id []byte) string {
	if len(id) != len(request.ID{}) {
		return ""
	}
	return batch.FormatID(batch.BatchPrefix, request.ID(id))
}

// getBilledUsage returns the usage that the client saw. A request that was cut off has none, although a server read
// its prompt if it has output.
func getBilledUsage(summary *request.Summary, tokenCount int) *request.Usage {
	usage := summary.Result.GetUsage()
	switch isCutOff := usage == nil || summary.Result.Failure != nil; { // The usage of a failure is the gateway's count.
	case isCutOff && tokenCount == 0:
		return &request.Usage{}
	case isCutOff:
		return &request.Usage{
			PromptTokenCount:     cmp.Or(usage.GetPromptTokenCount(), summary.Spec.PromptTokenCount),
			CompletionTokenCount: uint32(tokenCount), IsInputEstimated: true, IsOutputEstimated: true,
		}
	case openai.HasTrait(summary.Spec, openai.TraitNoOutput):
		usage = usage.CloneVT()
		usage.CompletionTokenCount, usage.IsOutputEstimated = 0, false
	}
	return usage
}

func countTokens(usage *request.Usage) TokenCounts {
	cachedCount := gjson.GetBytes(usage.Details, "prompt_tokens_details.cached_tokens").Int()
	return TokenCounts{
		InputTokenCount:  int64(usage.PromptTokenCount),
		CachedTokenCount: min(max(0, cachedCount), int64(usage.PromptTokenCount)),
		OutputTokenCount: int64(usage.CompletionTokenCount),
	}
}
