package history

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lengthwise/internal/tools/report"
)

func writePartition(t *testing.T, header *Header) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	writer, err := CreateFile(path)
	if err != nil {
		t.Fatal(err)
	}
	request := &Request{ScheduledTime: 5, Clients: []*Client{{Exchanges: []*Exchange{{SendTime: 6}}}}}
	if err := errors.Join(writer.RecordHeader(header), writer.RecordRequest(request), writer.Close()); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestReadFilesAlignsPartitions(t *testing.T) {
	paths := []string{
		writePartition(t, &Header{PartitionCount: 2, StartUnixNanos: 1000}),
		writePartition(t, &Header{PartitionCount: 2, PartitionIndex: 1, StartUnixNanos: 1100}),
	}
	var merged History
	if err := ReadFiles(paths, &merged); err != nil {
		t.Fatal(err)
	}
	if len(merged.Requests) != 2 || merged.Requests[1].ScheduledTime != 105 || merged.Requests[1].Clients[0].Exchanges[0].SendTime != 106 {
		t.Errorf("expected a second request scheduled at 105 and sent at 106, actual %v", merged.Requests)
	}
}

func TestReadFilesRejectsIncompleteRuns(t *testing.T) {
	first, truncated := writePartition(t, &Header{PartitionCount: 2}), writePartition(t, &Header{})
	if err := os.Truncate(truncated, int64(len(fileSignature))+12); err != nil {
		t.Fatal(err)
	}
	for expected, paths := range map[string][]string{
		"each of 2 partitions": {first},
		"already read":         {first, first},
		"seed=9":               {first, writePartition(t, &Header{PartitionCount: 2, PartitionIndex: 1, Seed: 9})},
		"truncated":            {truncated},
		"does not start with":  {"history.proto"},
		"0 files":              nil,
	} {
		if err := ReadFiles(paths, &History{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error containing %q, actual %v", expected, err)
		}
	}
}

func TestDefectiveStreamCountsAsFailed(t *testing.T) {
	request := &Request{Clients: []*Client{{Ending: Ending_COMPLETED, StreamDefect: "gap"}}}
	if sample, ok := request.BuildSample(); !ok || sample.Outcome != report.Failed {
		t.Errorf("expected a failed sample, actual %+v, ok=%t", sample, ok)
	}
}
