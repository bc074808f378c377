package devcluster

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// BinaryVariable names the environment variable that holds the path of a prebuilt lengthwise binary.
const BinaryVariable = "LENGTHWISE_BINARY"

var buildBinaryOnce = sync.OnceValues(buildBinary)

// FindBinary returns the path in BinaryVariable, or else builds the enclosing module's binary, once per process.
func FindBinary() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return filepath.Abs(path)
	}
	path, err := buildBinaryOnce()
	if err != nil {
		return "", fmt.Errorf("build lengthwise (set %s to use a prebuilt binary): %w", BinaryVariable, err)
	}
	return path, nil
}

// buildBinary builds to a fixed path, so that go build skips the link when nothing has changed.
func buildBinary() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "lengthwise").Output()
	if err != nil {
		return "", fmt.Errorf("locate the module: %w", err)
	}
	moduleDirectory := strings.TrimSpace(string(output))
	// go test invalidates cached results by the directories that a test reads, not by what its children read.
	for _, name := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(moduleDirectory, name), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	// The lock serializes the builds of test packages that run in parallel.
	lockFile, err := os.Open(filepath.Join(moduleDirectory, "cmd"))
	if err != nil {
		return "", err
	}
	defer lockFile.Close()
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", lockFile.Name(), err)
	}
	path := filepath.Join(moduleDirectory, ".cache", "devcluster", "lengthwise")
	build := exec.Command("go", "build", "-C", moduleDirectory, "-buildvcs=false", "-o", path, "./cmd/lengthwise")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return path, nil
}
