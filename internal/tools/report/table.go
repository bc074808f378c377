package report

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"lengthwise/internal/tools/workload"
)

// Format returns the figure with its unit, rounded for reading.
func (unit Unit) Format(figure Figure) string {
	switch {
	case figure.IsInfinite():
		return "inf"
	case unit == UnitCount:
		return fmt.Sprintf("%.0f", figure)
	case unit == UnitShare:
		return fmt.Sprintf("%.2f%%", 100*figure)
	case unit == UnitRatio:
		return fmt.Sprintf("%.3f", figure)
	case math.Abs(float64(figure)) < 1:
		return fmt.Sprintf("%.2f ms", 1000*figure)
	}
	return fmt.Sprintf("%.2f s", figure)
}

// FormatVerdict returns the word that tables print for a check.
func FormatVerdict(passed bool) string {
	if passed {
		return "pass"
	}
	return "FAIL"
}

// FormatTitle names the workload, the system under test and the time scale.
func (report *Report) FormatTitle() string {
	title := report.Workload
	if report.Label != "" {
		title += ", " + report.Label
	}
	if report.TimeScale != 1 {
		title += fmt.Sprintf(", all times divided by %g", report.TimeScale)
	}
	return title
}

func formatP99Wait(waits Distribution) string {
	if waits.Count == 0 {
		return "not measured"
	}
	return UnitSeconds.Format(waits.P99)
}

func (report *Report) buildTables() [][][]string {
	if len(report.Minutes) == 0 {
		return [][][]string{report.buildClassRows(), report.buildGuardRows()}
	}
	return [][][]string{report.buildClassRows(), report.buildMinuteRows(), report.buildGuardRows()}
}

// buildClassRows returns a header and one row per class that has requests.
func (report *Report) buildClassRows() [][]string {
	rows := [][]string{{
		"class", "requests", "refused", "failed", "wait p50", "wait p99", "wait p99.9", "wait max",
		"slowdown mean", "slowdown p99", "pause p99", "preemptions each",
	}}
	for class := range classCount {
		figures := report.GetClass(class)
		if figures.RequestCount == 0 {
			continue
		}
		preemptions := "-"
		if report.Pool != nil {
			preemptions = UnitRatio.Format(computeShare(figures.PreemptionCount, figures.RequestCount-figures.RefusedCount))
		}
		wait := figures.AddedWait
		rows = append(rows, []string{
			class.String(), fmt.Sprint(figures.RequestCount), fmt.Sprint(figures.RefusedCount), fmt.Sprint(figures.FailedCount),
			UnitSeconds.Format(wait.P50), UnitSeconds.Format(wait.P99), UnitSeconds.Format(wait.P999), UnitSeconds.Format(wait.Max),
			UnitRatio.Format(figures.Slowdown.Mean), UnitRatio.Format(figures.Slowdown.P99), UnitSeconds.Format(figures.LongestPause.P99), preemptions,
		})
	}
	return rows
}

// buildGuardRows returns a header and one row per guard.
func (report *Report) buildGuardRows() [][]string {
	rows := [][]string{{"guard", "actual", "limit", "verdict"}}
	for _, guard := range report.Guards {
		limit := string(guard.Comparison) + " " + guard.Unit.Format(guard.Limit)
		rows = append(rows, []string{guard.Name, guard.Unit.Format(guard.Actual), limit, FormatVerdict(guard.Passed)})
	}
	return rows
}

// WriteTable writes the class figures, the guards and the short p99 added wait as aligned text.
func (report *Report) WriteTable(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "workload: %s\n\n", report.FormatTitle())
	for _, rows := range report.buildTables() {
		for _, row := range rows {
			fmt.Fprintln(table, strings.Join(row, "\t"))
		}
		fmt.Fprintln(table)
	}
	if report.HeadGaps.Count > 0 {
		fmt.Fprintf(table, "time between two chunks: %s in the first %d tokens; %s later\n",
			report.HeadGaps, HeadTokenCount, report.LaterGaps)
	}
	if lag := report.SendLag; lag.Max > 0 {
		fmt.Fprintf(table, "load generator lag, included in the waits: p50 %s, p99 %s, max %s\n",
			UnitSeconds.Format(lag.P50), UnitSeconds.Format(lag.P99), UnitSeconds.Format(lag.Max))
	}
	if lateness := report.ServerLateness; lateness.Count > 0 {
		fmt.Fprintf(table, "simulated servers' lateness, included in the waits: p50 %s, p99 %s, max %s\n",
			UnitSeconds.Format(lateness.P50), UnitSeconds.Format(lateness.P99), UnitSeconds.Format(lateness.Max))
	}
	for _, warning := range report.ListWarnings() {
		fmt.Fprintln(table, "warning:", warning)
	}
	if workload.IsClosedLoop(report.Workload) || report.Throughput.CachedInputShare > 0 {
		fmt.Fprintf(table, "throughput: %s\n", report.Throughput)
	}
	if report.LargePromptWait.Count > 0 {
		fmt.Fprintf(table, "short p99 wait by prompt size: %s up to 32 KB, %s above\n",
			formatP99Wait(report.SmallPromptWait), formatP99Wait(report.LargePromptWait))
	}
	fmt.Fprintf(table, "short p99 added wait: %s (guards: %s)\n", formatP99Wait(report.Short.AddedWait), FormatVerdict(report.MeetsGuards()))
	return table.Flush()
}
