// Package history defines what the load generator's clients observed, and its
// file format. A file is written and read one request at a time, so a history of
// millions of requests never has to fit in memory.
package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/workload"
)

// Recorder receives a history: one header, then its requests in any order. Calls are never concurrent.
type Recorder interface {
	RecordHeader(*Header) error
	RecordRequest(*Request) error
}

// History is a Recorder that keeps everything in memory.
type History struct {
	Header   *Header
	Requests []*Request
}

// RecordHeader implements Recorder.
func (history *History) RecordHeader(header *Header) error {
	history.Header = header
	return nil
}

// RecordRequest implements Recorder.
func (history *History) RecordRequest(request *Request) error {
	history.Requests = append(history.Requests, request)
	return nil
}

// ReportRecorder is a Recorder that keeps only what a report needs.
type ReportRecorder struct{ collector *report.Collector }

// RecordHeader implements Recorder.
func (recorder *ReportRecorder) RecordHeader(header *Header) error {
	recorder.collector = report.NewCollector(header.BuildReportOptions())
	return nil
}

// RecordRequest implements Recorder.
func (recorder *ReportRecorder) RecordRequest(request *Request) error {
	if sample, ok := request.BuildSample(); ok {
		recorder.collector.Add(sample)
	}
	return nil
}

// BuildReport returns the figures and the guards that need no server log.
func (recorder *ReportRecorder) BuildReport() *report.Report {
	return recorder.collector.BuildReport(report.Evidence{})
}

// BuildReportOptions describes the run to a report collector.
func (header *Header) BuildReportOptions() report.Options {
	return report.Options{
		Workload: header.Workload, Label: header.Label, LoadFactor: header.LoadFactor,
		TimeScale: header.TimeScale, WarmUp: time.Duration(header.WarmUpEndTime),
		ArrivalEnd: time.Duration(header.ArrivalEndTime),
		MaxPause:   time.Minute, // A time scale does not divide a real gateway's default.
	}
}

func (header *Header) describeRun() string {
	return fmt.Sprintf("workload=%s seed=%d scale=%g load=%g time_scale=%g partitions=%d",
		header.Workload, header.Seed, header.Scale, header.LoadFactor, header.TimeScale, header.PartitionCount)
}

// IsTerminal reports whether the client received the request's terminal result.
func (client *Client) IsTerminal() bool {
	return client.Ending == Ending_COMPLETED || client.Ending == Ending_EXPLICIT_ERROR
}

// DescribeEnding says how the client ended and why.
func (client *Client) DescribeEnding() string {
	parts := []string{strings.ToLower(strings.ReplaceAll(client.Ending.String(), "_", " ")), client.ErrorCode, client.StreamDefect}
	if !client.IsTerminal() && len(client.Exchanges) > 0 {
		last := client.Exchanges[len(client.Exchanges)-1]
		if last.HttpStatus != 0 {
			parts = append(parts, fmt.Sprintf("HTTP %d", last.HttpStatus))
		}
		parts = append(parts, last.Error)
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ": ")
}

// FindAcceptance returns the exchange that first returned a request ID to any client, or nil.
func (request *Request) FindAcceptance() *Exchange {
	var first *Exchange
	for exchange := range request.IterateExchanges {
		if exchange.RequestId != "" && (first == nil || exchange.ResponseTime < first.ResponseTime) {
			first = exchange
		}
	}
	return first
}

// IsCallOnly reports whether the whole reply is a tool call.
func (request *Request) IsCallOnly() bool {
	return request.CallTokenCount > 0 && request.CallTokenCount == request.OutputTokenCount
}

// IsLostSchemaReply reports whether client got the one error that a tolerated fault may cause:
// the loss of a reply under a schema after its first token, which most engines cannot continue.
func (request *Request) IsLostSchemaReply(client *Client) bool {
	return workload.Kind(request.Kind) == workload.KindSchema && client.Ending == Ending_EXPLICIT_ERROR &&
		client.ErrorCode == "server_lost" && client.TokenCount > 0
}

// IterateExchanges yields the exchanges of every client.
func (request *Request) IterateExchanges(yield func(*Exchange) bool) {
	for _, client := range request.Clients {
		for _, exchange := range client.Exchanges {
			if !yield(exchange) {
				return
			}
		}
	}
}

// BuildSample returns the first client's measurements. A stream with a defect counts as
// failed. It returns false if the latencies are meaningless because the client stopped reading.
func (request *Request) BuildSample() (report.Sample, bool) {
	client := request.Clients[0]
	sample := report.Sample{
		Offset:           time.Duration(request.ScheduledTime),
		OutputTokenCount: int(request.OutputTokenCount),
		PromptTokenCount: int(request.PromptTokenCount),
		LooksLong:        request.LooksLong,
		Kind:             workload.Kind(request.Kind),
		IsCallOnly:       request.IsCallOnly(),
		Outcome:          report.Failed,
		FirstToken:       time.Duration(client.FirstTokenTime - request.ScheduledTime),
		Completion:       time.Duration(client.EndTime - request.ScheduledTime),
		IdleFirstToken:   time.Duration(request.IdleFirstTokenDuration),
		IdleCompletion:   time.Duration(request.IdleCompletionDuration),
		LongestPause:     time.Duration(client.LongestGapDuration),
		InputTokenCount:  int(client.InputTokenCount),
		CachedTokenCount: int(client.CachedTokenCount),
	}
	if report.ClassifyLength(sample.OutputTokenCount) == report.ClassShort && !client.StoppedReading {
		sample.Stall, sample.StallEndOffset = time.Duration(client.LongestGapDuration), time.Duration(client.LongestGapEndTime)
	}
	if len(client.Exchanges) == 1 {
		sample.HeadGaps, sample.LaterGaps = client.HeadGapCounts, client.LaterGapCounts
	}
	if len(client.Exchanges) > 0 {
		sample.SendLag = time.Duration(client.Exchanges[0].SendTime - request.ScheduledTime)
	}
	switch {
	case client.StreamDefect != "":
	case client.Ending == Ending_REFUSED:
		sample.Outcome = report.Refused
	case client.Ending == Ending_INTERRUPTED:
		sample.Outcome = report.Abandoned
	case client.Ending == Ending_COMPLETED:
		sample.Outcome = report.Completed
	}
	return sample, !client.StoppedReading || sample.Outcome != report.Completed
}

// shiftTimes adds offset to every time of the request.
func (request *Request) shiftTimes(offset int64) {
	request.ScheduledTime += offset
	for _, client := range request.Clients {
		client.FirstTokenTime += offset
		client.EndTime += offset
		client.LongestGapEndTime += offset
	}
	for exchange := range request.IterateExchanges {
		exchange.SendTime += offset
		exchange.ResponseTime += offset
		exchange.EndTime += offset
	}
}
