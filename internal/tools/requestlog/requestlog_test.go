package requestlog

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/usage"
)

// formatUsageLines returns one line a second for the given sequence numbers. Odd and even ones have different users.
func formatUsageLines(pool string, sequences ...int) (text string) {
	for _, sequence := range sequences {
		text += string(jsonwrite.Encode(usage.Line{
			ID: fmt.Sprint("req_", pool, sequence), Sequence: uint64(sequence), Caller: "team", Pool: pool,
			User: fmt.Sprint("user", sequence%2),
			TokenCounts: usage.TokenCounts{InputTokenCount: 100, CachedTokenCount: 60,
				OutputTokenCount: int64(sequence)},
			AcceptTime: time.Unix(int64(sequence), 0), FinishTime: time.Unix(int64(sequence), 0),
		})) + "\n"
	}
	return text
}

func writeDirectory(t *testing.T, contents ...string) []string {
	directory := t.TempDir()
	for index, content := range contents {
		path := filepath.Join(directory, fmt.Sprint(index, ".jsonl"))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	return []string{directory}
}

func TestUsageCountsEachRequestOnceAndSelectsPeriod(t *testing.T) {
	var output strings.Builder
	testutil.RequireNoError(t, WriteUsage(t.Context(), &output, UsageOptions{
		Paths: writeDirectory(t, formatUsageLines("a", 1, 2, 3, 2, 3)+`{"id":"req_a4","sh`,
			formatUsageLines("a", 3, 4, 5)),
		GroupBy: []string{"user"}, StartTime: time.Unix(2, 0), EndTime: time.Unix(5, 0),
	}))
	testutil.ExpectEqual(t, "totals",
		`{"user":"user0","requests":2,"input_tokens":200,"cached_tokens":120,"output_tokens":6}
{"user":"user1","requests":1,"input_tokens":100,"cached_tokens":60,"output_tokens":3}
`, output.String())
}

func TestUsageReportsMissingAndConflictingRequests(t *testing.T) {
	for expected, content := range map[string]string{
		"598 requests, first sequence 3 to 4": formatUsageLines("a", 1, 2, 5, 602),
		"2 requests have another":             formatUsageLines("a", 1, 2) + formatUsageLines("b", 1, 2, 2),
	} {
		var output strings.Builder
		err := WriteUsage(t.Context(), &output, UsageOptions{Paths: writeDirectory(t, content), ListsRequests: true})
		testutil.ExpectErrorContains(t, err, expected)
		testutil.ExpectEqual(t, "line count", 4, strings.Count(output.String(), "\n"))
	}
}

func TestTraceReadsUsageAndTrainingLogs(t *testing.T) {
	const trainingLines = "\ufeff" +
		`{"timestamp":"2027-01-01 00:00:02","prompt":"Write a story","output_tokens":40.0}` +
		"\r\n\r\n" + `{"timestamp":"2027-01-01T01:00:00+01:00","messages":[{"role":"user","content":"Hi"}],` +
		`"usage":{"prompt_tokens":9,"completion_tokens":7}}`
	usageLines := formatUsageLines("a", 3, 1, 3) + formatUsageLines("b", 2)
	for _, testCase := range []struct {
		content, expected string
		options           TraceOptions
	}{
		{usageLines, "[{0s 100 1 } {2s 100 3 }]", TraceOptions{Model: "a"}},
		{usageLines, "[{0s 40 1 } {2s 40 3 }]", TraceOptions{Model: "a", ExcludesCachedTokens: true}},
		{trainingLines, "[{0s 9 7 Hi} {2s 4 40 Write a story}]", TraceOptions{}},
	} {
		testCase.options.Paths, testCase.options.Warn = writeDirectory(t, testCase.content), func(string) {}
		rows, err := LoadTrace(t.Context(), testCase.options)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "rows", testCase.expected, fmt.Sprint(rows))
	}
}

func TestTraceRateSuppliesArrivalTimes(t *testing.T) {
	paths := writeDirectory(t, strings.Repeat(`{"prompt":"a","output_tokens":5}`+"\n", 1000))
	rows, err := LoadTrace(t.Context(), TraceOptions{Paths: paths, ArrivalRate: 10})
	testutil.RequireNoError(t, err)
	if seconds := rows[999].Offset.Seconds(); seconds < 90 || seconds > 110 {
		t.Errorf("expected a duration of about 100 s, actual %g s", seconds)
	}
}

func TestInvalidTraceNamesItsCause(t *testing.T) {
	const counts = `"input_tokens":1,"output_tokens":1}` + "\n"
	for content, expected := range map[string]string{
		formatUsageLines("a", 1) + formatUsageLines("b", 2): `expected one of the trace's models, ["a" "b"]`,
		"{" + counts:                         "0.jsonl:1: expected the field accept_time",
		`{"created":1800000000000,` + counts: "expected Unix seconds",
		`{"created":1,` + counts + `{"arrival_ms":1,` + counts:  "0.jsonl:2: arrival_ms",
		`{"timestamp":"01/02/2027",` + counts:                   "expected a time such as",
		`{"arrival_ms":1,"input_tokens":1,"output_tokens":1.5}`: "output_tokens=\"1.5\", expected an integer",
		`{"arrival_ms":1,"output_tokens":1}`:                    "expected the field input_tokens",
		`{"arrival_ms":1,"out` + "\n":                           "expected one JSON object per line",
		"{}\r{}\r":                                              "ended by a line feed",
		`[{"arrival_ms":1}]`:                                    "expected one JSON object per line",
	} {
		_, err := LoadTrace(t.Context(), TraceOptions{Paths: writeDirectory(t, content)})
		testutil.ExpectErrorContains(t, err, expected)
	}
}

// A reply that was unfinished in a backup ends again after the restore, under another sequence number.
func TestUsageCountsARequestWithTwoSequenceNumbersOnce(t *testing.T) {
	for _, sequence := range []string{"1", "3"} {
		repeated := strings.Replace(formatUsageLines("a", 2), `"sequence":2`, `"sequence":`+sequence, 1)
		var output strings.Builder
		err := WriteUsage(t.Context(), &output, UsageOptions{
			Paths: writeDirectory(t, formatUsageLines("a", 1, 2), repeated+repeated), ListsRequests: true,
		})
		testutil.ExpectErrorContains(t, err, "completeness is unknown")
		testutil.ExpectEqual(t, "line count", 2, strings.Count(output.String(), "\n"))
	}
}

func TestUsageBillsNoInputForAFailureWithoutOutput(t *testing.T) {
	var output strings.Builder
	line := strings.Replace(formatUsageLines("a", 0), `"status":0`, `"status":400`, 1)
	testutil.RequireNoError(t, WriteUsage(t.Context(), &output, UsageOptions{
		Paths: writeDirectory(t, line), GroupBy: []string{"caller"},
	}))
	testutil.ExpectEqual(t, "totals",
		`{"caller":"team","requests":1,"input_tokens":0,"cached_tokens":0,"output_tokens":0}`+"\n", output.String())
}

func TestUsageCountsForwardedCallsWithoutSequenceNumbers(t *testing.T) {
	var output strings.Builder
	content := formatUsageLines("chat", 7, 8) + formatUsageLines("embed", 0, 0) + formatUsageLines("rank", 0)
	options := UsageOptions{Paths: writeDirectory(t, content), ListsRequests: true}
	testutil.RequireNoError(t, WriteUsage(t.Context(), &output, options))
	testutil.ExpectEqual(t, "line count", 4, strings.Count(output.String(), "\n"))
}
