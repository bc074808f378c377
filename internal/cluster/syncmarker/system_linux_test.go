package syncmarker

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lengthwise/internal/testing/testutil"
)

func TestDirectoryOnVolumeIsRefused(t *testing.T) {
	owner := Owner{RuntimeDirectory: t.TempDir(), DataDirectory: t.TempDir()}
	var status unix.Statfs_t
	if testutil.RequireNoError(t, unix.Statfs(owner.RuntimeDirectory, &status)); status.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary directory is on tmpfs")
	}
	if _, err := Open(owner); err == nil || !strings.Contains(err.Error(), "expected tmpfs") {
		t.Errorf("Open: expected an error that asks for tmpfs, actual %v", err)
	}
}
