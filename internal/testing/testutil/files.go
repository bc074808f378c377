package testutil

import (
	"errors"
	"io"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// VisitFiles calls visit for each file at or below path. It skips files that are removed meanwhile.
func VisitFiles(t testing.TB, fileSystem vfs.FS, path string, visit func(path, content string)) {
	t.Helper()
	info, err := fileSystem.Stat(path)
	if err == nil && info.IsDir() {
		var names []string
		names, err = fileSystem.List(path)
		for _, name := range names {
			VisitFiles(t, fileSystem, fileSystem.PathJoin(path, name), visit)
		}
	} else if err == nil {
		var file vfs.File
		if file, err = fileSystem.Open(path); err == nil {
			content, readErr := io.ReadAll(file)
			visit(path, string(content))
			err = errors.Join(readErr, file.Close())
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		RequireNoError(t, err)
	}
}

// ReadFiles returns the content of each file at or below path.
func ReadFiles(t testing.TB, fileSystem vfs.FS, path string) (contents []string) {
	t.Helper()
	VisitFiles(t, fileSystem, path, func(_, content string) { contents = append(contents, content) })
	return contents
}
