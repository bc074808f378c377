package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// checkAfterRepair runs every check that follows the last round, and stops the cluster.
func (c *cluster) checkAfterRepair() {
	c.clients.Wait()
	c.checkNoError(waitUntilSuccess(c.checkSlotsFree))
	if c.LosesMajority {
		// These reads also repair the damage of earlier faults, so the survivors have intact copies.
		c.checkStoredResults()
		c.loseMajorityUnderLoad()
	}
	c.checkServesAgain()
	c.checkStoredResults()
	c.stopAll()
	c.checkPromises()
}

func (c *cluster) checkStoredResults() {
	for _, stream := range c.apiStreams.streams {
		c.clients.Go(func() { c.checkNoError(c.checkStream(stream)) })
	}
	for _, recorded := range c.histories {
		for _, request := range recorded.Requests {
			c.clients.Go(func() { c.checkNoError(c.checkResult(recorded.Header, request)) })
		}
		c.checkNoError(c.checkDrained(recorded))
	}
	c.clients.Wait()
}

func (c *cluster) fetchCells() (cells []cell.CellStatus, err error) {
	for _, r := range c.replicas {
		status, err := r.fetchStatus()
		if err != nil {
			return nil, err
		}
		cells = append(cells, status.Cells...)
	}
	return cells, nil
}

// checkRecovered requires ready replicas and no ejected server, so that the faults of two rounds do not add up.
func (c *cluster) checkRecovered() error {
	cells, err := c.fetchCells()
	for _, hosted := range cells {
		for _, status := range hosted.Servers {
			if status.State != cell.ServerHealthy {
				// An ejected server is readmitted only by a request that it completes.
				var trialError error
				for index := 0; index < max(1, c.PartitionCount); index++ { // A replica prefers its own partition.
					_, trialError = c.fetchBody(c.replicas[index*c.ReplicaCount].buildShortRequest(), callTimeout)
				}
				return errors.Join(fmt.Errorf("%s has state=%s, expected it in service", status.URL, status.State), trialError)
			}
		}
	}
	return cmp.Or(err, c.checkReady())
}

func (c *cluster) checkSlotsFree() error {
	if err := c.checkRecovered(); err != nil {
		return err
	}
	for _, s := range c.servers {
		if status := s.process.GetStatus(); status.RunningCount+status.ReleasingCount+status.QueuedCount > 0 {
			return fmt.Errorf("%s has status=%+v, expected no attempt", s.name, status)
		}
	}
	var slots cell.SlotCounts
	cells, err := c.fetchCells()
	for _, hosted := range cells {
		if hosted.RunningCount+hosted.QueuedCount+hosted.PausedCount > 0 {
			return fmt.Errorf("cell has status=%+v, expected no job", hosted)
		}
		slots.AddCounts(hosted.Slots)
	}
	if expected := (cell.SlotCounts{Free: c.ServerCount * c.SlotCount}); err == nil && slots != expected {
		return fmt.Errorf("cells have slots=%+v, expected %+v", slots, expected)
	}
	return err
}

func (c *cluster) checkServesAgain() {
	rows := make([]workload.TraceRow, 10)
	for index := range rows {
		rows[index] = workload.TraceRow{Offset: time.Duration(index) * pollInterval, InputTokenCount: 10, OutputTokenCount: 5}
	}
	recorded := c.startTrace(c.Seed, rows)
	c.clients.Wait()
	for _, request := range recorded.Requests {
		if client := request.Clients[0]; client.Ending != history.Ending_COMPLETED {
			c.checkNoError(fmt.Errorf("request to the repaired cluster ended as %q, expected completed", client.DescribeEnding()))
		}
	}
}

// checkResult requires the same stored result on every replica, and permits an error only during
// an outage, or for a pinned reply whose generation a fault could end.
func (c *cluster) checkResult(header *history.Header, request *history.Request) error {
	acceptance, client := request.FindAcceptance(), request.Clients[0]
	if acceptance == nil {
		// A client that has neither a key nor an ID cannot retry safely.
		if request.Keyed && client.Ending != history.Ending_REFUSED {
			return fmt.Errorf("keyed request with nonce=%d ended as %q, expected an ID or a refusal", request.Nonce, client.DescribeEnding())
		}
		return nil
	}
	result, err := c.fetchCommonResult(acceptance.RequestId)
	for _, client := range request.Clients {
		startTime, endTime := time.Unix(0, header.StartUnixNanos+request.ScheduledTime), time.Unix(0, header.StartUnixNanos+client.EndTime)
		isLostReply := request.IsLostSchemaReply(client) && c.Engine != simserver.EngineLlamaCpp
		isExcused := c.isExplainedByOutage(acceptance.RequestId, client.ErrorCode, startTime, endTime) ||
			isLostReply && overlapsAny(c.lossPeriods, startTime, endTime)
		if client.Ending == history.Ending_EXPLICIT_ERROR && !isExcused {
			return fmt.Errorf("request failed with code=%s, which no outage explains: %s", client.ErrorCode, result)
		}
	}
	return err
}

// checkDrained permits only a schema reply that had begun and cannot be continued to outlast drainTimeout, while its tokens arrive.
func (c *cluster) checkDrained(recorded *history.History) error {
	var lastArrivalTime int64
	for _, request := range recorded.Requests {
		lastArrivalTime = max(lastArrivalTime, request.ScheduledTime)
	}
	deadline := lastArrivalTime + int64(drainTimeout)
	for _, request := range recorded.Requests {
		for _, client := range request.Clients {
			isPinned := workload.Kind(request.Kind) == workload.KindSchema && c.Engine != simserver.EngineLlamaCpp &&
				client.TokenCount > 0 && client.FirstTokenTime <= deadline
			isProgressing := client.LongestGapDuration < int64(drainTimeout) &&
				client.EndTime <= deadline+int64(client.TokenCount)*int64(slowestTokenInterval)
			if client.EndTime > deadline && (!isPinned || !isProgressing) {
				return fmt.Errorf("request with nonce=%d ended %s after the last arrival, expected at most %s",
					request.Nonce, time.Duration(client.EndTime-lastArrivalTime), drainTimeout)
			}
		}
	}
	return nil
}

// isExplainedByOutage requires that the outage lasted until the request's deadline or its last attempt.
func (c *cluster) isExplainedByOutage(requestID, errorCode string, startTime, endTime time.Time) bool {
	outages := map[string][]checker.Interval{"start_timeout": c.outages, "attempts_exhausted": c.serverOutages}
	options := checker.Options{Outages: outages[errorCode]}
	if errorCode == "attempts_exhausted" {
		var last simserver.AttemptRecord
		for _, record := range c.readAttempts() {
			if record.RequestID == requestID && record.AttemptNumber > last.AttemptNumber {
				last, startTime = record, time.Unix(0, record.ArrivalTime)
			}
		}
	}
	return options.ExplainsError(errorCode, startTime, endTime)
}

func overlapsAny(periods []checker.Interval, startTime, endTime time.Time) bool {
	return slices.ContainsFunc(periods, func(period checker.Interval) bool {
		return period.Overlaps(startTime, endTime)
	})
}

func (c *cluster) fetchCommonResult(requestID string) (expected []byte, err error) {
	for _, r := range c.replicas {
		var actual []byte
		var isExpired bool
		// This read may be the first to find a corrupt block. The replica then restarts and catches up.
		if err := waitUntilSuccess(func() error {
			reply, err := c.sendCall(httpCall{address: r.Listen, path: requestsPath + requestID}, callTimeout)
			actual, isExpired = reply.body, c.isExpiry(reply.statusCode)
			if err == nil && reply.statusCode != http.StatusOK && !isExpired {
				err = fmt.Errorf("%s has status=%d for %s, expected 200: %s", r.Name, reply.statusCode, requestID, reply.body)
			}
			return err
		}); err != nil || isExpired {
			return nil, err
		}
		if expected != nil && !bytes.Equal(actual, expected) {
			return nil, fmt.Errorf("%s has result %s, expected %s", r.Name, actual, expected)
		}
		expected = actual
	}
	return expected, nil
}

func (c *cluster) checkPromises() {
	records := c.removeForgottenAttempts(c.readAttempts())
	var total checker.Result
	for _, recorded := range c.histories {
		result := checker.Check(recorded, records, checker.Options{FaultsInjected: true, Outages: c.outages, SlotCount: c.SlotCount})
		if result.CountViolations()+result.UnloggedCount > 0 {
			c.checkNoError(fmt.Errorf("load that started at %s broke a promise:\n%s", formatTime(time.Unix(0, recorded.Header.StartUnixNanos)), result))
			c.logAttempts(records, result.String())
		}
		total.AcceptedCount += result.AcceptedCount
		total.CompletedCount += result.CompletedCount
		total.RefusedCount += result.RefusedCount
		total.ContinuationCount += result.ContinuationCount
		total.LateAttemptCount += result.LateAttemptCount
	}
	c.t.Logf("summary: faults=%d accepted=%d completed=%d refused=%d continuations=%d late_attempts=%d "+
		"contended_operations=%d virtual_time=%s",
		c.faultCount.Load(), total.AcceptedCount, total.CompletedCount, total.RefusedCount, total.ContinuationCount,
		total.LateAttemptCount, c.operations.countOperations(), formatTime(time.Now()))
}

// logAttempts logs the server records of every request whose nonce occurs in report.
func (c *cluster) logAttempts(records []simserver.AttemptRecord, report string) {
	for _, record := range records {
		if strings.Contains(report, fmt.Sprintf("nonce=%d)", record.Nonce)) {
			c.t.Logf("arrived at %s: %+v", formatTime(time.Unix(0, record.ArrivalTime)), record)
		}
	}
}
