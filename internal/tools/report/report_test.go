package report

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/tools/workload"
)

func buildSample(tokenCount int, addedWait time.Duration) Sample {
	idleCompletion := time.Duration(tokenCount) * 30 * time.Millisecond
	return Sample{
		Offset: 20 * time.Second, OutputTokenCount: tokenCount,
		IdleFirstToken: 100 * time.Millisecond, FirstToken: 100*time.Millisecond + addedWait,
		IdleCompletion: idleCompletion, Completion: idleCompletion + addedWait,
	}
}

func buildReport(options Options, evidence Evidence, samples ...Sample) *Report {
	collector := NewCollector(options)
	for _, sample := range samples {
		collector.Add(sample)
	}
	return collector.BuildReport(evidence)
}

func TestSummarizeValuesUsesNearestRank(t *testing.T) {
	var values []float32
	for value := 1000; value > 0; value-- {
		values = append(values, float32(value))
	}
	expected := Distribution{Count: 1000, Mean: 500.5, P50: 500, P90: 900, P99: 990, P999: 999, Max: 1000}
	if actual := SummarizeValues(values); actual != expected {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}

func TestRefusalIsInfiniteWaitExceptInOverload(t *testing.T) {
	samples := []Sample{buildSample(50, time.Millisecond), {OutputTokenCount: 50, Outcome: Refused}}
	for name, expected := range map[string]bool{workload.Burst: true, workload.Overload: false} {
		if actual := buildReport(Options{Workload: name}, Evidence{}, samples...).Short.AddedWait.P99; actual.IsInfinite() != expected {
			t.Errorf("workload %s: expected infinite=%t, actual p99 %g", name, expected, actual)
		}
	}
}

func TestWarmUpAppearsOnlyInSeries(t *testing.T) {
	report := buildReport(Options{WarmUp: time.Minute}, Evidence{}, buildSample(50, time.Second))
	if report.Short.RequestCount != 0 || report.Series[4].ShortAddedWait.P99 != 1 {
		t.Errorf("expected no measured request and a 1 s wait in interval 4, actual %+v", report)
	}
}

func TestEachGuardFails(t *testing.T) {
	brokenPromiseCount := 1
	paused, preempted := buildSample(5000, 0), buildSample(50, 0)
	paused.LongestPause, preempted.PreemptionCount = 61*time.Second, 1
	testCases := []struct {
		workload string
		sample   Sample
		evidence Evidence
		expected []string
	}{
		{workload.Burst, buildSample(50, time.Millisecond), Evidence{Pool: &PoolUsage{}}, nil},
		{workload.Burst, buildSample(50, time.Second), Evidence{}, []string{"short p99 slowdown"}},
		{workload.Burst, buildSample(4000, 2*time.Minute), Evidence{}, []string{"report mean slowdown"}},
		{workload.Herd, buildSample(4000, 5*time.Minute), Evidence{}, []string{"report p99 slowdown"}},
		{workload.Trace, buildSample(300, time.Second), Evidence{}, []string{"medium p99 slowdown"}},
		{workload.Burst, Sample{OutputTokenCount: 2000, Outcome: Refused}, Evidence{}, []string{"refused requests"}},
		{workload.Overload, Sample{Outcome: Refused}, Evidence{}, []string{"short replies refused", "short-looking short replies refused"}},
		{workload.Faults, Sample{Outcome: Failed}, Evidence{BrokenPromiseCount: &brokenPromiseCount}, []string{"broken promises", "failed requests"}},
		{workload.Burst, Sample{OutputTokenCount: 5000, Outcome: Abandoned}, Evidence{}, []string{"abandoned requests, missing from the figures"}},
		{workload.Burst, paused, Evidence{}, []string{"longest pause"}},
		{
			workload.Burst, preempted,
			Evidence{Pool: &PoolUsage{SlotOverflowCount: 1, WaitingSeconds: 1, BusyShareWhileWaiting: 0.9, RepeatedPrefillShare: 0.03}},
			[]string{"short replies preempted", "requests sent to a full server", "slots busy while work waits", "slot time lost to repeated prefill"},
		},
	}
	for _, testCase := range testCases {
		var actual []string
		for _, guard := range buildReport(Options{Workload: testCase.workload}, testCase.evidence, testCase.sample, buildSample(50, 0)).Guards {
			if !guard.Passed {
				actual = append(actual, guard.Name)
			}
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("workload %s: expected failed guards %q, actual %q", testCase.workload, testCase.expected, actual)
		}
	}
}

func TestInfiniteWaitSurvivesJSONAndTable(t *testing.T) {
	var encoded, table bytes.Buffer
	if err := json.NewEncoder(&encoded).Encode(buildReport(Options{}, Evidence{}, Sample{Outcome: Failed})); err != nil {
		t.Fatal(err)
	}
	var decoded Report
	if err := json.Unmarshal(encoded.Bytes(), &decoded); err != nil {
		t.Fatal(err)
	}
	if err := decoded.WriteTable(&table); err != nil || !strings.HasSuffix(table.String(), "short p99 added wait: inf (guards: FAIL)\n") {
		t.Errorf("expected an infinite wait and failed guards, actual %s, error %v", &table, err)
	}
}

func TestHTMLEscapesLabelsAndPlotsInfiniteValues(t *testing.T) {
	pool := &PoolUsage{Series: []PoolPoint{{0, 0.5, 0}, {5, 1, 30}}}
	var output strings.Builder
	err := WriteHTML(&output,
		buildReport(Options{Label: "<script>"}, Evidence{Pool: pool}, buildSample(50, 0), buildSample(5000, time.Minute)),
		buildReport(Options{}, Evidence{}, Sample{Outcome: Failed}),
		buildReport(Options{}, Evidence{}))
	if err != nil {
		t.Fatal(err)
	}
	for text, expectedCount := range map[string]int{
		"<svg": len(plotDefinitions), "<circle": 1, "<script": 0, "NaN": 0, "Inf": 0, "http": 0,
		"</i>, &lt;script&gt;": len(plotDefinitions), "</i>infinite": 1,
	} {
		if actualCount := strings.Count(output.String(), text); actualCount != expectedCount {
			t.Errorf("occurrences of %q: expected %d, actual %d", text, expectedCount, actualCount)
		}
	}
}

func TestWarningNamesToolThatExplainsWait(t *testing.T) {
	for _, testCase := range []struct {
		wait, sendLag, serverLateness time.Duration
		expected                      string
	}{
		{500 * time.Millisecond, time.Millisecond, 30 * time.Millisecond, ""},
		{time.Millisecond, time.Millisecond, time.Millisecond, ""},
		{500 * time.Millisecond, time.Millisecond, 400 * time.Millisecond, "the simulated servers were 400.00 ms late"},
		{20 * time.Millisecond, 8 * time.Millisecond, 0, "the load generator was 8.00 ms late"},
	} {
		collector := NewCollector(Options{})
		collector.Add(Sample{FirstToken: testCase.wait, SendLag: testCase.sendLag, ServerLateness: testCase.serverLateness})
		actual := strings.Join(collector.BuildReport(Evidence{}).ListWarnings(), "\n")
		if !strings.HasPrefix(actual, testCase.expected) || (actual == "") != (testCase.expected == "") {
			t.Errorf("%+v: actual warnings %q", testCase, actual)
		}
	}
}

func TestShortWaitIsDividedByPromptSize(t *testing.T) {
	small, large := buildSample(100, 250*time.Millisecond), buildSample(100, 2*time.Second)
	small.PromptTokenCount, large.PromptTokenCount = LargePromptTokenCount, LargePromptTokenCount+1
	report := buildReport(Options{}, Evidence{}, small, large)
	if report.SmallPromptWait.P99 != 0.25 || report.LargePromptWait.P99 != 2 {
		t.Errorf("expected p99 waits of 0.25 and 2 s, actual %g and %g", report.SmallPromptWait.P99, report.LargePromptWait.P99)
	}
}
