package demo

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/report"
)

const (
	progressFormat = "%5s  %-35s  %s\n"
	summaryFormat  = "%-42s %12s %12s\n"
	// A progress bar has one character up to 10 ms and barCharactersPerDecade more for each factor of 10.
	barCharactersPerDecade = 4
	maxBarLength           = 13
)

func (c *comparison) printIntroduction(slotCount int) {
	cluster := c.variants[0].cluster
	fmt.Fprintf(c.output, "Two real clusters get the same requests: first come, first served (FCFS) and Lengthwise.\n"+
		"Each has %d gateways and %d simulated servers with %d slots in total.\n"+
		"Servers and arrivals run at %g times real speed. All times below are as measured.\n\n",
		len(cluster.Gateways), len(cluster.Servers), slotCount, c.timeScale)
	for _, current := range c.variants {
		fmt.Fprintf(c.output, "  %-21s %s\n", current.label+" dashboard", current.cluster.Gateways[0].AdminURL)
	}
}

func (c *comparison) printProgressHeader() {
	fmt.Fprint(c.output, "\nOpen requests, and p99 added wait for a short reply's first token (logarithmic bar):\n\n")
	fmt.Fprintf(c.output, progressFormat, "", c.variants[0].label, c.variants[1].label)
}

func formatElapsed(elapsed time.Duration) string { return fmt.Sprintf("%.0f s", elapsed.Seconds()) }

func (c *comparison) printEvent(elapsed time.Duration, description string) {
	fmt.Fprintf(c.output, "%5s  -- %s\n", formatElapsed(elapsed), description)
}

func (c *comparison) printProgress(elapsed time.Duration) {
	fmt.Fprintf(c.output, progressFormat, formatElapsed(elapsed),
		formatProgress(c.variants[0].progress.Load()), formatProgress(c.variants[1].progress.Load()))
}

// formatProgress takes nil for a run that has ended.
func formatProgress(progress *bench.Progress) string {
	if progress == nil {
		return "finished"
	}
	text, wait := fmt.Sprintf("%3d open", progress.OpenCount), progress.ShortAddedWait
	if wait.Count == 0 {
		return text
	}
	barLength := min(maxBarLength, 1+barCharactersPerDecade*math.Log10(max(1, float64(wait.P99)/0.01)))
	return fmt.Sprintf("%s %10s %s", text, report.UnitSeconds.Format(wait.P99), strings.Repeat("■", int(barLength)))
}

type summaryRow struct{ label, value string }

func listSummaryRows(result *checker.Result) []summaryRow {
	wait, slowdown := result.Report.Short.AddedWait, result.Report.ReportReplies.Slowdown
	return []summaryRow{
		{"Short replies: added wait, p50", report.UnitSeconds.Format(wait.P50)},
		{"Short replies: added wait, p99", report.UnitSeconds.Format(wait.P99)},
		{"Reports: slowdown, p50", report.UnitRatio.Format(slowdown.P50)},
		{"Reports: slowdown, p99", report.UnitRatio.Format(slowdown.P99)},
		{"Requests sent", strconv.Itoa(result.RequestCount)},
		{"  completed", strconv.Itoa(result.CompletedCount)},
		{"  refused", strconv.Itoa(result.RefusedCount)},
		{"  failed", strconv.Itoa(result.CountExplicitErrors() + result.UnansweredCount)},
		{"Client retries and resumptions", strconv.Itoa(result.RetryCount)},
		{"Continuations after preemption or crash", strconv.Itoa(result.ContinuationCount)},
		{"Violations of the five promises", strconv.Itoa(result.CountViolations())},
	}
}

func (c *comparison) printSummary(seed uint64) {
	fmt.Fprintf(c.output, "\n"+summaryFormat, fmt.Sprintf("Seed %d, time scale %g", seed, c.timeScale), c.variants[0].label, c.variants[1].label)
	defaultRows := listSummaryRows(c.variants[1].result)
	for index, row := range listSummaryRows(c.variants[0].result) {
		fmt.Fprintf(c.output, summaryFormat, row.label, row.value, defaultRows[index].value)
	}
	fmt.Fprint(c.output, "\nAdded wait and slowdown compare with an idle server, from the start of the burst.\n"+
		"A refused or failed request counts as infinite (inf).\n")
}
