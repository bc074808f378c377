package batch

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/request"
)

// maxListedCount bounds Overview.Batches.
const maxListedCount = 20

// Progress is what an operator sees of an open batch.
type Progress struct {
	ID               string  `json:"id"`
	Caller           string  `json:"caller"`
	Model            string  `json:"model"`
	Status           Status  `json:"status"`
	LineCount        int     `json:"line_count"`
	CompletedCount   int     `json:"completed_count"`
	FailedCount      int     `json:"failed_count"`
	RemainingSeconds float64 `json:"remaining_seconds"`
	// IsAging is set while idle slots do not suffice for the window, so that lines get normal priority.
	IsAging bool `json:"is_aging"`
}

// BuildProgress describes the batch that object stores, with remaining of its window left.
func (batch *Batch) BuildProgress(object *request.Object, remaining time.Duration) Progress {
	return Progress{
		ID: FormatID(BatchPrefix, request.ID(object.Id)), Caller: object.Caller, Model: batch.Model, Status: batch.Status,
		LineCount: batch.LineCount, CompletedCount: batch.CompletedCount, FailedCount: batch.FailedCount,
		RemainingSeconds: max(remaining, 0).Round(time.Second).Seconds(),
		IsAging:          batch.CountFinished() < CountDueLines(batch.LineCount, batch.Window, remaining),
	}
}

// Overview summarizes the batches and files of one or more partitions.
type Overview struct {
	OpenCount        int   `json:"open_count"`
	PendingLineCount int   `json:"pending_line_count"`
	FileByteCount    int64 `json:"file_bytes"`
	// Batches lists the open batches whose windows end first.
	Batches []Progress `json:"batches,omitempty"`
}

// NewOverview takes all open batches of a partition.
func NewOverview(batches []Progress, fileByteCount int64) (overview Overview) {
	whole := Overview{OpenCount: len(batches), FileByteCount: fileByteCount, Batches: batches}
	for _, progress := range batches {
		whole.PendingLineCount += progress.LineCount - progress.CompletedCount - progress.FailedCount
	}
	overview.Add(whole)
	return overview
}

// Add includes the overview of another partition.
func (overview *Overview) Add(other Overview) {
	overview.OpenCount += other.OpenCount
	overview.PendingLineCount += other.PendingLineCount
	overview.FileByteCount += other.FileByteCount
	batches := slices.Concat(overview.Batches, other.Batches)
	slices.SortFunc(batches, func(left, right Progress) int {
		return cmp.Or(cmp.Compare(left.RemainingSeconds, right.RemainingSeconds), cmp.Compare(left.ID, right.ID))
	})
	overview.Batches = batches[:min(len(batches), maxListedCount)]
}

// Deletion counts what an operator has deleted in a partition, and the open batches that remain.
type Deletion struct {
	FileCount      int `json:"file_count"`
	BatchCount     int `json:"batch_count"`
	OpenBatchCount int `json:"open_batch_count"`
}
