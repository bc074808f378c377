package training

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"lengthwise/internal/base/textfile"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

const (
	// maxRowCount bounds memory: a row takes at most about 8 KiB during training.
	maxRowCount = 1_000_000
	// One group in holdOutModulus is held out.
	holdOutModulus = 5
)

// Row is one line of a request log.
type Row struct {
	predictor.Example
	// Source labels a kind of traffic in the evaluation. It is not an input of the predictor.
	Source string
	// IsRequestedLength is true if TokenCount is the length that the prompt asks for, not that of a reply.
	IsRequestedLength bool
}

// isHeldOut depends only on the row's group, so the split is the same in every run and for every row order.
func (r *Row) isHeldOut() bool {
	return r.Group%holdOutModulus == 0
}

// logLine holds the fields that a line has in addition to those of an OpenAI request.
type logLine struct {
	Messages     []json.RawMessage `json:"messages"`
	OutputTokens json.RawMessage   `json:"output_tokens"`
	Usage        struct {
		CompletionTokens json.RawMessage `json:"completion_tokens"`
	} `json:"usage"`
	FinishReason string `json:"finish_reason"`
	Source       string `json:"source"`
	Group        string `json:"group"`
	LengthKind   string `json:"length_kind"`
}

// ReadLog reads a JSON Lines file, plain or gzip. docs/predictor.md describes its fields.
func ReadLog(ctx context.Context, path string) ([]Row, error) {
	var rows []Row
	err := textfile.ReadLines(ctx, path, func(line []byte, _ bool) error {
		if len(rows) == maxRowCount {
			return fmt.Errorf("the log exceeds the limit of %d rows; train on a sample", maxRowCount)
		}
		row, err := ParseLine(line)
		rows = append(rows, row)
		return err
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// ParseLine parses one line of a request log.
func ParseLine(line []byte) (Row, error) {
	if bytes.HasPrefix(line, []byte("[")) {
		return Row{}, errors.New("expected one JSON object per line, found an array; convert it with: jq -c '.[]'")
	}
	var fields logLine
	if err := json.Unmarshal(line, &fields); err != nil {
		if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
			return Row{}, fmt.Errorf("field %s must not be a JSON %s", mismatch.Field, mismatch.Value)
		}
		return Row{}, fmt.Errorf("expected one JSON object per line: %w", err)
	}
	number := json.Number(cmp.Or(
		gjson.ParseBytes(fields.OutputTokens).String(), gjson.ParseBytes(fields.Usage.CompletionTokens).String()))
	tokenCount, err := number.Float64()
	if err != nil || tokenCount < 0 || tokenCount > math.MaxInt32 || tokenCount != math.Trunc(tokenCount) {
		return Row{}, fmt.Errorf("expected a non-negative integer in output_tokens or usage.completion_tokens, found %q", number)
	}
	input, err := parseInput(line, len(fields.Messages) > 0)
	if err != nil {
		return Row{}, err
	}
	return Row{
		Example: predictor.Example{
			Input:      input.Truncate(),
			TokenCount: int(tokenCount),
			Finished:   !slices.Contains([]string{"length", "cancelled", "abort", "error"}, strings.ToLower(fields.FinishReason)),
			Group:      crc32.ChecksumIEEE([]byte(fields.findGroup(input.Prompt))),
		},
		Source:            fields.Source,
		IsRequestedLength: strings.EqualFold(fields.LengthKind, "requested"),
	}, nil
}

// parseInput uses the gateway's parser, so that training and serving see the same input.
func parseInput(line []byte, isChat bool) (predictor.Input, error) {
	body, err := sjson.SetBytes(line, "model", "unused")
	if err != nil {
		return predictor.Input{}, err
	}
	endpoint := request.Endpoint_COMPLETIONS
	if isChat {
		endpoint = request.Endpoint_CHAT
	}
	parsed, err := openai.ParseRequest(endpoint, body)
	if err != nil {
		return predictor.Input{}, err
	}
	return parsed.BuildPredictorInput(""), nil
}

// findGroup returns the text that near-duplicate rows share: the opening turn of a conversation,
// or the topic of a task that is repeated with different requirements.
func (l *logLine) findGroup(prompt string) string {
	if l.Group != "" {
		return l.Group
	}
	for _, message := range l.Messages {
		if gjson.GetBytes(message, "role").Str == "user" {
			return strings.TrimSpace(gjson.GetBytes(message, "content").String())
		}
	}
	prompt, _, _ = strings.Cut(prompt, "[Requirements]")
	prompt, _, _ = strings.Cut(prompt, "\nAssistant:")
	return strings.TrimSpace(prompt)
}
