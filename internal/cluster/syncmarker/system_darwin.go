package syncmarker

import (
	"os"
)

func getDefaultDirectory() string { return os.TempDir() }

// checkFileSystem accepts any directory. macOS mounts no tmpfs, and its startup volume cannot be rolled back to a
// snapshot without a restart, which changes the boot ID.
func checkFileSystem(string) error { return nil }
