package syncmarker

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/base/boot"
	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/testing/testutil"
)

var testMarker = recovery.Marker{LineageID: 1 << 63, Incarnation: 2, Sequence: 3}

func createOwner(t testing.TB) Owner {
	runtimeDirectory, err := os.MkdirTemp(getDefaultDirectory(), "syncmarker-test")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, os.RemoveAll(runtimeDirectory)) })
	return Owner{RuntimeDirectory: runtimeDirectory, DataDirectory: t.TempDir(), ReplicaName: "gw1"}
}

// exchangeMarker stores marker, and returns the previous one and the path of the file.
func exchangeMarker(t *testing.T, owner Owner, marker recovery.Marker) (recovery.Marker, string) {
	t.Helper()
	file, err := Open(owner)
	testutil.RequireNoError(t, err)
	defer file.Close()
	previous, err := file.Load()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Store(marker))
	return previous, file.GetPath()
}

func expectMarker(t *testing.T, description string, owner Owner, expected recovery.Marker) {
	t.Helper()
	actual, _ := exchangeMarker(t, owner, testMarker)
	testutil.ExpectEqual(t, description, expected, actual)
}

func TestMarkerBelongsToDataDirectoryAndReplica(t *testing.T) {
	owner := createOwner(t)
	expectMarker(t, "first start", owner, recovery.Marker{})
	expectMarker(t, "second start", owner, testMarker)
	otherReplica, otherCluster, relative := owner, owner, owner
	otherReplica.ReplicaName, otherCluster.DataDirectory = "gw2", t.TempDir()
	expectMarker(t, "another replica", otherReplica, recovery.Marker{})
	expectMarker(t, "another data directory", otherCluster, recovery.Marker{})
	t.Chdir(filepath.Dir(owner.DataDirectory))
	relative.DataDirectory = "./" + filepath.Base(owner.DataDirectory) + "/"
	expectMarker(t, "relative path", relative, testMarker)
	testutil.RequireNoError(t, Remove(owner))
	expectMarker(t, "after Remove", owner, recovery.Marker{})
}

func TestServiceManagerSuppliesDefaultDirectory(t *testing.T) {
	owner := createOwner(t)
	expected := owner.RuntimeDirectory
	t.Setenv("RUNTIME_DIRECTORY", expected+":/run/other")
	owner.RuntimeDirectory = ""
	_, path := exchangeMarker(t, owner, testMarker)
	testutil.ExpectEqual(t, "runtime directory", expected, filepath.Dir(filepath.Dir(path)))
}

func TestMarkerOfEarlierBootIsIgnoredAndRemoved(t *testing.T) {
	owner := createOwner(t)
	_, path := exchangeMarker(t, owner, testMarker)
	bootID, err := boot.ReadID()
	testutil.RequireNoError(t, err)
	earlierPath := strings.Replace(path, bootID, "earlier", 1)
	testutil.RequireNoError(t, os.Rename(path, earlierPath))
	expectMarker(t, "marker", owner, recovery.Marker{})
	_, err = os.Stat(earlierPath)
	testutil.ExpectEqual(t, "the earlier file is removed", true, os.IsNotExist(err))
}

func TestOnlyOldMarkersWithoutDataDirectoryAreRemoved(t *testing.T) {
	owner := createOwner(t)
	for _, testCase := range []struct {
		hasDataDirectory, isOld, isKept bool
	}{{true, true, true}, {false, false, true}, {false, true, false}} {
		other := owner
		if other.DataDirectory = t.TempDir(); !testCase.hasDataDirectory {
			testutil.RequireNoError(t, os.Remove(other.DataDirectory))
		}
		_, path := exchangeMarker(t, other, testMarker)
		if testCase.isOld {
			testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*orphanAge)))
		}
		exchangeMarker(t, owner, testMarker)
		_, err := os.Stat(path)
		testutil.ExpectEqual(t, fmt.Sprintf("file is kept with %+v", testCase), testCase.isKept, err == nil)
	}
}

func TestDirectoryThatAnotherUserControlsIsRefused(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare         func(t *testing.T, path string) error
		expectedMessage string
	}{
		"writable by others": {func(_ *testing.T, path string) error { return os.Chmod(path, 0o777) }, "mode=0777"},
		"owned by another user": {func(t *testing.T, path string) error {
			if os.Geteuid() != 0 {
				t.Skip("changing the owner needs root")
			}
			return os.Chown(path, 12345, -1)
		}, "uid=12345"},
		"symbolic link": {func(t *testing.T, path string) error {
			testutil.RequireNoError(t, os.Rename(path, path+".target"))
			return os.Symlink(path+".target", path)
		}, "symbolic link"},
	} {
		t.Run(name, func(t *testing.T) {
			owner := createOwner(t)
			_, path := exchangeMarker(t, owner, testMarker)
			testutil.RequireNoError(t, testCase.prepare(t, filepath.Dir(path)))
			if _, err := Open(owner); err == nil || !strings.Contains(err.Error(), testCase.expectedMessage) {
				t.Errorf("Open: expected an error with %q, actual %v", testCase.expectedMessage, err)
			}
		})
	}
}

func BenchmarkStore(b *testing.B) {
	file, err := Open(createOwner(b))
	testutil.RequireNoError(b, err)
	defer file.Close()
	for b.Loop() {
		testutil.RequireNoError(b, file.Store(testMarker))
	}
}
