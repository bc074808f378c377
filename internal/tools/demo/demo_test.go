package demo

import (
	"context"
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/report"
)

func TestRunPlaysOneCheckedRoundPerInputLine(t *testing.T) {
	var output strings.Builder
	cluster := devcluster.Options{ServerCount: 1, SlotCount: 4, TimeScale: 150}
	if err := Run(t.Context(), Options{Cluster: cluster, Input: strings.NewReader("\n"), Output: &output}); err != nil {
		t.Fatalf("%v; output:\n%s", err, &output)
	}
	findInBothRounds := func(pattern string) [][]string {
		matches := regexp.MustCompile(pattern).FindAllStringSubmatch(output.String(), -1)
		if len(matches) != 2 {
			t.Fatalf("expected 2 matches of %q, actual %d in:\n%s", pattern, len(matches), &output)
		}
		return matches
	}
	findInBothRounds(`SIGKILL to gw3`)
	findInBothRounds(`Seed [12], time scale 150 +FCFS +Lengthwise`)
	findInBothRounds(`Violations of the five promises +0 +0\n`)
	for _, match := range findInBothRounds(`Requests sent +([1-9]\d*) +(\d+)\n`) {
		if match[1] != match[2] {
			t.Errorf("expected equal request counts, actual %s and %s", match[1], match[2])
		}
	}
}

// cancellingWriter cancels at the first write that contains trigger.
type cancellingWriter struct {
	trigger string
	cancel  context.CancelFunc
}

func (writer cancellingWriter) Write(data []byte) (int, error) {
	if strings.Contains(string(data), writer.trigger) {
		writer.cancel()
	}
	return len(data), nil
}

func TestCancellationRemovesBothClusters(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := Run(ctx, Options{Cluster: devcluster.Options{ServerCount: 1}, Output: cancellingWriter{"usual traffic", cancel}})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("expected %v, actual %v", context.Canceled, err)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("expected an empty temporary directory, actual %v, error %v", entries, err)
	}
}

func TestRunRefusesClusterThatWouldLoseItsMajority(t *testing.T) {
	err := Run(t.Context(), Options{Cluster: devcluster.Options{GatewayCount: 2}, Output: io.Discard})
	if err == nil || !strings.Contains(err.Error(), "gateway count=2") {
		t.Errorf("expected an error that names the gateway count, actual %v", err)
	}
}

func TestFormatProgress(t *testing.T) {
	for expected, progress := range map[string]*bench.Progress{
		"finished":              nil,
		" 12 open":              {OpenCount: 12},
		"  0 open   -1.00 ms ■": {ShortAddedWait: report.Distribution{Count: 1, P99: -0.001}},
		"  0 open     1.50 s ■■■■■■■■■":     {ShortAddedWait: report.Distribution{Count: 1, P99: 1.5}},
		"  0 open   900.00 s ■■■■■■■■■■■■■": {ShortAddedWait: report.Distribution{Count: 1, P99: 900}},
	} {
		if actual := formatProgress(progress); actual != expected {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
}
