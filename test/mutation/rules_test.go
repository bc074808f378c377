// Package mutation shows that the tests can fail. The files in rules list each safety rule with a mutation that
// removes it and the default test that must then fail, and TestCheckerDetectsMutants shows that the promise checks
// detect broken gateways. Mutants are built with the go command's -overlay, so production code has no test hooks.
package mutation

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

var runsMutants = flag.Bool("mutate", false, "build a mutant for each safety rule and require that its test fails")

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
	runForEachRule(t, func(t *testing.T, current *rule) {
		startTime := time.Now()
		output, err := current.runTest(t, nil, 10*time.Minute)
		if err != nil || !strings.Contains(output, "--- PASS: "+current.Test) {
			t.Fatalf("expected %s to pass without the mutation, actual %v:\n%s", current.Test, err, output)
		}
		// A mutant that reaches its timeout counts as detected, so the timeout must exceed the unmutated duration.
		timeout := max(2*time.Minute, 2*time.Since(startTime))
		switch output, err = current.runTest(t, current.listPatches(), timeout); {
		case !strings.Contains(output, "=== RUN   "+current.Test):
			t.Errorf("the mutant did not run %s: %v\n%s", current.Test, err, output)
		case err == nil:
			t.Errorf("%s passes without the rule: %s", current.Test, current.Statement)
		}
	})
}

func (r *rule) runTest(t *testing.T, patches []patch, timeout time.Duration) (output string, err error) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(r.Test), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), "go", "test", "-v", "-count=1", "-vet=off", "-timeout="+timeout.String(),
		"-overlay", writeOverlay(t, patches), "-run", pattern, "./"+r.Package)
	command.Dir = moduleDirectory
	combined, err := command.CombinedOutput()
	return string(combined), err
}
