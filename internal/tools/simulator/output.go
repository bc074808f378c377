package simulator

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/workload"
)

// countUnserved returns the refused and failed requests of all length classes.
func (result *Result) countUnserved() (refusedCount, failedCount int) {
	for _, class := range []*report.ClassFigures{&result.Short, &result.Medium, &result.Long, &result.ReportReplies} {
		refusedCount += class.RefusedCount
		failedCount += class.FailedCount
	}
	return refusedCount, failedCount
}

// describeGuards returns the verdict, followed by the name and value of each failed guard.
func (result *Result) describeGuards() string {
	parts := []string{report.FormatVerdict(result.MeetsGuards())}
	for _, guard := range result.Guards {
		if !guard.Passed {
			parts = append(parts, guard.Name+" "+guard.Unit.Format(guard.Actual))
		}
	}
	return strings.Join(parts, "; ")
}

func formatShare(count, totalCount int) string {
	if count == 0 {
		return "0"
	}
	return report.UnitShare.Format(report.Figure(count) / report.Figure(totalCount))
}

// describeExtras returns the figures of optional parts of the model, each after a separator.
func (result *Result) describeExtras() (text string) {
	if result.PeakCacheShare > 0 {
		text += "; peak KV cache use " + report.UnitShare.Format(report.Figure(result.PeakCacheShare))
	}
	if result.RefusalDelayP99Seconds > 0 {
		text += fmt.Sprintf("; p99 of %s until a refusal, and of %s until a served short reply",
			report.UnitSeconds.Format(report.Figure(result.RefusalDelayP99Seconds)),
			report.UnitSeconds.Format(report.Figure(result.ServedWaitP99Seconds)))
	}
	if batch := result.Batch; batch != nil {
		text += fmt.Sprintf("; batch work: %.0f tokens a second in %.1f%% of the idle slot time, %.1f%% wasted",
			batch.TokenRate, 100*batch.FilledShare, 100*batch.WastedShare)
	}
	if result.RetriedCount > 0 {
		text += fmt.Sprintf("; %s of %d retrying clients admitted", formatShare(result.RetryAdmittedCount, result.RetriedCount), result.RetriedCount)
	}
	return text
}

// WriteTable writes one result in full, or one row for each of several results.
func WriteTable(writer io.Writer, results ...*Result) error {
	formatSeconds := report.UnitSeconds.Format
	if len(results) == 1 {
		result := results[0]
		if err := result.WriteTable(writer); err != nil {
			return err
		}
		_, err := fmt.Fprintf(writer, "%d servers; longest wait for a first slot %s%s\n",
			result.ServerCount, formatSeconds(report.Figure(result.LongestWaitSeconds)), result.describeExtras())
		return err
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	if len(results) > 0 && workload.IsClosedLoop(results[0].Workload) {
		writeThroughputRows(table, results)
		return table.Flush()
	}
	fmt.Fprintln(table, "\t\t\tshort wait\tlongest\trefused\treport slowdown\treport\tpreemptions\tbusy while\trepeated\t")
	fmt.Fprintln(table, "policy\tseed\tservers\tp99 / p99.9\twait\tshort / report\tmean / p99\tpause p99\tper report\twork waits\tprefill\tguards")
	for _, result := range results {
		short, reports := &result.Short, &result.ReportReplies
		fmt.Fprintf(table, "%s\t%d\t%d\t%s / %s\t%s\t%s / %s\t%.2f / %.2f\t%.0f s\t%.1f\t%.1f%%\t%.2f%%\t%s\n",
			result.Label, result.Seed, result.ServerCount, formatSeconds(short.AddedWait.P99), formatSeconds(short.AddedWait.P999),
			formatSeconds(report.Figure(result.LongestWaitSeconds)),
			formatShare(short.RefusedCount, short.RequestCount), formatShare(reports.RefusedCount, reports.RequestCount),
			reports.Slowdown.Mean, reports.Slowdown.P99, reports.LongestPause.P99,
			float64(reports.PreemptionCount)/float64(max(1, reports.CompletedCount)),
			100*result.Pool.BusyShareWhileWaiting, 100*result.Pool.RepeatedPrefillShare, result.describeGuards()+result.describeExtras())
	}
	return table.Flush()
}

// writeThroughputRows compares the results of a closed-loop workload.
func writeThroughputRows(table io.Writer, results []*Result) {
	formatSeconds := report.UnitSeconds.Format
	fmt.Fprintln(table, "\t\t\ttokens\tcached\trepeated\tshort wait\trefused\treport\t")
	fmt.Fprintln(table, "policy\tseed\tservers\ta second\tinput\tprefill\tp50 / p99\tshort / report\tslowdown p99\tguards")
	for _, result := range results {
		short, reports, throughput := &result.Short, &result.ReportReplies, &result.Throughput
		fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.1f%%\t%.2f%%\t%s / %s\t%s / %s\t%.2f\t%s\n",
			result.Label, result.Seed, result.ServerCount, throughput.TokenRate, 100*throughput.CachedInputShare,
			100**cmp.Or(throughput.RepeatedPrefillShare, new(0.0)),
			formatSeconds(short.AddedWait.P50), formatSeconds(short.AddedWait.P99),
			formatShare(short.RefusedCount, short.RequestCount), formatShare(reports.RefusedCount, reports.RequestCount),
			reports.Slowdown.P99, result.describeGuards()+result.describeExtras())
	}
}

// WriteFiles writes the results as a JSON array and as one HTML page that begins with conclusions.
// An empty path omits that format.
func WriteFiles(jsonPath, htmlPath string, results []*Result, conclusions ...string) error {
	reports := make([]*report.Report, len(results))
	for index, result := range results {
		labelled := *result.Report
		labelled.Label = fmt.Sprintf("%s, seed %d, %s", result.Label, result.Seed,
			formatServerCount(result.ServerCount))
		reports[index] = &labelled
	}
	return errors.Join(
		report.WriteFile(jsonPath, func(writer io.Writer) error { return json.NewEncoder(writer).Encode(results) }),
		report.WriteFile(htmlPath, func(writer io.Writer) error {
			return report.WriteHTMLWithConclusions(writer, conclusions, reports...)
		}),
	)
}
