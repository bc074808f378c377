// Package batch defines the files and batches of the Batch API: their stored state, their wire format, the format of
// an input file, and the order and pace of its lines. It performs no I/O of its own and starts no goroutines.
//
// A file or a batch is a request.Object. A line is an ordinary request, and has its result once a transaction has
// appended that to an output file and has marked the line in its batch. See journal/batch-api.md.
package batch

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/request"
)

// The limits of an input file are those of OpenAI's API.
const (
	MaxFileBytes = 200 << 20
	MaxLineCount = 50_000
)

// MaxLineBytes bounds the memory for reading a line. limits.max_body_bytes applies to its body too.
const MaxLineBytes = 32 << 20

// The values of request.Object.Kind are part of the disk format, as is the JSON form of File and Batch.
const (
	// KindHiddenFile is incomplete, deleted or expired. It is removed once it has expired and no open batch needs it.
	KindHiddenFile uint32 = iota + 1
	KindInputFile
	KindOutputFile
	// KindOpenBatch expires at the end of its completion window.
	KindOpenBatch
	KindEndedBatch
)

// The prefixes of the IDs that clients see.
const (
	FilePrefix  = "file-"
	BatchPrefix = "batch_"
	// requestPrefix is that of request.ID.String.
	requestPrefix = "req_"
)

// FormatID returns the text form of an object's ID.
func FormatID(prefix string, id request.ID) string {
	return prefix + strings.TrimPrefix(id.String(), requestPrefix)
}

// ParseID is the inverse of FormatID.
func ParseID(prefix, text string) (request.ID, bool) {
	digits, hasPrefix := strings.CutPrefix(text, prefix)
	id, isValid := request.ParseID(requestPrefix + digits)
	return id, hasPrefix && isValid
}

// File is the state of a visible file. Times are Unix seconds, and are only displayed.
type File struct {
	Name       string `json:"name"`
	CreateTime int64  `json:"create_time"`
	ExpiryTime int64  `json:"expiry_time"`
}

// NewFile returns the state of a file that becomes visible at now.
func NewFile(name string, retention time.Duration, now time.Time) *File {
	return &File{Name: name, CreateTime: now.Unix(), ExpiryTime: now.Add(retention).Unix()}
}

// Status is a batch's position in its lifecycle.
type Status string

// The statuses of OpenAI's API. A batch is never seen as finalizing, because its files grow with its results.
const (
	StatusValidating Status = "validating"
	StatusInProgress Status = "in_progress"
	StatusCancelling Status = "cancelling"
	StatusFinalizing Status = "finalizing"
	StatusCompleted  Status = "completed"
	StatusFailed     Status = "failed"
	StatusExpired    Status = "expired"
	StatusCancelled  Status = "cancelled"
)

// Parameters are what a client chooses for a batch.
type Parameters struct {
	InputID    request.ID        `json:"input_id"`
	Endpoint   string            `json:"endpoint"`
	WindowText string            `json:"window_text"`
	Window     time.Duration     `json:"window"`
	Metadata   map[string]string `json:"metadata,omitempty"`
	// Retention applies to the output and error files, and counts from the end of the batch.
	Retention time.Duration `json:"retention"`
}

// Batch is the state of a batch.
type Batch struct {
	Parameters
	// The objects with these IDs exist once CompletedCount and FailedCount, respectively, are positive.
	OutputID request.ID `json:"output_id"`
	ErrorID  request.ID `json:"error_id"`

	Status Status `json:"status"`
	// StatusTimes holds the Unix second at which the batch got each status.
	StatusTimes map[Status]int64 `json:"status_times"`
	// Errors tells why the batch has failed.
	Errors []InputError `json:"errors,omitempty"`
	// Model is set if all lines name the same.
	Model string `json:"model,omitempty"`
	// LineCount is 0 until the input has been validated. Blank lines do not count.
	LineCount      int `json:"line_count"`
	CompletedCount int `json:"completed_count"`
	FailedCount    int `json:"failed_count"`
	// Finished has a bit for each line that has its result. An ended batch drops it.
	Finished        []byte `json:"finished,omitempty"`
	HasExpiredLines bool   `json:"has_expired_lines,omitempty"`
	Usage           Usage  `json:"usage"`
}

// Usage counts the tokens of completed lines.
type Usage struct {
	InputTokenCount     int64 `json:"input"`
	CachedTokenCount    int64 `json:"cached"`
	OutputTokenCount    int64 `json:"output"`
	ReasoningTokenCount int64 `json:"reasoning"`
}

// EncodeState returns request.Object.State.
func EncodeState[State File | Batch](state *State) []byte { return jsonwrite.Encode(state) }

// DecodeState is the inverse of EncodeState.
func DecodeState[State File | Batch](object *request.Object) (*State, error) {
	state := new(State)
	if err := json.Unmarshal(object.State, state); err != nil {
		return nil, fmt.Errorf("decode the state of object %x: %w", object.Id, err)
	}
	return state, nil
}

// NewSiblingID returns a new ID in the shard of id, so that one transaction can write both objects.
func NewSiblingID(id request.ID, now time.Time) request.ID {
	return request.NewPartitionID(id.Partition(), id.Shard(), now)
}

// New returns the state of a batch that is created at now.
func New(parameters Parameters, now time.Time) *Batch {
	return &Batch{
		Parameters: parameters, Status: StatusValidating, StatusTimes: map[Status]int64{StatusValidating: now.Unix()},
		OutputID: NewSiblingID(parameters.InputID, now), ErrorID: NewSiblingID(parameters.InputID, now),
	}
}

func (batch *Batch) setStatus(status Status, now time.Time) {
	batch.Status, batch.StatusTimes[status] = status, now.Unix()
}

// IsEnded reports whether the status is final.
func (batch *Batch) IsEnded() bool {
	return batch.Status != StatusValidating && batch.Status != StatusInProgress && batch.Status != StatusCancelling
}

// IsCancelling reads the status of a batch without decoding its state.
func IsCancelling(object *request.Object) bool {
	return Status(gjson.GetBytes(object.State, "status").Str) == StatusCancelling
}

// CountFinished returns the number of lines that have their result.
func (batch *Batch) CountFinished() int { return batch.CompletedCount + batch.FailedCount }

// IsLineFinished takes the Line.Index of a validated batch that has not ended.
func (batch *Batch) IsLineFinished(index int) bool {
	return batch.Finished[index/8]&(1<<(index%8)) != 0
}

// Cancel returns false if the batch has ended or is being cancelled.
func (batch *Batch) Cancel(now time.Time) bool {
	if batch.IsEnded() || batch.Status == StatusCancelling {
		return false
	}
	batch.setStatus(StatusCancelling, now)
	return true
}

// ApplyPlan records the validation of the input, unless that has happened.
func (batch *Batch) ApplyPlan(plan *Plan, now time.Time) {
	switch {
	case batch.LineCount > 0:
	case len(plan.Errors) > 0:
		batch.Fail(plan.Errors, now)
	default:
		batch.LineCount, batch.Model = len(plan.Lines), plan.Model
		if batch.Finished = make([]byte, (batch.LineCount+7)/8); batch.Status == StatusValidating {
			batch.setStatus(StatusInProgress, now)
		}
	}
}

// Fail ends the batch because its input cannot be used.
func (batch *Batch) Fail(errors []InputError, now time.Time) {
	batch.Errors, batch.Finished = errors, nil
	batch.setStatus(StatusFailed, now)
}

// AddResults returns what to append to the output and error files. It ignores the results of finished lines, and ends
// the batch with its last line.
func (batch *Batch) AddResults(results []Result, now time.Time) (output, errorOutput []byte) {
	for _, result := range results {
		if batch.IsLineFinished(result.index) {
			continue
		}
		batch.Finished[result.index/8] |= 1 << (result.index % 8)
		if result.isSuccess {
			output = append(append(output, result.record...), '\n')
			batch.CompletedCount++
			batch.Usage.add(result.usage)
		} else {
			errorOutput = append(append(errorOutput, result.record...), '\n')
			batch.FailedCount++
			batch.HasExpiredLines = batch.HasExpiredLines || result.isExpired
		}
	}
	if batch.CountFinished() < batch.LineCount {
		return output, errorOutput
	}
	switch batch.Finished = nil; {
	case batch.Status == StatusCancelling:
		batch.setStatus(StatusCancelled, now)
	case batch.HasExpiredLines:
		batch.setStatus(StatusExpired, now)
	default:
		batch.setStatus(StatusFinalizing, now)
		batch.setStatus(StatusCompleted, now)
	}
	return output, errorOutput
}

func (usage *Usage) add(other Usage) {
	usage.InputTokenCount += other.InputTokenCount
	usage.CachedTokenCount += other.CachedTokenCount
	usage.OutputTokenCount += other.OutputTokenCount
	usage.ReasoningTokenCount += other.ReasoningTokenCount
}
