package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/tools/workload"
)

func listFailedGuards(report *Report) (names []string) {
	for _, guard := range report.Guards {
		if !guard.Passed {
			names = append(names, guard.Name)
		}
	}
	return names
}

func TestRunWithoutMeasurementFails(t *testing.T) {
	for _, name := range workload.Names {
		report := buildReport(Options{Workload: name, WarmUp: time.Minute}, Evidence{}, buildSample(50, 0))
		var table strings.Builder
		if err := report.WriteTable(&table); err != nil || !strings.HasSuffix(table.String(), "added wait: not measured (guards: FAIL)\n") {
			t.Errorf("workload %s: expected failed guards, actual %s, error %v", name, &table, err)
		}
		if strings.Contains(table.String(), "p99 slowdown") {
			t.Errorf("workload %s: expected no slowdown guard, actual %s", name, &table)
		}
		if report.CheckMeasured() == nil {
			t.Errorf("workload %s: expected an error from CheckMeasured", name)
		}
	}
}

func TestMixedAndMediumGuards(t *testing.T) {
	refusalGuard := []string{"refused requests, except long schema replies"}
	withheldCall := buildSample(50, 0)
	withheldCall.IsCallOnly, withheldCall.FirstToken = true, withheldCall.Completion
	for name, testCase := range map[string]struct {
		sample   Sample
		expected []string
	}{
		"schema report refused":   {Sample{OutputTokenCount: 5000, Kind: workload.KindSchema, Outcome: Refused}, nil},
		"long tool reply refused": {Sample{OutputTokenCount: 2000, Kind: workload.KindToolCall, Outcome: Refused}, refusalGuard},
		"medium schema reply refused": {
			Sample{OutputTokenCount: 300, Kind: workload.KindSchema, Outcome: Refused}, append(refusalGuard, "medium p99 slowdown"),
		},
		"medium slowdown of 1.4": {buildSample(1000, 12*time.Second), nil},
		"medium slowdown of 1.6": {buildSample(1000, 18*time.Second), []string{"medium p99 slowdown"}},
		"withheld call":          {withheldCall, nil},
	} {
		report := buildReport(Options{Workload: workload.Mixed}, Evidence{}, testCase.sample, buildSample(50, 0))
		if actual := listFailedGuards(report); !slices.Equal(actual, testCase.expected) || report.Short.AddedWait.Max != 0 {
			t.Errorf("%s: expected failed guards %q and no wait, actual %q and %g s", name, testCase.expected, actual, report.Short.AddedWait.Max)
		}
	}
}
