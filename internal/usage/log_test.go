package usage

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func openTestLog(t *testing.T, directory string, maxBytes int64) (*Log, *prometheus.Registry) {
	registry := prometheus.NewRegistry()
	log, err := OpenLog(LogOptions{
		Directory: directory, ReplicaName: "gw", MaxBytes: maxBytes, Registerer: registry,
		Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	return log, registry
}

// readFiles returns the content of the files that match pattern, in the order of their names.
func readFiles(t *testing.T, pattern string) (contents []string) {
	paths, err := filepath.Glob(pattern)
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		contents = append(contents, string(content))
	}
	return contents
}

func listSequences(contents []string) string {
	var lists []string
	for _, content := range contents {
		lists = append(lists, gjson.Get(content, "..#.sequence").Raw)
	}
	return strings.Join(lists, " ")
}

// listMetricValues returns the values of a counter or gauge, in the order of their labels.
func listMetricValues(t *testing.T, registry *prometheus.Registry, name string) (values []int) {
	families, err := registry.Gather()
	testutil.RequireNoError(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name {
				values = append(values, int(metric.GetCounter().GetValue()+metric.GetGauge().GetValue()))
			}
		}
	}
	return values
}

func TestLogStartsFileEachHourAndAfterMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		log, _ := openTestLog(t, directory, 0)
		log.Append(&Line{Sequence: 1})
		log.Append(&Line{Sequence: 2})
		time.Sleep(time.Hour + time.Second)
		log.Append(&Line{Sequence: 3})
		time.Sleep(time.Second)
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		testutil.RequireNoError(t, os.Rename(paths[1], paths[1]+".moved"))
		log.Append(&Line{Sequence: 4})
		testutil.RequireNoError(t, log.Close())
		testutil.ExpectEqual(t, "sequences by file", "[1,2] [3] [4]", listSequences(readFiles(t, directory+"/*")))
	})
}

func TestLogRemovesOnlyItsOwnOldestFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes, lineCount = 1 << 20, 10_000
		directory := t.TempDir()
		otherPath := filepath.Join(directory, "gw-2-19990101T000000.000000Z.jsonl")
		testutil.RequireNoError(t, os.WriteFile(otherPath, make([]byte, maxBytes), 0o600))
		log, _ := openTestLog(t, directory, maxBytes)
		for sequence := range uint64(lineCount) {
			log.Append(&Line{Sequence: sequence + 1})
		}
		testutil.RequireNoError(t, log.Close())
		testutil.RequireNoError(t, os.Remove(otherPath))
		content := strings.Join(readFiles(t, directory+"/*"), "")
		if len(content) > maxBytes || len(content) < maxBytes*3/4 {
			t.Errorf("expected a little less than %d bytes, actual %d", maxBytes, len(content))
		}
		sequences := gjson.Get(content, "..#.sequence").Array()
		testutil.ExpectEqual(t, "first sequence", int64(lineCount-len(sequences)+1), sequences[0].Int())
	})
}

func TestFailingLogQueuesThenDropsAndCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "usage")
		log, registry := openTestLog(t, directory, 0)
		testutil.RequireNoError(t, os.RemoveAll(directory))
		testutil.RequireNoError(t, os.WriteFile(directory, nil, 0o600))
		log.Append(&Line{Sequence: 1})
		time.Sleep(time.Second)
		for range queueLength + 7 {
			log.Append(&Line{Sequence: 2})
		}
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "failing", "[1]",
			fmt.Sprint(listMetricValues(t, registry, "lengthwise_usage_log_failing")))

		testutil.RequireNoError(t, os.Remove(directory))
		time.Sleep(time.Second)
		testutil.RequireNoError(t, log.Close())
		testutil.ExpectEqual(t, "dropped and written lines", fmt.Sprint([]int{7, queueLength + 1}),
			fmt.Sprint(listMetricValues(t, registry, "lengthwise_usage_log_lines_total")))
		content := strings.Join(readFiles(t, directory+"/*"), "")
		testutil.ExpectEqual(t, "line count", queueLength+1, strings.Count(content, "\n"))
		testutil.ExpectEqual(t, "first sequence", int64(1), gjson.Get(content, "sequence").Int())
	})
}

func newTestSummary(result *request.Result) *request.Summary {
	id := request.ID{7: 3}
	return &request.Summary{
		Id: id[:], Result: result, AttemptCount: 2, PreemptionCount: 1,
		Spec: &request.Spec{
			Caller: "team", EndUser: "u\n1", Model: "v1", Adapter: "sql", RequestedModel: "chat", PromptTokenCount: 90,
		},
		AcceptTime: 1_000_000, StartTime: 1_001_500, FirstTokenTime: 1_100_000, FinishTime: 3_000_000,
	}
}

func TestLineDescribesResultWithoutText(t *testing.T) {
	const prefix = `{"id":"req_000000000000000300000000000000000000000000000000","shard":3,"sequence":9,` +
		`"caller":"team","user":"u\n1","model":"sql","pool":"v1","requested_model":"chat",`
	const suffix = `,"accept_time":"1970-01-01T00:00:01Z","finish_time":"1970-01-01T00:00:03Z",` +
		`"slot_wait_ms":1.5,"first_token_ms":100,"duration_ms":2000,"attempts":2,"preemptions":1}`
	for expected, result := range map[string]*request.Result{
		`"status":200,"finish_reason":"stop","input_tokens":100,"cached_tokens":64,"output_tokens":41`: {
			FinishReason: "stop", Usage: &request.Usage{
				PromptTokenCount: 100, CompletionTokenCount: 41,
				Details: []byte(`{"prompt_tokens_details":{"cached_tokens":64}}`),
			},
		},
		`"status":502,"error_code":"other",` +
			`"input_tokens":90,"cached_tokens":0,"output_tokens":40,"input_estimated":true,"output_estimated":true`: {
			Failure: &request.Failure{HttpStatus: 502, Code: "quotes the prompt", Message: "quotes the prompt"},
		},
	} {
		actual, err := json.Marshal(NewLine(newTestSummary(result), 40, 9))
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "line", prefix+expected+suffix, string(actual))
	}
}

func TestCallerMetricsHaveBoundedSeries(t *testing.T) {
	registry, summary := prometheus.NewRegistry(), newTestSummary(&request.Result{})
	metrics := NewCallerMetrics(registry)
	for index := range maxCallerCount + 50 {
		summary.Spec.Caller = fmt.Sprint("caller", index)
		metrics.RecordResult(summary, 2)
	}
	values := listMetricValues(t, registry, "lengthwise_caller_tokens_total")
	testutil.ExpectEqual(t, "series count", 3*(maxCallerCount+1), len(values))
	testutil.ExpectEqual(t, "cached, input and output tokens of the others", "[0 4500 100]", fmt.Sprint(values[:3]))
}

func BenchmarkNewLine(b *testing.B) {
	summary := newTestSummary(&request.Result{FinishReason: "stop", Usage: &request.Usage{
		PromptTokenCount: 100, Details: []byte(`{"prompt_tokens_details":{"cached_tokens":64}}`),
	}})
	for b.Loop() {
		NewLine(summary, 40, 1)
	}
}
