package executor

import (
	"fmt"
	"time"

	"lengthwise/internal/request"
)

var (
	errDiskFull = &request.RefusedError{
		Cause: "disk_full", Reason: "gateway disk is nearly full", RetryAfter: 30 * time.Second,
	}
	errDraining = &request.RefusedError{
		Cause: "draining", RetryAfter: 2 * time.Second,
		Reason: "the replica that would run it is shutting down, and it cannot be continued on another",
	}
	errPartitionDraining = &request.RefusedError{
		Cause: "draining", Reason: "the partition that has the model's servers is being drained", RetryAfter: 2 * time.Second,
	}
	errFileLimit = &request.RefusedError{
		Cause: "open_files", Reason: "gateway is near its limit of open files", RetryAfter: 2 * time.Second,
	}
	errLiveMemory = &request.RefusedError{
		Cause: "live_memory_full", RetryAfter: 2 * time.Second,
		Reason: "the gateway replica that would run it has reached limits.max_live_bytes",
	}
	errNoSpareMemory = &request.RefusedError{
		Cause: request.CauseNoSpareSlot, RetryAfter: 30 * time.Second,
		Reason: "low-priority requests may use only half of limits.max_live_bytes",
	}
	errBacklog = &request.RefusedError{
		Cause: "replication_backlog", RetryAfter: time.Second,
		Reason: fmt.Sprintf("replication is behind: commits keep lagging by over %s, or over %d MiB are uncommitted",
			backlogAge, maxUnappliedBytes>>20),
	}
)

func newRefusalReply(refusal *request.RefusedError) *Reply {
	return &Reply{
		Status: ReplyStatus_REFUSED, RefusalCause: refusal.Cause, RefusalReason: refusal.Reason,
		RetryAfter: int64(refusal.RetryAfter),
	}
}
