package workload

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const traceUtilization = 0.95

// TraceRow is one recorded request.
type TraceRow struct {
	// Offset is the arrival time from the first row.
	Offset                            time.Duration
	InputTokenCount, OutputTokenCount int
	// Prompt is the last user message. If it is empty, the corpus supplies one.
	Prompt string
}

// The largest sizes that a trace file may state.
const (
	MaxTraceInputTokenCount  = 1e8
	MaxTraceOutputTokenCount = 1e6
)

// traceColumn is a required column of a trace file.
type traceColumn struct {
	name      string
	maxValue  float64
	isInteger bool
}

var traceColumns = [...]traceColumn{
	{"arrival_ms", 9e12, false},
	{"input_tokens", MaxTraceInputTokenCount, true},
	{"output_tokens", MaxTraceOutputTokenCount, true},
}

// groupedNumberPattern matches a number whose separator could be a decimal mark or a thousands separator.
var groupedNumberPattern = regexp.MustCompile(`^[1-9][0-9]{0,2}[.,][0-9]{3}$`)

// LoadTrace reads a plain or gzip CSV file whose header names the columns
// arrival_ms, input_tokens and output_tokens. The delimiter is a comma, semicolon, tab or vertical bar.
// Lines above the header and empty rows are ignored. It returns the rows in arrival order.
func LoadTrace(path string) ([]TraceRow, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read trace %s: %w", path, err)
	}
	rows, err := parseTrace(content)
	if err != nil {
		return nil, fmt.Errorf("parse trace %s: %w", path, err)
	}
	NormalizeTrace(rows)
	return rows, nil
}

// NormalizeTrace sorts rows by arrival, and makes their offsets count from the first.
func NormalizeTrace(rows []TraceRow) {
	slices.SortStableFunc(rows, func(left, right TraceRow) int { return cmp.Compare(left.Offset, right.Offset) })
	for index := len(rows) - 1; index >= 0; index-- {
		rows[index].Offset -= rows[0].Offset
	}
}

// traceReader reads the rows below the header.
type traceReader struct {
	*csv.Reader
	// fieldIndexes holds the position of each of traceColumns.
	fieldIndexes [len(traceColumns)]int
}

// findHeader returns a reader positioned after the first line that has every column, under the delimiter that gives one.
func findHeader(content []byte) (*traceReader, error) {
	const maxHeaderRowCount = 100
	missingIndex := 0
	for _, delimiter := range ",;\t|" {
		reader := &traceReader{Reader: csv.NewReader(bytes.NewReader(content))}
		reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = delimiter, -1, true
		for range maxHeaderRowCount {
			names, _ := reader.Read() // A malformed line, or the end of the file, has no column.
			for index, column := range traceColumns {
				reader.fieldIndexes[index] = slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(trimField(name), column.name) })
			}
			index := slices.Index(reader.fieldIndexes[:], -1)
			if index < 0 {
				reader.FieldsPerRecord = len(names)
				return reader, nil
			}
			missingIndex = max(missingIndex, index)
		}
	}
	return nil, fmt.Errorf("header line has no column %q", traceColumns[missingIndex].name)
}

func trimField(field string) string {
	return strings.TrimSpace(strings.Trim(strings.TrimSpace(field), `"`))
}

func parseTrace(content []byte) (rows []TraceRow, err error) {
	if !bytes.Contains(content, []byte("\n")) {
		content = bytes.ReplaceAll(content, []byte("\r"), []byte("\n"))
	}
	reader, err := findHeader(content)
	if err != nil {
		return nil, err
	}
	for {
		fields, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF):
			return rows, nil
		case fields != nil && trimField(strings.Join(fields, "")) == "":
			continue
		case err != nil:
			return nil, err
		}
		var values [len(traceColumns)]float64
		for index, column := range traceColumns {
			if values[index], err = column.parseValue(trimField(fields[reader.fieldIndexes[index]]), reader.Comma); err != nil {
				line, _ := reader.FieldPos(0)
				return nil, fmt.Errorf("line %d: %w", line, err)
			}
		}
		rows = append(rows, TraceRow{
			Offset:          time.Duration(values[0] * float64(time.Millisecond)),
			InputTokenCount: int(values[1]), OutputTokenCount: max(1, int(values[2])),
		})
	}
}

// parseValue accepts a decimal point, and in a file with semicolons also a decimal comma.
func (column traceColumn) parseValue(text string, delimiter rune) (float64, error) {
	if groupedNumberPattern.MatchString(text) && (column.isInteger || delimiter == ';') {
		return 0, fmt.Errorf("%s=%q is ambiguous, expected no thousands separator and another number of decimals", column.name, text)
	}
	number := text
	if delimiter == ';' {
		number = strings.Replace(text, ",", ".", 1)
	}
	value, err := strconv.ParseFloat(number, 64)
	if isValid := value >= 0 && value <= column.maxValue && (!column.isInteger || value == math.Trunc(value)); err != nil || !isValid {
		kind := "a number"
		if column.isInteger {
			kind = "an integer"
		}
		return 0, fmt.Errorf("%s=%q, expected %s from 0 to %g without thousands separators", column.name, text, kind, column.maxValue)
	}
	return value, nil
}

// computeMeanGap returns the mean time between rows in seconds.
func computeMeanGap(rows []TraceRow) float64 {
	return (rows[len(rows)-1].Offset - rows[0].Offset).Seconds() / float64(len(rows)-1)
}

// computeTraceArrivalRate returns the rate at which rows, mixed with the usual
// share of reports, keep traceUtilization of the reference pool busy.
func computeTraceArrivalRate(rows []TraceRow) float64 {
	const fixedSeconds, inputTokenSeconds, outputTokenSeconds = 0.1, 0.00005, 0.03
	var totalSeconds float64
	for _, row := range rows {
		outputTokenCount := (1-usualReportShare)*float64(row.OutputTokenCount) + usualReportShare*(minReportTokenCount+maxReportTokenCount)/2
		totalSeconds += fixedSeconds + inputTokenSeconds*float64(row.InputTokenCount) + outputTokenSeconds*outputTokenCount
	}
	return traceUtilization * ReferenceServerCount * ReferenceSlotCount * float64(len(rows)) / totalSeconds
}
