// Package mutation shows that the tests can fail. The files in rules list each safety rule with a mutation that
// removes it and the default test that must then fail, and TestCheckerDetectsMutants shows that the promise checks
// detect broken gateways. Mutants are built with the go command's -overlay, so production code has no test hooks.
package mutation

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"lengthwise/internal/testing/testutil"
)

var (
	runsMutants    = flag.Bool("mutate", false, "build a mutant for each safety rule and require that its test fails")
	mutantRunCount = flag.Int("mutant-runs", 1, "with -mutate: runs of each mutant, all of which must fail")
)

// rule is one entry of a file in the directory rules.
type rule struct {
	// Name is unique within its file, and Statement is the rule in one sentence.
	Name      string `yaml:"name"`
	Statement string `yaml:"rule"`
	// Package is the test's directory, relative to the module. Test may name a subtest after a slash.
	Package   string `yaml:"package"`
	Test      string `yaml:"test"`
	Mutations []struct {
		File        string `yaml:"file"`
		Original    string `yaml:"original"`
		Replacement string `yaml:"replacement"`
	} `yaml:"mutations"`
}

func (r *rule) listPatches() (patches []patch) {
	for _, mutation := range r.Mutations {
		patches = append(patches, patch{mutation.File, mutation.Original, mutation.Replacement})
	}
	return patches
}

func (r *rule) getTestFunction() string {
	function, _, _ := strings.Cut(r.Test, "/")
	return function
}

// runForEachRule runs check in a parallel subtest named AREA/NAME.
func runForEachRule(t *testing.T, check func(*testing.T, *rule)) {
	paths, err := filepath.Glob("rules/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("expected files in rules, actual none with error %v", err)
	}
	for _, path := range paths {
		for _, current := range readRules(t, path) {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml")+"/"+current.Name, func(t *testing.T) {
				t.Parallel()
				check(t, current)
			})
		}
	}
}

func readRules(t *testing.T, path string) (rules []*rule) {
	content, err := os.ReadFile(path)
	if err == nil {
		decoder := yaml.NewDecoder(bytes.NewReader(content))
		decoder.KnownFields(true)
		err = decoder.Decode(&rules)
	}
	if err != nil {
		t.Errorf("read %s: %v", path, err)
		return nil
	}
	return rules
}

// TestRulesMatchSources builds nothing, so a change that outdates a rule is noticed in the default run.
func TestRulesMatchSources(t *testing.T) {
	runForEachRule(t, func(t *testing.T, current *rule) {
		if current.Name == "" || current.Statement == "" || len(current.Mutations) == 0 {
			t.Fatalf("rule is %+v, expected a name, a rule and at least 1 mutation", current)
		}
		applyPatches(t, current.listPatches())
		paths, _ := filepath.Glob(filepath.Join(moduleDirectory, current.Package, "*_test.go")) // No match fails below.
		if !slices.ContainsFunc(paths, func(path string) bool {
			source, err := os.ReadFile(path)
			return err == nil && bytes.Contains(source, []byte("func "+current.getTestFunction()+"("))
		}) {
			t.Errorf("package %s has no test %s", current.Package, current.getTestFunction())
		}
	})
}

func TestMutantsFailTheirTests(t *testing.T) {
	if !*runsMutants {
		t.Skip("requires -mutate")
	}
	// Rules share the unmutated binary of their package, and the unmutated run of their test.
	directory := t.TempDir()
	var binaries onceMap[string]
	var durations onceMap[time.Duration]
	runUnmutated := func(t *testing.T, current *rule) (time.Duration, error) {
		binary, err := binaries.compute(current.Package, func() (string, error) { return current.buildTest(t, directory, nil) })
		if err != nil {
			return 0, err
		}
		startTime := time.Now()
		if output, err := current.runTest(t, binary, 10*time.Minute); err != nil || !strings.Contains(output, "--- PASS: "+current.Test) {
			return 0, fmt.Errorf("expected %s to pass without the mutation, actual %w:\n%s", current.Test, err, output)
		}
		return time.Since(startTime), nil
	}
	runForEachRule(t, func(t *testing.T, current *rule) {
		duration, err := durations.compute(current.Package+" "+current.Test, func() (time.Duration, error) { return runUnmutated(t, current) })
		testutil.RequireNoError(t, err)
		mutant, err := current.buildTest(t, t.TempDir(), current.listPatches())
		testutil.RequireNoError(t, err)
		for run := range *mutantRunCount {
			// A mutant that reaches its timeout counts as detected, so the timeout must exceed the unmutated duration.
			switch output, err := current.runTest(t, mutant, max(2*time.Minute, 2*duration)); {
			case !strings.Contains(output, "=== RUN   "+current.Test):
				t.Fatalf("the mutant did not run %s: %v\n%s", current.Test, err, output)
			case err == nil:
				t.Errorf("%s passes without the rule in run %d: %s", current.Test, run+1, current.Statement)
			}
		}
	})
}

// onceMap computes the result for each key once. Its zero value is empty.
type onceMap[Value any] struct{ functions sync.Map }

func (results *onceMap[Value]) compute(key string, function func() (Value, error)) (Value, error) {
	stored, _ := results.functions.LoadOrStore(key, sync.OnceValues(function))
	return stored.(func() (Value, error))()
}

// buildTest writes the test binary of the rule's package to directory, and returns its path.
func (r *rule) buildTest(t *testing.T, directory string, patches []patch) (string, error) {
	binary := filepath.Join(directory, strings.ReplaceAll(r.Package, "/", "_")+".test")
	command := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-ldflags=-s -w",
		"-overlay", writeOverlay(t, patches), "-o", binary, "./"+r.Package)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the tests of %s: %w\n%s", r.Package, err, output)
	}
	return binary, nil
}

func (r *rule) runTest(t *testing.T, binary string, timeout time.Duration) (output string, err error) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(r.Test), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), binary, "-test.v", "-test.paniconexit0", "-test.timeout="+timeout.String(), "-test.run", pattern)
	command.Dir = filepath.Join(moduleDirectory, r.Package)
	combined, err := command.CombinedOutput()
	return string(combined), err
}
