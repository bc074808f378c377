//go:build faults && linux

package overload

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
)

// verdictPrefix marks the lines of a child that its parent repeats at the end, below the logs of all tests.
const verdictPrefix = "verdict: "

var verdicts struct {
	sync.Mutex
	lines []string
}

func TestMain(m *testing.M) {
	if flag.Parse(); os.Getenv(probeVariable) != "" {
		runProbe()
		return
	}
	m.Run()
	for _, line := range verdicts.lines {
		fmt.Print(line)
	}
}

func collectVerdicts(testName string, output []byte) {
	verdicts.Lock()
	defer verdicts.Unlock()
	for line := range strings.Lines(string(output)) {
		if _, verdict, isVerdict := strings.Cut(line, verdictPrefix); isVerdict {
			verdicts.lines = append(verdicts.lines, testName+": "+verdict)
		}
	}
}

func (c *loadedCluster) reportFailure(format string, arguments ...any) {
	c.t.Helper()
	c.t.Errorf(verdictPrefix+"FAIL: "+format, arguments...)
}
