package adminclient

import (
	"fmt"
	"io"
	"time"

	"lengthwise/internal/batch"
)

func writeBatches(output io.Writer, overview batch.Overview) {
	if overview.OpenCount == 0 {
		return
	}
	fmt.Fprintln(output, "\nBATCH\tCALLER\tMODEL\tSTATUS\tCOMPLETED\tFAILED\tLINES\tWINDOW LEFT")
	for _, progress := range overview.Batches {
		status := string(progress.Status)
		if progress.IsAging {
			status += ", aging"
		}
		writeText(output, "%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n", progress.ID, progress.Caller, progress.Model, status,
			progress.CompletedCount, progress.FailedCount, progress.LineCount, time.Duration(progress.RemainingSeconds)*time.Second)
	}
	if omittedCount := overview.OpenCount - len(overview.Batches); omittedCount > 0 {
		writeText(output, "Further open batches: %d. Lines without a result in all: %d.\n", omittedCount, overview.PendingLineCount)
	}
}
