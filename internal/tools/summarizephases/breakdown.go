package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/base/phasetrace"
	"lengthwise/internal/tools/report"
)

var phaseNames = [...]string{
	"The load generator sends late",
	"Client to entry process, and back",
	"Read, parse and predict",
	"Entry process to leader, and back",
	"Key lookup and admission",
	"Commit the request",
	"Wait for a slot, if it has none",
	"Leader to server, and back",
	"Commit the first token",
}

// breakdown is one request's added wait. Its phases add up to total.
type breakdown struct {
	phases        [len(phaseNames)]time.Duration
	total, offset time.Duration
	entry, leader string
}

// divideWait returns false if the trace is nil or lacks a point.
func divideWait(sample report.Sample, t *trace) (breakdown, bool) {
	if t == nil || slices.Contains(t.unixNanos[:], 0) {
		return breakdown{}, false
	}
	return breakdown{
		total: sample.FirstToken - sample.IdleFirstToken, offset: sample.Offset, leader: t.leader,
		phases: [...]time.Duration{
			sample.SendLag,
			sample.FirstToken - sample.SendLag - t.measure(phasetrace.Received, phasetrace.Delivered),
			t.measure(phasetrace.Received, phasetrace.Parsed),
			t.measure(phasetrace.Parsed, phasetrace.Delivered) - t.measure(phasetrace.Submitted, phasetrace.OutputCommitted),
			t.measure(phasetrace.Submitted, phasetrace.Admitted),
			t.measure(phasetrace.Admitted, phasetrace.Stored),
			t.measure(phasetrace.Stored, phasetrace.Started),
			t.measure(phasetrace.Started, phasetrace.OutputReceived) - sample.IdleFirstToken,
			t.measure(phasetrace.OutputReceived, phasetrace.OutputCommitted),
		},
	}, true
}

// findQuantile sorts values.
func findQuantile(values []time.Duration, share float64) time.Duration {
	slices.Sort(values)
	return values[min(int(share*float64(len(values))), len(values)-1)]
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func printBreakdowns(output io.Writer, breakdowns []breakdown) {
	slices.SortFunc(breakdowns, func(left, right breakdown) int { return cmp.Compare(left.total, right.total) })
	slowest := breakdowns[len(breakdowns)*99/100:]
	printRow := func(name string, get func(breakdown) time.Duration) {
		var values []time.Duration
		var slowestSum time.Duration
		for _, b := range breakdowns {
			values = append(values, get(b))
		}
		for _, b := range slowest {
			slowestSum += get(b)
		}
		_, _ = fmt.Fprintf(output, "| %s | %.2f | %.2f | %.2f | %.2f |\n", name,
			convertToMilliseconds(findQuantile(values, 0.5)), convertToMilliseconds(findQuantile(values, 0.9)),
			convertToMilliseconds(findQuantile(values, 0.99)), convertToMilliseconds(slowestSum)/float64(len(slowest)))
	}
	_, _ = fmt.Fprint(output, "| Phase, ms | p50 | p90 | p99 | Mean in the slowest 1% |\n| --- | --: | --: | --: | --: |\n")
	for index, name := range phaseNames {
		printRow(name, func(b breakdown) time.Duration { return b.phases[index] })
	}
	printRow("Added wait", func(b breakdown) time.Duration { return b.total })
	_, _ = fmt.Fprint(output, "\nShares of the slowest 1%, with those of all short replies in parentheses:\n")
	printShares(output, "longest phase", slowest, breakdowns, func(b breakdown) string {
		return phaseNames[slices.Index(b.phases[:], slices.Max(b.phases[:]))]
	})
	printShares(output, "leader", slowest, breakdowns, func(b breakdown) string { return b.leader })
	printShares(output, "entry", slowest, breakdowns, func(b breakdown) string { return b.entry })
	for _, step := range []time.Duration{time.Second, 20 * time.Second} {
		printShares(output, "arrival, in steps of "+step.String(), slowest, breakdowns, func(b breakdown) string {
			return b.offset.Truncate(step).String()
		})
	}
}

// printShares prints the groups that have the most of slowest.
func printShares(output io.Writer, title string, slowest, all []breakdown, getGroup func(breakdown) string) {
	const maxGroupCount = 4
	computePercentages := func(breakdowns []breakdown) map[string]float64 {
		percentages := map[string]float64{}
		for _, b := range breakdowns {
			percentages[getGroup(b)] += 100 / float64(len(breakdowns))
		}
		return percentages
	}
	ofSlowest, ofAll := computePercentages(slowest), computePercentages(all)
	groups := slices.SortedFunc(maps.Keys(ofSlowest), func(left, right string) int {
		return cmp.Or(cmp.Compare(ofSlowest[right], ofSlowest[left]), cmp.Compare(left, right))
	})
	var parts []string
	for _, group := range groups[:min(len(groups), maxGroupCount)] {
		parts = append(parts, fmt.Sprintf("%s %.0f%% (%.0f%%)", group, ofSlowest[group], ofAll[group]))
	}
	_, _ = fmt.Fprintf(output, "- By %s: %s\n", title, strings.Join(parts, "; "))
}

func printEndTimes(output io.Writer, endTimes map[report.Class]map[int32]time.Duration) {
	_, _ = fmt.Fprint(output, "\n| Last reply of each URL, s | Half | 90% | All |\n| --- | --: | --: | --: |\n")
	for _, class := range slices.Sorted(maps.Keys(endTimes)) {
		times := slices.Collect(maps.Values(endTimes[class]))
		_, _ = fmt.Fprintf(output, "| %v | %.1f | %.1f | %.1f |\n", class,
			findQuantile(times, 0.5).Seconds(), findQuantile(times, 0.9).Seconds(), findQuantile(times, 1).Seconds())
	}
}
