//go:build faults

package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// patch replaces the only occurrence of original in a production source file. An empty original adds a file.
type patch struct{ path, original, replacement string }

// buildMutant builds lengthwise from patched copies of its sources and returns the binary's path.
func buildMutant(t *testing.T, patches []patch) string {
	t.Helper()
	moduleDirectory, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, strings.ReplaceAll(name, "/", "_"))
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for path, source := range applyPatches(t, moduleDirectory, patches) {
		overlay.Replace[filepath.Join(moduleDirectory, path)] = writeFile(path, []byte(source))
	}
	encoded, err := json.Marshal(overlay)
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(directory, "lengthwise")
	command := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-s -w",
		"-overlay", writeFile("overlay.json", encoded), "-o", binary, "./cmd/lengthwise")
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build mutant: %v\n%s", err, output)
	}
	return binary
}

func applyPatches(t *testing.T, moduleDirectory string, patches []patch) map[string]string {
	t.Helper()
	sources := map[string]string{}
	for _, patch := range patches {
		if _, loaded := sources[patch.path]; !loaded && patch.original != "" {
			content, err := os.ReadFile(filepath.Join(moduleDirectory, patch.path))
			if err != nil {
				t.Fatal(err)
			}
			sources[patch.path] = string(content)
		}
		if count := strings.Count(sources[patch.path], patch.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1: update patches_test.go to match the source", patch.path, count, patch.original)
		}
		sources[patch.path] = strings.Replace(sources[patch.path], patch.original, patch.replacement, 1)
	}
	return sources
}
