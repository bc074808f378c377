package workload

import (
	"bytes"
	"compress/gzip"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func generateArrivals(t *testing.T, options Options) (*Generator, []Arrival) {
	t.Helper()
	generator, err := NewGenerator(options)
	if err != nil {
		t.Fatal(err)
	}
	var arrivals []Arrival
	for arrival, ok := generator.Next(); ok; arrival, ok = generator.Next() {
		arrivals = append(arrivals, arrival)
	}
	return generator, arrivals
}

func expectNear(t *testing.T, name string, expected, actual float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= 0.1*expected) {
		t.Errorf("%s: expected %g within 10%%, actual %g", name, expected, actual)
	}
}

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPeakPhaseHasStatedMix(t *testing.T) {
	testCases := []struct {
		name                              string
		expectedRate, expectedReportShare float64
	}{
		{Steady, 833, 0.05}, {Burst, 833, 0.25}, {Herd, 833, 0.25}, {Faults, 833, 0.25},
		{Mispredict, 833, 0.0966}, {Overload, 833, 0.15}, {OverloadAll, 2499, 0.05},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			_, arrivals := generateArrivals(t, Options{Name: testCase.name, WarmUp: time.Second, Peak: time.Minute, Recovery: time.Second})
			var requestCount, reportCount float64
			for _, arrival := range arrivals {
				if arrival.Phase == PhasePeak {
					requestCount++
					if arrival.OutputTokenCount >= minReportTokenCount {
						reportCount++
					}
				}
			}
			expectNear(t, "arrival rate", testCase.expectedRate, requestCount/60)
			expectNear(t, "report share", testCase.expectedReportShare, reportCount/requestCount)
		})
	}
}

func TestPromptsMisleadAtStatedRates(t *testing.T) {
	generator, arrivals := generateArrivals(t, Options{Name: Steady, WarmUp: -1})
	counts := map[[2]bool]float64{}
	var byteCount float64
	for _, arrival := range arrivals {
		counts[[2]bool{arrival.OutputTokenCount >= minReportTokenCount, arrival.LooksLong}]++
		size := len(arrival.Prompt)
		for _, turn := range generator.GetHistory(arrival) {
			size += len(turn.User) + len(turn.Assistant)
		}
		if arrival.InputTokenCount != estimateTokenCount(size) {
			t.Fatalf("arrival %d: InputTokenCount=%d for %d bytes", arrival.Index, arrival.InputTokenCount, size)
		}
		byteCount += float64(size)
	}
	expectNear(t, "short-looking reports", 0.05*0.10, counts[[2]bool{true, false}]/float64(len(arrivals)))
	expectNear(t, "long-looking short replies", 0.95*0.02, counts[[2]bool{false, true}]/float64(len(arrivals)))
	if mean := byteCount / float64(len(arrivals)); mean < 2000 || mean > 4000 {
		t.Errorf("mean input size: expected 2000 to 4000 bytes, actual %.0f", mean)
	}
}

func TestSeedDeterminesSequence(t *testing.T) {
	options := Options{Seed: 7, Scale: 0.01, ReplicaCount: 5}
	_, first := generateArrivals(t, options)
	_, second := generateArrivals(t, options)
	options.Seed++
	_, other := generateArrivals(t, options)
	if !slices.Equal(first, second) || slices.Equal(first, other) {
		t.Error("expected equal sequences exactly for equal seeds")
	}
}

func TestTimeScaleDividesOffsetsOnly(t *testing.T) {
	_, expected := generateArrivals(t, Options{Scale: 0.01})
	generator, actual := generateArrivals(t, Options{Scale: 0.01, TimeScale: 10})
	if len(actual) != len(expected) || generator.GetDuration() != 48*time.Second {
		t.Fatalf("expected %d arrivals in 48s, actual %d in %s", len(expected), len(actual), generator.GetDuration())
	}
	for index, arrival := range actual {
		if (arrival.Offset-expected[index].Offset/10).Abs() > time.Microsecond || arrival.OutputTokenCount != expected[index].OutputTokenCount {
			t.Fatalf("arrival %d: unscaled %+v, scaled %+v", index, expected[index], arrival)
		}
	}
}

func TestReplayReproducesTrace(t *testing.T) {
	rows, err := LoadTrace(writeFile(t, "\ufeffOutput_Tokens,arrival_ms,input_tokens\r\n7,1500,10\r\n5000,1000,900\r\n300,4000,20\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	_, arrivals := generateArrivals(t, Options{Name: Replay, Trace: rows})
	expected := []TraceRow{{0, 0, 5000, ""}, {500 * time.Millisecond, 0, 7, ""}, {3 * time.Second, 0, 300, ""}}
	var actual []TraceRow
	for _, arrival := range arrivals {
		actual = append(actual, TraceRow{arrival.Offset.Round(time.Microsecond), 0, arrival.OutputTokenCount, ""})
	}
	if !slices.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

func TestTraceOffersStatedLoad(t *testing.T) {
	rows := []TraceRow{{0, 1000, 100, ""}, {time.Second, 500, 400, ""}, {4 * time.Second, 2000, 150, ""}}
	_, arrivals := generateArrivals(t, Options{Name: Trace, Trace: rows, Peak: -1, Recovery: -1})
	var slotSeconds float64
	for _, arrival := range arrivals {
		slotSeconds += 0.1 + 0.00005*float64(arrival.InputTokenCount) + 0.03*float64(arrival.OutputTokenCount)
	}
	expectNear(t, "utilization", 0.95, slotSeconds/240/12800)
}

func TestLoadCorpusReadsGzip(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte("{\"prompt\":\"a\",\"output_tokens\":3}\r\n\n{\"prompt\":\"b\",\"output_tokens\":3000}\n"))
	writer.Close()
	corpus, err := LoadCorpus(writeFile(t, compressed.String()))
	if err != nil || !slices.Equal(corpus.short, []string{"a"}) || !slices.Equal(corpus.long, []string{"b"}) {
		t.Errorf("expected one short and one long prompt, actual %+v, error %v", corpus, err)
	}
}

func TestInvalidInputNamesCause(t *testing.T) {
	_, unknownName := NewGenerator(Options{Name: "bust"})
	_, negativeScale := NewGenerator(Options{Scale: -1})
	_, missingTrace := NewGenerator(Options{Name: Trace})
	_, missingColumn := LoadTrace(writeFile(t, "arrival_ms,input_tokens\n"))
	_, invalidNumber := LoadTrace(writeFile(t, "arrival_ms,input_tokens,output_tokens\n1,2,NaN\n"))
	_, missingField := LoadCorpus(writeFile(t, `{"prompt":"a"}`))
	for expected, err := range map[string]error{
		`workload="bust"`: unknownName, "scale=-1": negativeScale, "needs a trace": missingTrace,
		`no column "output_tokens"`: missingColumn, `line 2: output_tokens="NaN"`: invalidNumber, "line 1: expected the fields": missingField,
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error containing %q, actual %v", expected, err)
		}
	}
}

func BenchmarkNext(b *testing.B) {
	generator, _ := NewGenerator(Options{Scale: 1000, ReplicaCount: 20})
	for b.Loop() {
		generator.Next()
	}
}
