//go:build faults && linux

package faults

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"text/tabwriter"
	"time"

	"lengthwise/internal/testing/lateattempt"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const (
	maxReportedErrorCount = 10
	// lateAttemptTolerance covers the wait for a CPU between a runner's last check and the server's read.
	lateAttemptTolerance = time.Second
)

// kindFigures accumulates what clients observed from each injection of one fault kind until the next fault.
type kindFigures struct {
	stallTarget      time.Duration
	keepsGenerations bool
	// stall is the longest gap between two tokens, and addedWait the longest added
	// wait for the first. Both cover only short replies, which are never preempted, and stall no pinned ones.
	stall, addedWait, recovery time.Duration
	stalledRequest             string

	injectionCount, acceptedCount, refusedCount, errorCount, lostSchemaCount int
	// repeatedCount counts the short replies that lost an attempt and so paid for a second prefill.
	repeatedCount int
}

// verdict is a history.Recorder that checks one run at a time and attributes its requests to faults.
type verdict struct {
	*checker.Checker
	h            *harness
	figures      map[string]*kindFigures
	runStartTime time.Time
	// disconnectTimes holds, by nonce, when a gateway or sidecar last closed an attempt that had a slot.
	disconnectTimes map[uint64]time.Time

	unexpectedErrorCount int
	// refusalCounts is keyed by the message of the 429.
	refusalCounts map[string]int
}

func (h *harness) readAttempts() []simserver.AttemptRecord {
	records, err := h.ReadAttempts()
	h.requireNoError(err)
	return records
}

func (h *harness) checkHistories() {
	var attempts checker.AttemptIndex
	v, records := newVerdict(h), h.readAttempts()
	if err := lateattempt.Check(records, lateAttemptTolerance, h.couldDelayAttempts); err != nil {
		h.t.Error(err)
	}
	for _, record := range records {
		attempts.AddRecord(record)
		if record.Outcome == simserver.OutcomeDisconnected && record.StartTime != 0 {
			v.disconnectTimes[record.Nonce] = time.Unix(0, record.EndTime)
		}
	}
	paths, err := filepath.Glob(filepath.Join(h.Directory, "*"+historySuffix))
	h.requireNoError(err)
	var acceptedCount, continuationCount, retryCount, violationCount int
	var longestGap checker.Maximum
	for _, path := range paths {
		v.Checker = checker.New(&attempts, checker.Options{FaultsInjected: true, Outages: v.h.outages})
		h.requireNoError(history.ReadFiles([]string{path}, v))
		result := v.BuildResult()
		if result.CountViolations()+result.UnloggedCount > 0 {
			h.t.Errorf("%s, started at %s:\n%s", filepath.Base(path), v.runStartTime.Format(time.StampMilli), result)
		}
		if result.LongestGap.Duration > longestGap.Duration {
			longestGap = result.LongestGap
		}
		acceptedCount += result.AcceptedCount
		continuationCount += result.ContinuationCount
		retryCount += result.RetryCount + result.DuplicateCount
		violationCount += result.CountViolations()
	}
	h.t.Logf("%d faults, %d accepted requests, %d continuations, %d retries, %d broken promises, %d unexplained errors\n%s",
		len(h.injections), acceptedCount, continuationCount, retryCount, violationCount, v.unexpectedErrorCount, v.formatTable())
	h.t.Logf("longest gap in any reply, pauses included: %s", longestGap)
	for message, count := range v.refusalCounts {
		h.t.Logf("%d refusals: %s", count, message)
	}
	v.checkFigures()
}

// couldDelayAttempts reports whether, in a period, a process was paused or a replica was cut off from the servers.
// The period of a fault lasts until the next one, because TCP retransmits late.
func (h *harness) couldDelayAttempts(_ string, startTime, endTime time.Time) bool {
	for index, current := range h.injections {
		name, isLast := current.kind.name, index == len(h.injections)-1
		holdsBytes := strings.Contains(name, "pause") || name == "partition-from-servers"
		if holdsBytes && current.startTime.Before(endTime) && (isLast || startTime.Before(h.injections[index+1].startTime)) {
			return true
		}
	}
	return false
}

func newVerdict(h *harness) *verdict {
	v := &verdict{h: h, figures: map[string]*kindFigures{}, refusalCounts: map[string]int{}}
	v.disconnectTimes = map[uint64]time.Time{}
	for _, injection := range h.injections {
		kind := injection.kind
		if v.figures[kind.name] == nil {
			v.figures[kind.name] = &kindFigures{stallTarget: kind.stallTarget, keepsGenerations: kind.keepsGenerations()}
		}
		figures := v.figures[kind.name]
		figures.injectionCount++
		figures.recovery = max(figures.recovery, injection.recoveryTime.Sub(injection.repairTime))
	}
	return v
}

// RecordHeader implements history.Recorder.
func (v *verdict) RecordHeader(header *history.Header) error {
	v.runStartTime = time.Unix(0, header.StartUnixNanos)
	return v.Checker.RecordHeader(header)
}

// RecordRequest implements history.Recorder.
func (v *verdict) RecordRequest(request *history.Request) error {
	client, acceptance := request.Clients[0], request.FindAcceptance()
	if acceptance != nil {
		v.findFigures(acceptance.ResponseTime).acceptedCount++
	}
	v.countRepeatedPrefill(request)
	switch {
	case client.Ending == history.Ending_REFUSED:
		v.findFigures(client.EndTime).refusedCount++
		v.refusalCounts[client.Exchanges[len(client.Exchanges)-1].Error]++
	case request.IsLostSchemaReply(client) && isPinned(request) && !v.isPlannedStop(request):
		v.findFigures(client.EndTime).lostSchemaCount++
	case client.Ending != history.Ending_COMPLETED:
		v.recordError(request)
	case !client.StoppedReading && report.ClassifyLength(int(request.OutputTokenCount)) == report.ClassShort:
		if figures, gap := v.findFigures(client.LongestGapEndTime), time.Duration(client.LongestGapDuration); gap > figures.stall && !isPinned(request) {
			figures.stall, figures.stalledRequest = gap, acceptance.GetRequestId()
		}
		if figures := v.findFigures(client.FirstTokenTime); !request.IsCallOnly() {
			figures.addedWait = max(figures.addedWait, time.Duration(client.FirstTokenTime-request.ScheduledTime-request.IdleFirstTokenDuration))
		}
	}
	return v.Checker.RecordRequest(request)
}

// countRepeatedPrefill covers only keyed short replies, which neither a preemption nor the lack of a reader stops.
func (v *verdict) countRepeatedPrefill(request *history.Request) {
	disconnectTime, wasDisconnected := v.disconnectTimes[request.Nonce]
	if !wasDisconnected || !request.Keyed || report.ClassifyLength(int(request.OutputTokenCount)) != report.ClassShort {
		return
	}
	figures := v.findFigures(int64(disconnectTime.Sub(v.runStartTime)))
	if figures.repeatedCount++; figures.keepsGenerations && figures.repeatedCount <= maxReportedErrorCount {
		v.h.t.Logf("request %q lost an attempt at %s",
			request.FindAcceptance().GetRequestId(), disconnectTime.Format(time.StampMilli))
	}
}

// recordError permits an accepted request to end in start_timeout if an outage lasted until its deadline.
// The outages here leave the servers running, so they excuse no other error.
func (v *verdict) recordError(request *history.Request) {
	client, acceptance := request.Clients[0], request.FindAcceptance()
	if acceptance == nil && !request.Keyed {
		return // A client that has neither a key nor an ID cannot retry safely.
	}
	v.findFigures(client.EndTime).errorCount++
	startTime, endTime := v.convertOffset(request.ScheduledTime), v.convertOffset(client.EndTime)
	options := checker.Options{Outages: v.h.outages}
	if client.ErrorCode == "start_timeout" && options.ExplainsError(client.ErrorCode, startTime, endTime) {
		return
	}
	if v.unexpectedErrorCount++; v.unexpectedErrorCount <= maxReportedErrorCount {
		v.h.t.Errorf("request %q (nonce %d) ended at %s in an error that no outage explains: %s",
			acceptance.GetRequestId(), request.Nonce, endTime.Format(time.StampMilli), client.DescribeEnding())
	}
}

// isPinned reports whether the request cannot move to another server once it has started, and so waits for a silent one.
func isPinned(request *history.Request) bool {
	return workload.Kind(request.Kind) == workload.KindSchema && *engineName != simserver.EngineLlamaCpp
}

// isPlannedStop reports whether the request ended during a SIGTERM that had to let it complete.
func (v *verdict) isPlannedStop(request *history.Request) bool {
	figures := v.findFigures(request.Clients[0].EndTime)
	return figures == v.figures["terminate-cell"] || figures == v.figures["sidecar-terminate"]
}

func (v *verdict) convertOffset(offset int64) time.Time {
	return v.runStartTime.Add(time.Duration(offset))
}

// findFigures returns the figures of the last fault that began before offset. Those of the warm-up are discarded.
func (v *verdict) findFigures(offset int64) *kindFigures {
	injections, eventTime := v.h.injections, v.convertOffset(offset)
	index := sort.Search(len(injections), func(index int) bool { return injections[index].startTime.After(eventTime) })
	if index == 0 {
		return &kindFigures{}
	}
	return v.figures[injections[index-1].kind.name]
}

func (figures *kindFigures) missesTarget() bool {
	return figures.stallTarget > 0 && figures.stall > figures.stallTarget
}

func (v *verdict) formatTable() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\tcount\taccepted\trefused\terrors\tlost schema\trepeated\t"+
		"added wait ms\trecovery ms\tstall ms\ttarget ms\t")
	for _, name := range slices.Sorted(maps.Keys(v.figures)) {
		figures, remark := v.figures[name], ""
		if figures.missesTarget() {
			remark = "missed by " + figures.stalledRequest
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%s\n",
			name, figures.injectionCount, figures.acceptedCount,
			figures.refusedCount, figures.errorCount, figures.lostSchemaCount, figures.repeatedCount,
			figures.addedWait.Milliseconds(), figures.recovery.Milliseconds(),
			figures.stall.Milliseconds(), figures.stallTarget.Milliseconds(), remark)
	}
	v.h.requireNoError(table.Flush())
	return text.String()
}

func (v *verdict) checkFigures() {
	for name, figures := range v.figures {
		if figures.acceptedCount == 0 {
			v.h.t.Errorf("%s: no request was accepted", name)
		}
		if figures.keepsGenerations && figures.repeatedCount+figures.lostSchemaCount > 0 {
			v.h.t.Errorf("%s: %d short replies repeated their prefill and %d schema replies were lost, expected none",
				name, figures.repeatedCount, figures.lostSchemaCount)
		}
		if *enforceStalls && figures.missesTarget() {
			v.h.t.Errorf("%s: stall=%s, expected at most %s", name, figures.stall, figures.stallTarget)
		}
	}
}
