// Package scripts tests the logic of the scripts in scripts/.
package scripts

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// trialScript stands in for scripts/benchmark-local. Above a scale of 1.3 it replaces one line of a passing result.
const trialScript = `#!/bin/sh
printf '%%s\n' 'promise 1: pass  stored' 'requests: 9 sent, 9 accepted, 9 completed, 0 explicit errors' \
  'short p99 added wait: 49.00 ms (guards: pass)' >"$6/result.txt"
if awk "BEGIN { exit !($4 > 1.3) }"; then echo '%s' >>"$6/result.txt"; fi
`

func TestFindMaxRateBracketsTheLimit(t *testing.T) {
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip("the script needs bash")
	}
	for name, failingLine := range map[string]string{
		"wait in milliseconds": "short p99 added wait: 50.01 ms (guards: pass)",
		"wait in seconds":      "short p99 added wait: 1.20 s (guards: pass)",
		"infinite wait":        "short p99 added wait: inf (guards: FAIL)",
		"refusal":              "requests: 9 sent, 8 accepted, 8 completed, 0 explicit errors",
		"broken promise":       "promise 2: FAIL  tokens arrive in order",
	} {
		for _, firstScale := range []string{"0.1", "8"} {
			directory := t.TempDir()
			trialPath := filepath.Join(directory, "trial")
			if err := os.WriteFile(trialPath, fmt.Appendf(nil, trialScript, failingLine), 0o700); err != nil {
				t.Fatal(err)
			}
			command := exec.CommandContext(t.Context(), "bash", "../../scripts/find-max-rate",
				"--scale", firstScale, "--precision", "0.05", "--output", directory)
			command.Env = append(os.Environ(), "BENCHMARK_COMMAND="+trialPath)
			output, err := command.CombinedOutput()
			match := regexp.MustCompile(`highest rate .* \(scale ([0-9.]+)\)`).FindStringSubmatch(string(output))
			if err != nil || match == nil {
				t.Fatalf("%s: expected a result, actual error %v and output %s", name, err, output)
			}
			if actual, _ := strconv.ParseFloat(match[1], 64); actual > 1.3 || actual < 1.3/1.05 {
				t.Errorf("%s from scale %s: expected a scale within 5%% below 1.3, actual %s",
					name, firstScale, strings.TrimSpace(string(output)))
			}
		}
	}
}
