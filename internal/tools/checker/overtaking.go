package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// minFreezeDuration is the gap between tokens, beyond a continuation's prefill, from which a stream counts as frozen.
const minFreezeDuration = int64(time.Second)

// overtakingTracker finds the replies that were paused or frozen within their first quantum while a later arrival started.
type overtakingTracker struct {
	starts        []requestStart
	interruptions []interruptedRequest
}

type requestStart struct{ startTime, scheduledTime int64 }

// period is a time interval, relative to the start of the run.
type period struct{ startTime, endTime int64 }

type interruptedRequest struct {
	identity      string
	scheduledTime int64
	periods       []period
}

func (tracker *overtakingTracker) addRequest(request *observedRequest) {
	var periods []period
	for previous, current := range request.iterateStartedAttempts {
		if previous == nil {
			tracker.starts = append(tracker.starts, requestStart{current.getStartTime(), request.ScheduledTime})
		} else if previous.disconnected && request.isInFirstQuantum(previous.prefixTokenCount+previous.outputTokenCount) {
			periods = append(periods, period{previous.getEndTime(), current.getStartTime()})
		}
	}
	client := request.Clients[0]
	if len(request.attempts) == 0 && client.TokenCount > 0 {
		tracker.starts = append(tracker.starts, requestStart{client.FirstTokenTime - request.IdleFirstTokenDuration, request.ScheduledTime})
	}
	frozenDuration := client.LongestGapDuration - request.IdleContinuationDuration
	if frozenDuration >= minFreezeDuration && !client.StoppedReading && request.isInFirstQuantum(client.LongestGapTokenCount) {
		startTime := client.LongestGapEndTime - client.LongestGapDuration
		periods = append(periods, period{startTime, startTime + frozenDuration})
	}
	if len(periods) > 0 {
		tracker.interruptions = append(tracker.interruptions, interruptedRequest{request.describeIdentity(), request.ScheduledTime, periods})
	}
}

func (request *observedRequest) isInFirstQuantum(tokenCount int32) bool {
	return tokenCount > 0 && int(tokenCount) < request.options.QuantumTokenCount
}

// findOvertakenRequests returns the number of overtaken replies and a description of the first few.
func (tracker *overtakingTracker) findOvertakenRequests() (count int, examples []string) {
	slices.SortFunc(tracker.starts, func(left, right requestStart) int { return cmp.Compare(left.startTime, right.startTime) })
	for _, request := range tracker.interruptions {
		index := slices.IndexFunc(request.periods, func(stop period) bool { return tracker.hasLaterStart(stop, request.scheduledTime) })
		if index < 0 {
			continue
		}
		if count++; count <= maxExampleCount {
			stop := request.periods[index]
			examples = append(examples, fmt.Sprintf("%s: stopped at %s for %s",
				request.identity, formatDuration(stop.startTime), formatDuration(stop.endTime-stop.startTime)))
		}
	}
	return count, examples
}

// hasLaterStart reports whether a request that was scheduled after scheduledTime started within stop.
func (tracker *overtakingTracker) hasLaterStart(stop period, scheduledTime int64) bool {
	index, _ := slices.BinarySearchFunc(tracker.starts, stop.startTime, func(start requestStart, target int64) int {
		return cmp.Compare(start.startTime, target)
	})
	for ; index < len(tracker.starts) && tracker.starts[index].startTime < stop.endTime; index++ {
		if tracker.starts[index].scheduledTime > scheduledTime {
			return true
		}
	}
	return false
}
