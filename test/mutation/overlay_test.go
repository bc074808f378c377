package mutation

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// patch replaces the only occurrence of original in a production source file. An empty original adds a file.
type patch struct{ path, original, replacement string }

// moduleDirectory is relative to the directory in which the tests run.
const moduleDirectory = "../.."

// writeOverlay writes patched copies of the sources, and returns the path to pass to the go command's -overlay.
func writeOverlay(t *testing.T, patches []patch) string {
	t.Helper()
	absoluteDirectory, err := filepath.Abs(moduleDirectory)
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
	for path, source := range applyPatches(t, patches) {
		overlay.Replace[filepath.Join(absoluteDirectory, path)] = writeFile(path, []byte(source))
	}
	encoded, err := json.Marshal(overlay)
	if err != nil {
		t.Fatal(err)
	}
	return writeFile("overlay.json", encoded)
}

func applyPatches(t *testing.T, patches []patch) map[string]string {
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
			t.Fatalf("%s has %d occurrences of %q, expected 1: update the mutation to match the source",
				patch.path, count, patch.original)
		}
		sources[patch.path] = strings.Replace(sources[patch.path], patch.original, patch.replacement, 1)
	}
	return sources
}
