package cell

import (
	"cmp"
	"time"
)

// checkSlowdown moves a job that has become much slower while the cell knows no other server's speed. That ejects no
// server, but gives compareSpeed its first sample of another. tokenCount is the job's new total.
func (cell *Cell) checkSlowdown(job *job, tokenCount int) {
	meanInterval := cell.now.Sub(job.acceptTime) / time.Duration(tokenCount)
	job.minTokenInterval = min(meanInterval, cmp.Or(job.minTokenInterval, meanInterval))
	slowDuration := slowServerFactor * job.minTokenInterval * time.Duration(tokenCount-job.tokenCount)
	if !job.attempt.HasProgressed() || job.attempt.ProgressTime.Before(job.server.prefillEndTime) ||
		cell.now.Sub(job.attempt.ProgressTime) <= slowDuration+TickInterval { // This report may be a tick late.
		job.slowdownReportCount = 0
		return
	}
	if job.slowdownReportCount++; job.slowdownReportCount >= slowReportCount && !job.isEvicted &&
		cell.needsSpeedSample(job) {
		cell.evictJob(job)
	}
}

// needsSpeedSample reports whether job could run on another server, and none of the others has shown its speed.
func (cell *Cell) needsSpeedSample(job *job) bool {
	for _, other := range cell.servers {
		if other != job.server && other.speedReportCount >= slowReportCount {
			return false
		}
	}
	return cell.scheduler.HasAlternativeServer(job.ID)
}
