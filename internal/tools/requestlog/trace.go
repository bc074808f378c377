package requestlog

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/textfile"
	"lengthwise/internal/tools/training"
	"lengthwise/internal/tools/workload"
)

// TraceOptions selects the requests of a trace.
type TraceOptions struct {
	// Paths names one CSV file, or JSON Lines files and directories of them.
	Paths []string
	// Model selects the lines of one pool. It is required if they name several.
	Model string
	// ArrivalRate, if positive, replaces the recorded times with Poisson arrivals at this rate per second.
	ArrivalRate float64
	// ExcludesCachedTokens subtracts each request's cached tokens from its input.
	ExcludesCachedTokens bool
	// Warn receives each reason for which the trace may differ from the real traffic.
	Warn func(message string)
}

// LoadTrace returns the requests in arrival order. It recognizes the format by the content.
func LoadTrace(ctx context.Context, options TraceOptions) ([]workload.TraceRow, error) {
	if isValid := options.ArrivalRate == 0 || options.ArrivalRate >= 0.01 && options.ArrivalRate <= 1e6; !isValid {
		return nil, fmt.Errorf("--trace-rate=%g, expected 0.01 to 1000000 requests a second", options.ArrivalRate)
	}
	files, err := listFiles(options.Paths)
	if err != nil {
		return nil, err
	}
	var rows []workload.TraceRow
	switch {
	case len(files) > 1 || hasJSONLinesName(files[0]) || startsWithJSON(files[0]):
		rows, err = loadJSONLines(ctx, files, options)
	case options.Model != "" || options.ExcludesCachedTokens:
		err = fmt.Errorf("%s: --trace-model and --exclude-cached-tokens need JSON Lines, not CSV", files[0])
	default:
		rows, err = workload.LoadTrace(files[0])
	}
	if options.ArrivalRate > 0 {
		random := rand.New(rand.NewPCG(1, 1))
		for index := 1; index < len(rows); index++ {
			gap := time.Duration(random.ExpFloat64() / options.ArrivalRate * float64(time.Second))
			rows[index].Offset = rows[index-1].Offset + gap
		}
	}
	return rows, err
}

// startsWithJSON leaves an error to the reader of the file.
func startsWithJSON(path string) bool {
	file, err := textfile.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	for reader := bufio.NewReader(file); ; {
		if character, _, err := reader.ReadRune(); err != nil || !unicode.IsSpace(character) {
			return character == '{' || character == '['
		}
	}
}

// traceBuilder collects the rows of JSON Lines files.
type traceBuilder struct {
	options        TraceOptions
	rows           []workload.TraceRow
	index          sequenceIndex
	models         map[string]struct{}
	timeFieldName  string
	unstartedCount int
	// inputTokenCount includes cachedTokenCount.
	inputTokenCount, cachedTokenCount int64
}

func loadJSONLines(ctx context.Context, files []string, options TraceOptions) ([]workload.TraceRow, error) {
	builder := &traceBuilder{options: options, models: map[string]struct{}{}}
	cutLineCount, err := readObjects(ctx, files, builder.addLine)
	if err != nil {
		return nil, err
	}
	models := slices.Sorted(maps.Keys(builder.models))
	if options.Model == "" && len(models) > 1 || options.Model != "" && !slices.Contains(models, options.Model) {
		return nil, fmt.Errorf("--trace-model=%q, expected one of the trace's models, %.64q",
			options.Model, models[:min(len(models), 20)])
	}
	if err := builder.index.checkCompleteness(); err != nil {
		options.Warn(err.Error())
	}
	if cutLineCount > 0 {
		options.Warn(fmt.Sprintf("skipped %d incomplete lines at the ends of files", cutLineCount))
	}
	if builder.unstartedCount > 0 {
		options.Warn(fmt.Sprintf("skipped %d requests without any tokens", builder.unstartedCount))
	}
	if builder.cachedTokenCount > 0 && !options.ExcludesCachedTokens {
		options.Warn(fmt.Sprintf("%.0f%% of the input tokens were cached, but count as uncached; "+
			"see --exclude-cached-tokens", 100*float64(builder.cachedTokenCount)/float64(builder.inputTokenCount)))
	}
	workload.NormalizeTrace(builder.rows)
	return builder.rows, nil
}

func (builder *traceBuilder) addLine(line gjson.Result) error {
	reader := &fieldReader{line: line}
	if line.Get("sequence").Exists() && line.Get("shard").Exists() && !builder.index.addLine(reader) {
		return reader.err
	}
	_, model := reader.findField("pool", "model")
	if _, isKnown := builder.models[model.Str]; !isKnown && model.Str != "" {
		builder.models[strings.Clone(model.Str)] = struct{}{}
	}
	if builder.options.Model != "" && model.Str != builder.options.Model {
		return reader.err
	}
	row := workload.TraceRow{Offset: builder.readArrivalTime(reader)}
	outputCount := reader.requireInteger(workload.MaxTraceOutputTokenCount, "output_tokens", "usage.completion_tokens")
	inputCount := readPrompt(reader, &row)
	cachedCount, _ := reader.getInteger(inputCount, "cached_tokens", "usage.prompt_tokens_details.cached_tokens")
	builder.inputTokenCount += inputCount
	builder.cachedTokenCount += cachedCount
	if inputCount+outputCount == 0 {
		builder.unstartedCount++
		return reader.err
	}
	if builder.options.ExcludesCachedTokens {
		inputCount -= cachedCount
	}
	row.InputTokenCount, row.OutputTokenCount = int(inputCount), max(1, int(outputCount))
	builder.rows = append(builder.rows, row)
	return reader.err
}

// readPrompt sets row.Prompt if the line has text, and returns the recorded input size or else an estimate.
func readPrompt(reader *fieldReader, row *workload.TraceRow) (inputTokenCount int64) {
	names := []string{"input_tokens", "usage.prompt_tokens"}
	if name, _ := reader.findField("messages", "prompt"); name == "" {
		return reader.requireInteger(workload.MaxTraceInputTokenCount, names...)
	}
	parsed, err := training.ParseLine([]byte(reader.line.Raw))
	reader.err, row.Prompt = cmp.Or(reader.err, err), parsed.Input.Prompt
	if count, isPresent := reader.getInteger(workload.MaxTraceInputTokenCount, names...); isPresent {
		return count
	}
	return int64(parsed.Input.PromptTokenCount)
}

// readArrivalTime returns a time since an origin that all lines share.
func (builder *traceBuilder) readArrivalTime(reader *fieldReader) time.Duration {
	const maxUnixSeconds = 9e9
	if builder.options.ArrivalRate > 0 {
		return 0
	}
	name, value := reader.findField("accept_time", "arrival_ms", "timestamp", "created")
	builder.timeFieldName = cmp.Or(builder.timeFieldName, name)
	unit := time.Second
	if name == "arrival_ms" {
		unit = time.Millisecond
	}
	switch seconds := value.Num * unit.Seconds(); {
	case name == "":
		reader.err = cmp.Or(reader.err,
			errors.New("expected the field accept_time, arrival_ms, timestamp or created, or else --trace-rate"))
	case name != builder.timeFieldName:
		reader.rejectField(name, "the field "+builder.timeFieldName+", as in earlier lines", value)
	case value.Type == gjson.Number && seconds >= 0 && seconds <= maxUnixSeconds:
		return time.Duration(value.Num * float64(unit))
	case name == "arrival_ms":
		reader.rejectField(name, "a number of milliseconds from 0 to 9e12", value)
	case value.Type == gjson.Number:
		reader.rejectField(name, "Unix seconds; milliseconds belong in arrival_ms", value)
	default:
		return reader.requireTime(name).Sub(time.Unix(0, 0))
	}
	return 0
}
