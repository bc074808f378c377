// Command summarizephases divides the added wait of short replies into phases, from the *.history and *.phases files
// of one run in a directory. Each phase is timed on one machine, so the clocks need not agree.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lengthwise/internal/base/phasetrace"
	"lengthwise/internal/request"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/report"
)

// trace holds the first time at which a request passed each point in its entry process or its leader. Other processes
// record points too, for a status call or after a failover.
type trace struct {
	unixNanos     [phasetrace.PointCount]int64
	entry, leader string
}

func (t *trace) measure(from, to phasetrace.Point) time.Duration {
	return time.Duration(t.unixNanos[to] - t.unixNanos[from])
}

func readTraces(paths []string) (map[request.ID]*trace, error) {
	traces := map[request.ID]*trace{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		events := make([]phasetrace.Event, len(content)/binary.Size(phasetrace.Event{}))
		if err := binary.Read(bytes.NewReader(content), binary.LittleEndian, events); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		process := strings.TrimSuffix(filepath.Base(path), ".phases")
		for _, event := range events {
			if traces[event.ID] == nil {
				traces[event.ID] = &trace{}
			}
			t := traces[event.ID]
			owner := &t.entry
			if event.Point > phasetrace.Delivered {
				owner = &t.leader
			}
			if *owner == "" && (event.Point == phasetrace.Received || event.Point == phasetrace.Submitted) {
				*owner = process
			}
			if *owner == process && t.unixNanos[event.Point] == 0 {
				t.unixNanos[event.Point] = event.UnixNanos
			}
		}
	}
	return traces, nil
}

// collector is the history.Recorder that joins each request with its trace.
type collector struct {
	traces        map[request.ID]*trace
	header        *history.Header
	breakdowns    []breakdown
	untracedCount int
	// endTimes has, for each length class, the end of the last reply that each URL served.
	endTimes map[report.Class]map[int32]time.Duration
}

func (c *collector) RecordHeader(header *history.Header) error {
	c.header = header
	return nil
}

func (c *collector) RecordRequest(recorded *history.Request) error {
	sample, _ := recorded.BuildSample()
	acceptance := recorded.FindAcceptance()
	if recorded.ScheduledTime < c.header.WarmUpEndTime || acceptance == nil || sample.Outcome != report.Completed {
		return nil
	}
	class := report.ClassifyLength(sample.OutputTokenCount)
	if c.endTimes[class] == nil {
		c.endTimes[class] = map[int32]time.Duration{}
	}
	endTimes := c.endTimes[class]
	endTimes[acceptance.UrlIndex] = max(endTimes[acceptance.UrlIndex], sample.Offset+sample.Completion)
	if class != report.ClassShort {
		return nil
	}
	id, _ := request.ParseID(acceptance.RequestId)
	if divided, isComplete := divideWait(sample, c.traces[id]); isComplete {
		divided.entry = c.header.Urls[acceptance.UrlIndex]
		c.breakdowns = append(c.breakdowns, divided)
	} else {
		c.untracedCount++
	}
	return nil
}

func summarizeDirectory(directory string) error {
	tracePaths, _ := filepath.Glob(filepath.Join(directory, "*.phases"))
	historyPaths, _ := filepath.Glob(filepath.Join(directory, "*.history"))
	traces, err := readTraces(tracePaths)
	if err != nil {
		return err
	}
	c := &collector{traces: traces, endTimes: map[report.Class]map[int32]time.Duration{}}
	if err := history.ReadFiles(historyPaths, c); err != nil {
		return err
	}
	if len(c.breakdowns) == 0 {
		return fmt.Errorf("directory=%q has no traced short reply; build the replicas with -tags phasetrace", directory)
	}
	fmt.Printf("%d short replies, and %d without a complete trace\n\n", len(c.breakdowns), c.untracedCount)
	printBreakdowns(os.Stdout, c.breakdowns)
	printEndTimes(os.Stdout, c.endTimes)
	return nil
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: summarizephases DIRECTORY")
	}
	if err := summarizeDirectory(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
