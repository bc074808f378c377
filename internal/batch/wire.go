package batch

import (
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// The purposes of files.
const (
	PurposeInput  = "batch"
	PurposeOutput = "batch_output"
)

// The endpoints of lines.
const (
	EndpointChat        = "/v1/chat/completions"
	EndpointCompletions = "/v1/completions"
	EndpointResponses   = "/v1/responses"
)

const (
	minWindow, maxWindow       = time.Minute, 24 * time.Hour
	minRetention, maxRetention = time.Hour, 30 * 24 * time.Hour

	maxMetadataCount, maxMetadataKeyLength, maxMetadataValueLength = 16, 64, 512
)

// NewValueError returns the error for a parameter of a call.
func NewValueError(name, actual, expectation string) *openai.Error {
	return openai.NewInvalidRequestError(name, "invalid_value",
		"Invalid value for '%s': expected %s, got %.64q.", name, expectation, actual)
}

// ParseRetention reads the expiration policy with the given name. The operator's limit is its default and its maximum.
func ParseRetention(name, anchor, secondsText string, limit time.Duration) (time.Duration, error) {
	if anchor == "" && secondsText == "" {
		return limit, nil
	}
	if anchor != "created_at" {
		return 0, NewValueError(name+".anchor", anchor, `"created_at"`)
	}
	seconds, err := strconv.ParseFloat(secondsText, 64)
	if isValid := err == nil && seconds >= minRetention.Seconds() && seconds <= maxRetention.Seconds(); !isValid {
		return 0, NewValueError(name+".seconds", secondsText, "3600 to 2592000")
	}
	return min(time.Duration(seconds)*time.Second, limit), nil
}

// ParseParameters reads the body of a call that creates a batch. retentionLimit is that of ParseRetention.
func ParseParameters(body []byte, retentionLimit time.Duration) (parameters Parameters, err error) {
	document, err := openai.ValidateJSON(body)
	if err != nil {
		return parameters, err
	}
	fields := gjson.ParseBytes(document.Body).Map()
	var isID bool
	if parameters.InputID, isID = ParseID(FilePrefix, fields["input_file_id"].Str); !isID {
		return parameters, NewValueError("input_file_id", fields["input_file_id"].String(), "the ID of an uploaded file")
	}
	endpoints := []string{EndpointChat, EndpointCompletions, EndpointResponses}
	if parameters.Endpoint = fields["endpoint"].String(); !slices.Contains(endpoints, parameters.Endpoint) {
		return parameters, NewValueError("endpoint", parameters.Endpoint, "one of "+strings.Join(endpoints, ", "))
	}
	parameters.WindowText = fields["completion_window"].String()
	parameters.Window, err = time.ParseDuration(parameters.WindowText)
	if err != nil || parameters.Window < minWindow || parameters.Window > maxWindow || len(parameters.WindowText) > 16 {
		return parameters, NewValueError("completion_window", parameters.WindowText, `a duration from "1m" to "24h"`)
	}
	if parameters.Metadata, err = parseMetadata(fields["metadata"]); err != nil {
		return parameters, err
	}
	const policyName = "output_expires_after"
	anchor, seconds := fields[policyName].Get("anchor").String(), fields[policyName].Get("seconds").String()
	parameters.Retention, err = ParseRetention(policyName, anchor, seconds, retentionLimit)
	return parameters, err
}

func parseMetadata(field gjson.Result) (map[string]string, error) {
	if field.Type == gjson.Null {
		return nil, nil
	}
	metadata, isValid := map[string]string{}, field.IsObject()
	for key, value := range field.Map() {
		metadata[key] = value.Str
		isValid = isValid && value.Type == gjson.String && utf8.RuneCountInString(key) <= maxMetadataKeyLength &&
			utf8.RuneCountInString(value.Str) <= maxMetadataValueLength
	}
	if !isValid || len(metadata) > maxMetadataCount {
		return nil, NewValueError("metadata", field.Raw, "up to 16 keys of 64 characters, with strings of 512")
	}
	return metadata, nil
}

// Description is the JSON object of a file or a batch.
type Description map[string]any

// Describe returns what a client sees of a visible file or a batch.
func Describe(object *request.Object) (Description, error) {
	if object.Kind == KindInputFile || object.Kind == KindOutputFile {
		return describeFile(object)
	}
	batch, err := DecodeState[Batch](object)
	if err != nil {
		return nil, err
	}
	return batch.Describe(request.ID(object.Id)), nil
}

func describeFile(object *request.Object) (Description, error) {
	file, err := DecodeState[File](object)
	if err != nil {
		return nil, err
	}
	purpose := PurposeInput
	if object.Kind == KindOutputFile {
		purpose = PurposeOutput
	}
	return Description{
		"id": FormatID(FilePrefix, request.ID(object.Id)), "object": "file", "bytes": object.ByteCount,
		"created_at": file.CreateTime, "expires_at": file.ExpiryTime, "filename": file.Name, "purpose": purpose,
		"status": "processed", "status_details": nil,
	}, nil
}

// Describe returns what a client sees of the batch with the given ID.
func (batch *Batch) Describe(id request.ID) Description {
	createTime, usage := batch.StatusTimes[StatusValidating], batch.Usage
	description := Description{
		"id": FormatID(BatchPrefix, id), "object": "batch", "endpoint": batch.Endpoint, "status": batch.Status,
		"input_file_id": FormatID(FilePrefix, batch.InputID), "completion_window": batch.WindowText,
		"created_at": createTime, "expires_at": createTime + int64(batch.Window.Seconds()), "metadata": batch.Metadata,
		"request_counts": Description{"total": batch.LineCount, "completed": batch.CompletedCount, "failed": batch.FailedCount},
		"usage": Description{
			"input_tokens": usage.InputTokenCount, "output_tokens": usage.OutputTokenCount,
			"total_tokens":          usage.InputTokenCount + usage.OutputTokenCount,
			"input_tokens_details":  Description{"cached_tokens": usage.CachedTokenCount},
			"output_tokens_details": Description{"reasoning_tokens": usage.ReasoningTokenCount},
		},
	}
	setOptional := func(name string, exists bool, value any) {
		if description[name] = nil; exists {
			description[name] = value
		}
	}
	setOptional("model", batch.Model != "", batch.Model)
	setOptional("errors", len(batch.Errors) > 0, Description{"object": "list", "data": batch.Errors})
	setOptional("output_file_id", batch.IsEnded() && batch.CompletedCount > 0, FormatID(FilePrefix, batch.OutputID))
	setOptional("error_file_id", batch.IsEnded() && batch.FailedCount > 0, FormatID(FilePrefix, batch.ErrorID))
	for _, status := range []Status{
		StatusInProgress, StatusFinalizing, StatusCompleted, StatusFailed, StatusExpired, StatusCancelling, StatusCancelled,
	} {
		statusTime, exists := batch.StatusTimes[status]
		setOptional(string(status)+"_at", exists, statusTime)
	}
	return description
}

// DescribePage returns a list of the first limit objects. One more object shows that the list goes on.
func DescribePage(objects []*request.Object, limit int) (Description, error) {
	items := []Description{}
	page := Description{"object": "list", "has_more": len(objects) > limit, "first_id": nil, "last_id": nil}
	for _, object := range objects[:min(len(objects), limit)] {
		item, err := Describe(object)
		if err != nil {
			return nil, err
		}
		items = append(items, item)
		page["first_id"], page["last_id"] = items[0]["id"], item["id"]
	}
	page["data"] = items
	return page, nil
}
