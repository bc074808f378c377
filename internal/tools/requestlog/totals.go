package requestlog

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/usage"
)

// GroupFields lists the fields by which WriteUsage can sum.
var GroupFields = []string{"caller", "user", "model", "pool", "requested_model", "status"}

// UsageOptions selects the output of WriteUsage.
type UsageOptions struct {
	// Paths names usage log files, and directories of them.
	Paths []string
	// StartTime and EndTime, unless zero, select the requests with StartTime <= finish_time < EndTime.
	StartTime, EndTime time.Time
	// GroupBy is a subset of GroupFields.
	GroupBy []string
	// ListsRequests selects each request's own line in place of the sums.
	ListsRequests bool
}

type groupTotals struct {
	RequestCount int64 `json:"requests"`
	usage.TokenCounts
	// EstimatedCount counts the requests of which any count is an estimate.
	EstimatedCount int64 `json:"estimated_requests,omitempty"`
}

// WriteUsage writes JSON Lines that count each request once. If the logs lack a request,
// it writes what they have and then returns an error.
func WriteUsage(ctx context.Context, output io.Writer, options UsageOptions) error {
	for _, name := range options.GroupBy {
		if !slices.Contains(GroupFields, name) {
			return fmt.Errorf("cannot sum by %q, expected one of %s", name, strings.Join(GroupFields, ", "))
		}
	}
	files, err := listFiles(options.Paths)
	if err != nil {
		return err
	}
	var index sequenceIndex
	writer, totalsByGroup := bufio.NewWriter(output), map[string]*groupTotals{}
	_, err = readObjects(ctx, files, func(line gjson.Result) error {
		reader := &fieldReader{line: line}
		isFirst, finishTime := index.addLine(reader), reader.requireTime("finish_time")
		switch {
		case reader.err != nil, !isFirst, finishTime.Before(options.StartTime):
		case !options.EndTime.IsZero() && !finishTime.Before(options.EndTime):
		case options.ListsRequests:
			fmt.Fprintln(writer, line.Raw)
		default:
			group := encodeGroup(line, options.GroupBy)
			if totalsByGroup[group] == nil {
				totalsByGroup[group] = &groupTotals{}
			}
			totalsByGroup[group].addLine(reader)
		}
		return reader.err
	})
	if err != nil {
		return err
	}
	for _, group := range slices.Sorted(maps.Keys(totalsByGroup)) {
		fmt.Fprintf(writer, "{%s%s\n", group, jsonwrite.Encode(totalsByGroup[group])[len("{"):])
	}
	return errors.Join(writer.Flush(), index.checkCompleteness())
}

// encodeGroup returns the named JSON fields of line, each followed by a comma.
func encodeGroup(line gjson.Result, names []string) string {
	var group strings.Builder
	for _, name := range names {
		value, _ := json.Marshal(line.Get(name).Value()) // It is decoded JSON. Encoding it anew unifies its escapes.
		fmt.Fprintf(&group, "%q:%s,", name, value)
	}
	return group.String()
}

func (totals *groupTotals) addLine(reader *fieldReader) {
	totals.RequestCount++
	// Builds differ in the input that they log for such a request, and any copy of its line may be the first.
	if reader.line.Get("status").Int() >= http.StatusBadRequest && reader.line.Get("output_tokens").Int() == 0 {
		return
	}
	isMarked := func(name string) bool { return reader.line.Get(name).Bool() }
	if slices.ContainsFunc([]string{"input_estimated", "cached_estimated", "output_estimated"}, isMarked) {
		totals.EstimatedCount++
	}
	totals.InputTokenCount += reader.requireInteger(math.MaxUint32, "input_tokens")
	totals.CachedTokenCount += reader.requireInteger(math.MaxUint32, "cached_tokens")
	totals.OutputTokenCount += reader.requireInteger(math.MaxUint32, "output_tokens")
}
