package workload

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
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
}

var traceColumns = [...]struct {
	name     string
	maxValue float64
}{{"arrival_ms", 9e12}, {"input_tokens", 1e8}, {"output_tokens", 1e6}}

// LoadTrace reads a plain or gzip CSV file whose header names the columns
// arrival_ms, input_tokens and output_tokens. It returns the rows in arrival order.
func LoadTrace(path string) ([]TraceRow, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read trace %s: %w", path, err)
	}
	rows, err := parseTrace(csv.NewReader(bytes.NewReader(content)))
	if err != nil {
		return nil, fmt.Errorf("parse trace %s: %w", path, err)
	}
	slices.SortStableFunc(rows, func(left, right TraceRow) int { return cmp.Compare(left.Offset, right.Offset) })
	for index := len(rows) - 1; index >= 0; index-- {
		rows[index].Offset -= rows[0].Offset
	}
	return rows, nil
}

func parseTrace(reader *csv.Reader) ([]TraceRow, error) {
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("header line: %w", err)
	}
	var fieldIndexes [len(traceColumns)]int
	for index, column := range traceColumns {
		fieldIndexes[index] = slices.IndexFunc(header, func(name string) bool { return strings.EqualFold(strings.TrimSpace(name), column.name) })
		if fieldIndexes[index] < 0 {
			return nil, fmt.Errorf("header line has no column %q", column.name)
		}
	}
	var rows []TraceRow
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		var values [len(traceColumns)]float64
		for index, column := range traceColumns {
			text := strings.TrimSpace(fields[fieldIndexes[index]])
			values[index], err = strconv.ParseFloat(text, 64)
			if inRange := values[index] >= 0 && values[index] <= column.maxValue; err != nil || !inRange {
				line, _ := reader.FieldPos(0)
				return nil, fmt.Errorf("line %d: %s=%q, expected a number from 0 to %g", line, column.name, text, column.maxValue)
			}
		}
		rows = append(rows, TraceRow{time.Duration(values[0] * float64(time.Millisecond)), int(values[1]), max(1, int(values[2]))})
	}
}

// computeMeanGap returns the mean time between rows in seconds.
func computeMeanGap(rows []TraceRow) float64 {
	return (rows[len(rows)-1].Offset - rows[0].Offset).Seconds() / float64(len(rows)-1)
}

// computeTraceArrivalRate returns the rate at which rows, mixed with the usual share of reports, keep traceUtilization of the reference pool busy.
func computeTraceArrivalRate(rows []TraceRow) float64 {
	const fixedSeconds, inputTokenSeconds, outputTokenSeconds = 0.1, 0.00005, 0.03
	var totalSeconds float64
	for _, row := range rows {
		outputTokenCount := (1-usualReportShare)*float64(row.OutputTokenCount) + usualReportShare*(minReportTokenCount+maxReportTokenCount)/2
		totalSeconds += fixedSeconds + inputTokenSeconds*float64(row.InputTokenCount) + outputTokenSeconds*outputTokenCount
	}
	return traceUtilization * ReferenceServerCount * ReferenceSlotCount * float64(len(rows)) / totalSeconds
}
