package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/base/sse"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// responseCollector is the httpstream.Consumer of a response without a stream. It counts as withheld output, so the
// runner can suspend it while its memory is full.
type responseCollector struct {
	attempt  *Attempt
	maxBytes int
	body     []byte
}

func (collector *responseCollector) Consume(fragment []byte) error {
	if len(collector.body)+len(fragment) > collector.maxBytes {
		return errOutputTooLarge
	}
	collector.body = append(collector.body, fragment...)
	return nil
}

func (collector *responseCollector) Flush() error {
	if heldByteCount := collector.attempt.HeldByteCount; heldByteCount != nil {
		heldByteCount.Store(int64(len(collector.body)))
	}
	return nil
}

func (collector *responseCollector) GetPace() httpstream.Pace {
	return httpstream.Pace{IsUrgent: true, IsSuspended: collector.attempt.isReadSuspended()}
}

// consumeResponse ends an attempt whose request had no stream. The body has the fields of one chunk, unless the server
// always streams.
func (stream *stream) consumeResponse(ctx context.Context, response *httpstream.Response) Outcome {
	collector := responseCollector{attempt: &stream.attempt, maxBytes: stream.pool.options.MaxOutputBytes}
	err := response.Relay(ctx, &collector)
	stream.parser.isUnstreamed = bytes.HasPrefix(bytes.TrimSpace(collector.body), []byte("{"))
	switch {
	case errors.Is(err, errOutputTooLarge):
	case !stream.parser.isUnstreamed:
		err = cmp.Or(stream.Consume(collector.body), err)
	case errors.Is(err, io.EOF), gjson.ValidBytes(collector.body):
		err = cmp.Or(stream.consumeEvent(&sse.Event{Data: collector.body}), errDone)
	}
	outcome := stream.buildOutcome(err)
	if outcome.Result.GetFinishReason() != "" {
		stream.progress.SetTokenCount(1) // The server has made progress, at an unknown speed.
	}
	outcome.PromptTokenCount = stream.getPromptTokenCount()
	return outcome
}

// addWeightMetadata completes the result of an unstreamed request that was generated as a stream.
func (stream *stream) addWeightMetadata(ctx context.Context, result *request.Result) {
	if result.GetFinishReason() == "" {
		return
	}
	metadata, hasMetadata := stream.pool.fetchWeightMetadata(ctx, &stream.attempt, &stream.plan, result.Usage)
	if hasMetadata {
		stream.parser.setFinalField(metadata)
		result.FinalChunk = stream.parser.buildFinalChunk()
	}
}

// fetchWeightMetadata returns the field that SGLang has only in an unstreamed response. Its weights can be replaced at
// any time, so it is asked for their version. That covers all tokens if it is still the version of the profile.
func (pool *Pool) fetchWeightMetadata(
	ctx context.Context, attempt *Attempt, plan *attemptPlan, usage *request.Usage,
) (metadata rawField, hasMetadata bool) {
	describedVersion := attempt.Profile.WeightVersion
	isTranslated := openai.HasTrait(attempt.Spec, openai.TraitLenientLimit|openai.TraitNoPrefill)
	if describedVersion == "" || !plan.rules.IsUnstreamed() || plan.omitsStream || isTranslated {
		return rawField{}, false
	}
	information, _ := pool.newFinalPostFunc(ctx, attempt.Server)("/model_info", nil)
	version, spans := cmp.Or(gjson.GetBytes(information, "weight_version").Str, describedVersion), ""
	if version == describedVersion {
		spans = fmt.Sprintf(`,"weight_versions":[{"version":%s,"start":0,"end":%d}]`,
			jsonwrite.Quote(version), usage.CompletionTokenCount)
	}
	return rawField{`"metadata"`, `{"weight_version":` + jsonwrite.Quote(version) + spans + "}"}, true
}
